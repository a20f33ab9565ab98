# `examples/rtspfield` shows a camera with a slow clock as late (a limit)

**Found by** an independent model tester, as a lead from reading.

**Symptom.** ffmpeg published a stream whose RTP timestamps ran 5% slow. The expert read `video_late` after 24 s and `degraded` after 36 s, although every frame arrived at once.
The picture kept moving. A quartz clock is far within the tolerance of 0.1%, so it takes a camera that counts frames at a nominal rate which it does not reach.

**Cause.** The connector dates a frame by its RTP timestamp, so that one which waited on its way keeps its age. Whatever the clock loses beyond 0.1% counts as waiting.

**Why no fix exists.** Take a second camera with a correct clock, behind a restreaming server whose input link carries only 95% of the bitrate. The connector receives the same packets at the
same times from both, also on a new connection. That picture falls behind by 3 s a minute, and must not be `healthy`. So both are reported as late, which is the safe error.

| Rejected option, none of them built | Reason |
|---|---|
| Estimate the clock's rate, or raise the tolerance | It forgets a real delay at the same rate |
| Connect again once frames are late | The first frame then counts as fresh, which hides the second camera's delay. The first camera's picture would stop at each reconnection |
| Use the wall clock in RTCP sender reports | A restreaming server may write its own, and an unsynchronized camera derives it from the same slow clock |

**Test.** `TestOnlyEvidenceOfAStoppedClockRemovesALag` in `client/rtspcamera` requires the late status, and covers a tolerable drift.
