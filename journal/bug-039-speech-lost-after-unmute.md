# Bug 39: speech was discarded after a long mute

**Found by** an independent model tester.

**How it showed.** An application stopped its microphone while muted, and supplied 140 ms of packets at a time. After a mute
of 15 s, the next 15 s of speech were discarded.

**Cause.** After a gap, `SendAudio` assumes that packets have queued, until one follows at the pace of the capture. It
measured that pace by single packets, which such an application never meets. The inferred capture time stayed inside the
mute.

**Fix.** The pace is also measured by bursts: a pause about as long as the preceding burst shows that the application waited
for its device. Only the first burst after the unmute is dropped.

**Cost.** The first burst after an unmute is still dropped. The clock keeps one more duration, and no format changes.

**Test.** `TestAudioClockFollowsAGapFromTheSecondCaptureBuffer` in `internal/peer/native`.
