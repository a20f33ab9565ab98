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
