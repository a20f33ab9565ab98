# Judging a run from its history

## Problem

Seven invariants must be checked for 40,000 sessions. In 90 s at 15 fps they capture 54 million frames. The checker
must not trust the product, and must not share its bugs.

## What is recorded

| Option | Size at full scale (estimated) |
|---|---|
| One JSON line for each frame captured, sent, received and decoded | 216 million lines, about 20 GB, and one process to sort them |
| Counters computed while the run goes on | Small, but nothing to check again or to diagnose with |
| One self-contained record a session (chosen) | 20 bytes a frame in memory, 1.1 GB over all workers |

No invariant relates two sessions, so each worker evaluates its own and sends only samples. Sent and received
packets are run-length encoded by path, epoch and kind. That is all that fencing and user actions need: the first
and last use of an epoch, and whether anything left after a pause.

The records come from wrappers around the three interfaces through which a peer acts: transport, store and
signaling socket. What the product says (status, settings, progress) is recorded separately and compared with them.
The first version took durable chunks from the return value of the store's `Sync`. That would miss a skipped fsync
unless a crash happened to follow, so they now come from the simulated disk.

## Linearizability

The model knows epochs, steps and outcomes, from the comments in `signaling.proto`. Three things differ from a
register:

- Deadlines and the end of a session are transitions without a request, so the model is nondeterministic.
- A request without a reply may have applied. So may one answered `STALE`, through an earlier transmission. Each
  such request doubles the search, and an outage produces dozens. A request is therefore dropped, or given a return
  time, from the last observed attempt that it could have caused.
- A pushed update may be arbitrarily old. It is a read without a start time.

### The search that timed out

Simulation seeds 512113 and 608859 at bf456ca exceeded the 30 s timeout on a busy machine. The guess was that requests
with an unknown outcome were the cause, but each history had only four. The cause was reads: an outage ended, about 20
operations on one state overlapped, and one wrong early choice made the search visit every subset of them.

| Option | Result |
|---|---|
| A longer timeout | 18 to 22 s and 15 s; each further reply doubles that, and the verdict still depends on load |
| Check only the first read of each state | Not built: it would accept stale reads |
| Merge equivalent operations, and limit steps instead of time (chosen) | 67 operations become 25 and take 0.4 ms; 52 become 22 and take 0.3 ms |

The merge is exact. A state or an epoch never recurs, so all reads of it reduce to their earliest return and their
latest start. Equal unconfirmed requests exclude each other, so overlapping ones become one. On 20,000 random histories,
11,243 of them illegal, the verdicts with and without the merge were equal; the test keeps 4,000. The search is still
exponential in the number of overlapping requests that differ, hence the step limit.

### `INVALID` replies

A replaced instance's request can apply, lose its reply, and be refused as `INVALID` when it is resent. 5b682c7 therefore
excused every `INVALID` reply of an instance that was ever replaced. Requiring a recorded retransmission would be too
strict, because gateways also resend. But the refusal carries the update that shows the successor, so the excuse now
needs the replacement to be visible no later than the reply.

## Where the format needed an interpretation

| Text | Reading | Why |
|---|---|---|
| "fps / 2 fresh frames per second follow for 2 s" | In each of the two seconds | With a total over 2 s, one burst would end a stall |
| "a fresh frame or acknowledgement" | For a video stall with video enabled, only a frame | Heartbeats would satisfy the rule while the picture is frozen |
| "delivered to a node that keeps running" | Later pings on the same socket are answered for more than 4 s, each counting at most 2 s | A peer cannot see delivery, but its socket is ordered; the cap keeps a paused node from counting |
| Deadlines of invariant 5 after the other user resumes video | They start when this peer shows the resume | It cannot know sooner; invariant 7 limits that delay |
| "binds the acting peer at once" | Within 100 ms | Reports reach the recorder on another goroutine |
| Admission requests "that reach a node" | Every request written to a connected socket | An upper bound, so it cannot flatter the product |

The 2 s and 15 s deadlines have no slack beyond the 2 ms rounding of frame times.

## Cost

A `regional-flap` run of 400 sessions wrote a 46 MB history, warm-up included. `galewright check` read and judged it
in 1.9 s, or 4.7 ms a session (one run, on a busy machine).

## Errors in the checker that real runs exposed

- **File data counted by chunk.** First-time data was taken from chunk writes. At 30% loss few chunks are complete,
  and the worst `goodput_ratio` read 3.9. With segments counted at the transport it read 1.3.
- **A misparsed segment.** That change overlooked a packet number before the segment header. Every segment then had
  its own transfer ID: one record per packet, retransmissions counted as new, and data sent during a pause invisible.
  The unit tests passed, because they construct histories, and so did a goodput check on a lossless link. It was
  found because the mutant "a paused transfer keeps sending" survived. The first guess, that the receiver's window
  masked the mutation, was wrong. Segments of an unknown transfer now fail a run.
- **A frame already in the decoder.** Three scenarios reported an old-epoch frame decoded 1 to 6 ms after the expert
  had used the new epoch. The decoder runs behind the fence, and a decode cannot be recalled. Such a frame is now
  judged by its possible arrival, at most 100 ms earlier. Arrivals are run-length encoded, so in a continuous stream a
  fence that leaked for under 100 ms would pass, unless a new-epoch frame had been decoded first.

## Broken builds

`internal/loadtest/mutation` compiles the product with one defect through `go build -overlay` and runs 12 sessions
for 28 s. Fault switches in the product were the alternative: they cannot go out of date, but they ship. Instead an
ordinary test fails when a mutation's text no longer occurs. The unmodified build has no violation.

| Defect | Invariant | Violations |
|---|---|---|
| Chunks are acknowledged without fsync | 1 | 10 |
| The registry keeps only the newest ranges | 1 | 12 |
| The file digest is not verified | 2 | 2 |
| An attempt begins without comparing epochs | 3 | 6 |
| A wait creates a path | 3 | 12 |
| The expert decodes frames of older epochs | 3 | 2 |
| An attempt completes without evidence | 4 | 72 |
| Heartbeats count as video | 5 | 6 |
| A long outage is never degraded | 5 | 6 |
| The gateway drops a restarted peer's requests | 6 | 6 |
| A restart forgets offline actions | 7 | 1 |
| A paused transfer keeps sending | 7 | 2 |
