# K6: invalid load runs reported invariants 3, 5 and 7

**Found by** a model developer, in runs whose generator lagged. Their histories were not kept.

**Reproduction.** `user-actions`, `second-instance`, `combined-faults` and `late-packets` ran once each on one core, while random
workers and nodes were stopped for 0.2 to 1.5 s every few seconds. All four runs were invalid by lag.

| Invariant | Runs | Result |
|---|---|---|
| 5, the 2 s deadline | 3 | Expected of a stopped process; see [the generator's pause](generator-pause.md) |
| 7, a choice holds | 1 | The five printed violations of twelve began 0.2 s after their actions, and all ended at the same instant 1.5 s later. The checker allows an action 100 ms to show at its own peer, so this is a missed deadline too. None of the five reversed a choice |
| 3, one attempt and the fence | 0 | **Not reproduced.** Its check also has a deadline, 100 ms for a frame that is being decoded at an epoch change. That this caused the old reports is a guess |

**A cause of invariant 3.** The Go driver exempted a frame that found the decoder idle from the second check of its epoch, however late the decoder's goroutine then
started. A starved process could thus begin to decode a frame long after it had sent packets under a newer epoch. Stopping whole processes rarely hits that, because the
goroutine must be delayed while others run. The old histories are gone, so it remains unproven that this was their cause.

**Fix.** The exemption lasts 20 ms. A later frame is dropped, which costs a keyframe.

**Test.** `TestFrameIsFencedAgainIfTheIdleDecoderStartsLate` in `internal/peer/native`.
