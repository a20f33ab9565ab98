# A full disk was not reported, and the saved chunks were then deleted

**Found by** an independent model tester.

**Symptom.** At 200 kbit/s, or while video was paused, both peers showed no reason for the 10 minutes in which the receiver's disk was
full. The transfer then failed, and its saved chunks were deleted.

**Cause.** The receiver reported its disk only once 16 MiB waited in memory, while the timeout ran from the first error. The status
`paused` never carried a backpressure reason.

**Fix.** A disk that fails for 2 s, or whose operation has not returned for 12 s, is reported at both peers although segments still
flow. Closing the window would have done that too, but one unwritable file would then stop all others, and network stalls would go
unnoticed. `paused` carries backpressure, and a blocked local disk outranks an audio fault. In any other status, such as while the
other peer is absent, the user cannot be told, so the timeout does not run.

**Cost.** A transfer on a broken disk waits without limit while the session is not working. A sender of an earlier release still shows
the reason only when the window is full.

**Test.** `TestBlockedDiskIsReportedBeforeTheWindowFills`, `TestDiskTimeoutDoesNotRunWhileTheStatusCannotShowIt`.
