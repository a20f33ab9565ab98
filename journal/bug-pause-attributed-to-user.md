# The call page said "You paused the video" for a pause that the user had not made

**Found by** an independent model tester.

**How it showed.** On full storage the SDK [starts muted and paused](bug-007-local-storage.md). The technician read "You paused the video", and the expert
"The technician paused the video". A first device that copies a second device's pause said the same.

**Cause.** The texts took a setting for an action of the user on that page.

**Fix.** They name the side whose setting holds the video, and say if that user is also muted. Naming the cause was rejected: neither the registry nor the stored state
records it, so the text would be wrong again after a reload, and at the other peer.

**Cost.** The page does not say why the video is paused. On full storage the console does.

**Test.** `web/test/unit/status-texts.test.ts`.

**Superseded.** [A successor that cannot prove the latest choice](unproven-choices.md) now starts muted and paused, and says why.
