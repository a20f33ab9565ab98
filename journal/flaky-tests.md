# Flaky tests

## Problem

The acceptance tests, the mutation tests and `demo` judge real processes in real time. A failure can therefore mean a
bug or a starved machine, and a retry would hide the first kind. To find the failures, the suites ran repeatedly on 32
cores at a load average of 100 to 240, and once on 2 of those cores. Each failure was read from its timeline.

## Causes

| Failure | Rate | Cause | Fix |
|---|---|---|---|
| The sender showed `recovering` 2.003 s into a file stall | 2 of about 26 | The last acknowledgement is held for up to 160 ms, and the 1.8 s timeout started when it arrived | Subtract the hold time, which the acknowledgement already carried. A shorter timeout would cost needless attempts on satellite links |
| Relay fallback after one lost keyframe request | 3 of 144 | The request was a full-size probe. The next pair of probes arrived on the spare path first, which made the count 2 to 0 | Require 3 to 0. An MTU black hole is detected one probe interval, 0.3 s, later |
| Relay fallback while fresh frames arrived | 2 in 9 suites | The pause for evidence to become sustained applied only after the peer's own stall | Apply it after a join, and always at the field peer |
| A loopback call started on a relay | 10 of 75 | Without video, a join completed on whichever path answered a heartbeat first | Only the sending path counts. A first guess, that the ladder chose the relay after its handshake, changed nothing (12 of 100) and was reverted |
| The mutant that decodes old epochs survived | 4 of 5 | The client had gained a second epoch check | The mutant removes both; caught in 5 of 5 |
| The unmodified build's load test was invalid | 2 of 6 | Starvation: a p99 lag of 50 and 59 ms | The limit stays. All mutants are now built before any runs |

The first guess for all of these was starvation. It was right only for the last.

The race detector reported no race. Under it, six acceptance tests failed at a p99 shaper lag of 80 to 385 ms with 12
tests in parallel; all passed later with `-parallel 8`.

## Demo

`demo` exited 3 whenever the p99 lag exceeded 50 ms, although every check still held at 260 ms. CPU time of a 55 s run,
the three variants side by side on a busy machine:

| Variant | CPU time | p99 lag |
|---|---|---|
| Two workers | 40.6 s | 158 ms |
| One worker (chosen) | 37.5 s | 188 ms |
| One worker, and one thread per node | 34.6 s | 263 ms |

The demo needs 0.7 of a core, more than half of it for the five signaling nodes, and the lag came from other programs.
So the workload stays, and the verdict changed: lag invalidates a measurement, but not a check that held. `demo` now
exits 3 only if a check failed during an overload. `loadtest` keeps the strict rule.

A second model reviewed this change, because the release tests rely on the exit code. The rule is sound: lag turns no
failed check into exit 0. But the checks were too weak, with or without lag. A build in which no transfer ever completes
passed, and so did one in which one session never rejoins, because health was judged at p10. The scenario now requires
every first file to complete and every session to be healthy again; `TestCheckerCatchesMutationsInDemo` keeps both mutants.
