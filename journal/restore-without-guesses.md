# A restore that does not guess

**Problem.** A restore or a forced start loses commits, and nothing says which. The code assumed that none mattered. Six known issues
followed: an overwritten backup, a revived session, an old token in a reused ID, a published cancellation, a repeated webhook, and a
forced start that waited for a removed node. Each had resisted fixes of its own, because each looks exactly like a harmless run.

**Rule.** After a restore, unknown means closed, and whoever does know is asked: the application's server, the sender, the operator.

The options marked *paper* were not built.

## Backups

| Option | Result |
|---|---|
| Compare the old and the new file | Two rules existed, and an older disk defeated both; see [the earlier attempts](bug-partial-backup.md) |
| Refuse an existing file (paper) | Every scheduled script would stop taking backups |
| Write a dated file beside an existing one (paper) | A script that uploads `FILE` would upload the first backup for ever, without an error |
| **`FILE` is the newest, and its predecessor gets a dated name** | Chosen. Only exclusive renames are used: 16 concurrent commands leave 16 files |

A scheduled backup of the new, empty cluster now takes the name `FILE`. `restore` therefore refuses a backup of the target's own incarnation.

## Tokens

| Option | Result |
|---|---|
| End every restored session (paper) | It ends the calls that a restore is meant to keep |
| A bound on each restored session (paper) | A session that began and ended after the backup is in no record, and its token would create it again |
| Check only new instances (paper) | A running peer that missed the lost end would resume the call |
| **One time for each shard; no earlier token joins or creates a live session** | Chosen. An old token can still end a session and read its outcomes, so peers that saw a lost commit behave as before |

- The refusal is `TOKEN_EXPIRED` with a flag. `TOKEN_INVALID` would end a new instance of an earlier release by itself, but a node's welcome resets its
  count of refusals, so by reading it would redial without a pause. With `TOKEN_EXPIRED` it dials every 2 s. New peers back off to 32 s.
- A running peer without a new token keeps its picture. Ending it would be clearer, but would cut off a technician for an event that concerns only the servers.
- The bound is the restore's second, rounded down. Rounded up, it would refuse for good the token of a session that a script creates just after `restore`.
- A tunnel has no token, and takes the issue time of the socket that carries it.
- Every forced node used to mark the rollback again at its first leadership. That was harmless, but would now revoke tokens at arbitrary later times. From format 4 on, only the lineage marks it.
- Rotating the keys inside the step was dropped: every application server would need a new key before any call could continue. The manual asks for it if lost nodes cannot be kept off.

## Reused IDs

A token from a clock that is 4 minutes fast equals one that a right clock issues 4 minutes later.

| Option | Result |
|---|---|
| A claim that names the session's nonce (paper) | Exact, but every application that reuses IDs must change, and the token API could no longer answer without a registry |
| Refuse tokens dated in the future (paper) | The old token only has to wait |
| Keep ended sessions for at least 5 minutes (paper) | It blocks the API's own tokens too, whose clock is known |
| **Refuse tokens dated before the deletion, and the application's also until 5 minutes after the end** | Chosen. The API marks its tokens with `iss`. The second bound matters only with a retention under 5 minutes |

## Files

The [earlier argument](bug-023-cancelled-file-published.md) knew only publishing and deleting. Withholding loses no data and overrides no cancellation.

The failing test did not even end its session: the receiver returned first, had seen no lost commit, and finalized the file in the ordinary way. So the registry
now finalizes nothing until the sender has registered again, which also protects receivers of earlier releases.

Withholding alone would have hit the most common case, a file that arrives while no node runs. The sender therefore approves its unfinished transfers at a rolled-back end,
and the receiver waits 30 s for that. A tombstone keeps no approvals, so a receiver that returns after the retention withholds.

The mark of a verified file stays. It still separates "delete" from "withhold", and it lets the receiver confirm an absence.

## Unconfirmed failures of an online receiver

`precedesRollback` was the cause, in two ways. A transfer without a save since the rollback counted as uncertain for ever, even after both peers had returned. And a receiver
could only say "incomplete", which stayed unconfirmed. Now the second return renews the records' versions, and a receiver that has never verified a file confirms that it is absent.
[That confirmation was once dropped](transfer-confirmation.md), because a store could publish a file and forget it. The stored mark has since closed that gap.

## Webhooks

`session.restored` carries the restored status. Following it with a second `session.degraded` would have shown one more repetition to receivers that ignore the new type.

The outbox evicted events when it was full, and the dispatcher dropped them after 72 hours. The leader now holds up the causes instead, the cheapest first: files of
sessions with many events, new sessions, then all files and status events. Offers are deferred and not refused, so no file fails for a webhook. The state machine has no limit, since an end
must always commit. The cost is availability: an endpoint that fails for long stops new calls.

## The forced start

Taking the configured member list as the truth would need no flag, but a stale list would then skip the node with the newest disk. So the operator names each lost node.

## Size

The change was expected to remove code. It removed the comparison of backups and the expiry of events, but adds more than that: the earlier formats must still replay, earlier
peers still need the lists of cancellations, and approvals, withholding and the outbox's limits are new.
