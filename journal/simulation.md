# Whole-system simulation

## Problem

Each package had its own tests, and the load test ran the whole system, but at one schedule of faults per minute and
without replay. Nothing covered two or three faults that overlap within a round trip, across packages.

## Options

| Option | Result |
|---|---|
| The SDK and `signaling.Node` under `testing/synctest` | Not built. It virtualizes time, but not goroutine order or `select`, so a seed would not replay |
| The I/O-free cores on one event queue, with a second driver | Chosen. The node's routing moved to `signaling/router`, which both share. The SDK's goroutines stay uncovered |
| A model of the chunk store | Not built. An in-memory file system is as short, and lets the power fail between any two system calls of the real store |
| Real ICE and TURN | Not built. Their drivers own sockets and locks. A model with checks, 15 s expiry and migration replaces them |

No product code depended on map order: the replay test passed on its first run.

Each seed enables 2, 4, 8 or all of the 31 fault kinds, because frequent crashes would otherwise cut short the states
that need a 15 s or 30 s timeout. In two thirds of the seeds, a new grant or transfer state may start a fault within
0.1 to 500 ms.

The first version cost 98 ms of CPU a seed, 69% of it in the nodes, mostly for Raft heartbeats. Drawing shorter fault
phases, and fixing the bugs that made 10% of the seeds fail, gave 71 ms. Nine seeds in ten now use three nodes.

## Bugs found

Each has a regression test that was seen to fail without the fix: number 9 in `engine/health`, 15 in
`engine/bandwidth`, the others in
`simulation/regression_test.go`. Rates are approximate.

| | Seeds | Bug | Fix |
|---|---|---|---|
| 1 | 1 in 100 | A gateway whose clock was over 5 minutes behind answered `TOKEN_INVALID`, which ends a new instance for good | It answers `TOKEN_EXPIRED`, so the peer tries another node |
| 2 | 1 in 600 | A shard leader whose clock was an hour ahead answered a first join with `SESSION_NOT_FOUND`, also final | The same. A token that really is too old is now retried, so the status shows the refusal |
| 3 | 1 in 70 | A file accepted just before the session ended got no terminal state | The peer fails unfinished transfers at the end |
| 4 | 1 in 500 | Partial files stayed on disk if the session ended during a disk operation or while the receiver was down | The engine stops after the removals, which need no epoch |
| 5 | 1 in 170 | After an offline leave, the engine woke every millisecond | It ignores the data plane's deadline while not admitted |
| 6 | 1 in 1,000 | If an instance's first update was lost, it adopted the grant without entering the epoch, and sent under epoch 0 | It ignores an update with a gap until it knows its generation |
| 7 | 1 in 3,000 | The monotonic clock stops in a sleep, so the expert then reported an old frame as fresh, and the field peer was healthy | The frame's age includes any fall of the delay baseline |
| 8 | 1 in 4,000 | After the sender slept, the clock offset looked like a queue, and files stayed at 64 kbit/s | A flat delay above the round trip becomes the base delay |
| 9 | 1 in 4,000 | A baseline taken inside a queue lost its error bound on a path with a lower round trip | The bound falls only as far as a probe proves |
| 10 | 1 in 5,000 | Still: a path opened inside a queue raised the shared baseline. Both peers were healthy in a 10 s gap without fresh frames | One baseline per path |
| 11 | 1 in 18,000 | A queue older than the first heartbeat made the expert's reports look 2 s younger | Round trip beyond 1.4 s counts as age |
| 12 | 1 in 7,000 | Caused by fix 10: after a sleep, a path's baseline fell only with an answered probe | It falls with every probe |
| 13 | 1 in 13,000 | A rise of delay on an idle path was never rebased, because that needed a rate below the minimum rate | The minimum rate suffices |
| 14 | 1 in 13,000 | In the checker: each abandoned join doubled the linearizability search, until it timed out | A request ends when its instance is seen replaced, which is also stricter |
| 15 | 1 in 43,000 | A first report that was late on the way back counted as a forward queue, and video at its minimum kept the drain from ending | A flat delay that the round trip lacks becomes the base delay |

The expectation was bugs in the registry's preconditions, the admission tickets and failover. There were none. Five of
the 15 involve a clock that steps or stops, and three the end of a session.

## Failures that were the tests'

- The checker assumes one disk per role and measures only the newest instance. The history now has the decodes of an
  older expert until the newer one connects, and no writes of an earlier device.
- A file whose `SendFile` returned a storage error may fail after a restart.
- The checker required a transfer to fail within 10 s of an offline leave. That would be a wrong answer if the transfer
  completes before the leave is committed, so the 10 s now start when the instance receives the session's end.
- Duplicates of old replies counted as a request loop.

Two cases are physically undecidable for a peer, and the simulation allows them: up to 600 ms of a queue that every
datagram of a path has had counts as distance, and a stopped clock is unknown until the next probe arrives.

## Broken builds

The simulation rejects all 18 mutants of `internal/loadtest/mutation`: 13 within the first 10 seeds, and the last, a
lost update that counts as known, at seed 161.

## Runs and open failures

Over 124,000 distinct seeds ran on successive versions. The last 48,000 (from seed 200,001; 300 hours of virtual time)
had all 15 fixes, and 9 of them fail. The causes are read from the timelines and not confirmed by a fix.

| Seeds | Failure | Probable cause |
|---|---|---|
| 208094, 213112 | An attempt recovers on frames that are just too late | A queue that starts while the expert sleeps is hidden by the stopped clock |
| 200814, 215555, 227795 | The same, or `healthy` up to 0.25 s too long | A path that opens inside a queue has a baseline error above the margin |
| 201118, 222722 | A transfer is too slow to finish in 90 s | A short sleep of the sender still looks like a queue |
| 222973, 241212 | The checker requires a choice to reach the other peer although a user has left | The checker's rule |

A peer clock that keeps running in a sleep should remove the first and third rows. Limiting the baseline's rise to
1 ms/s was rejected for the second: after a 500 ms sleep on a satellite link, frames would be stale for minutes.
