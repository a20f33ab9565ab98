# Bug 40: speech that waited for the callback was not reported

**Found by** an independent model tester.

**How it showed.** An audio callback blocked at playback speed. After an outage of 10 s, every packet reached it 10 s late,
with no audio reason.

**Cause.** The age was measured before the SDK's own queue.

**Fix.** Commit 1f9b73e had already added the time in that queue to the delay. Both of the tester's reproductions pass with
it.

**Cost.** An application whose callback falls behind now sees `audio_late`.

**Test.** `TestListenerIsToldOfTheDelayOfItsOwnCallback` in `client`.
