# The registry state machine

The choices here were made by reasoning and checked by tests, not by measurement.

## Idempotency without a request table

A proposal whose leader dies may or may not commit, so every request is delivered twice at some point.

| Option | Cost | Verdict |
|---|---|---|
| Store each instance's request IDs and results | State and snapshot space per request, and a pruning rule | Rejected |
| Store only the highest request ID | A queued rejoin is overtaken by later requests and would be refused | Rejected |
| Each request's own effect falsifies its precondition | None; a repetition reads `STALE`, and the grant beside it shows what happened | Chosen |

`FuzzCommandSequence` repeats an earlier command after every step and compares the state with a replica restored from
a snapshot: 100,000 sequences, no difference. One case is not idempotent in the strict sense. A transfer change that was
skipped (`FINALIZING` before all chunks were saved) can apply when repeated under the same epoch; its sender still means it.

The registry itself refuses a rejoin or relay allocation whose command lacks the `admitted` flag. That lets a leader
whose view may be outdated send any doubtful request through the log, with no risk of bypassing the budget.

## Expiry without a wall clock

| Option | Failure |
|---|---|
| Compare wall-clock times in commands | One leader whose clock steps a day ahead ends every session that is in an outage |
| A monotonic timer at the leader | It restarts at each election, so a daily rolling restart means that nothing ever expires |
| A shard clock: every 30 s the leader commits the monotonic time that it has observed | Loses up to 30 s per election; it can only be late |

The third is used. Presence is committed in the same command, once per sixteenth of the idle timeout, so a resume
stays free of writes. A change between two sweeps carries the earlier reading, so ages are compared with the clock
before the sweep advances it; otherwise a session could be deleted 30 s early, while its token could still create it.

## An ended session must stay ended

Requiring an API call before every session is safe but costs each integrator a step. Keeping tombstones forever grows
without bound. A hello creates a session only if its token is younger than the retention and its store has never seen
the session. The first test covers old tokens, and the second covers a sleeping peer that fetches a new token.

## A finalizing transfer when the session ends

After `finalizing` the receiver renames the file, and the registry cannot know whether it did.

- Marking it `completed` could claim a file that does not exist.
- Leaving it open for the receiver breaks "every transfer ends" when the receiver never returns, and peers stop at the
  session's end anyway.
- It fails with the reason "the file is either complete or absent". That errs on the safe side: the user may send a
  file twice.

A sender that fails or moves to another store does not affect a finalizing transfer, which no longer needs it.

## Replaced instances in bounded space

A list of all replaced instance IDs grows with every page reload. Start counts order the instances of one store, so only
the newest per store is remembered, up to 32. When the list is full, an unknown store that says it has seen the session
must have been evicted, and is refused.

## Wrong guess: relay rates in the path configuration

The first version sent a standby's configuration again with fresh rates when it went into use. But configurations travel
only through signaling, and the grant that activates a standby can arrive over the path first, so the sender would start
at a rate that was minutes old. The rates are now part of the grant.

## Refusing a request whose session has healed

A session can heal without an attempt, so the precondition of its queued rejoin still holds after the leader refuses
it. A copy delayed on a replaced socket then rejoined a healthy session.

| Option | Cost | Result |
|---|---|---|
| The leader remembers the request ID (8cccad0) | None | Lost at a failover |
| Ignore requests from an instance's older sockets | None | Not built: a new leader may hear the old socket first |
| Commit the refusal before replying (chosen) | One log entry per refusal, one integer per peer | Holds across failovers and snapshots |

Both new fields are optional, so older logs and snapshots still open.
