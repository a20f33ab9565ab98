# A busy CPU left Chromium without video until a reload

**Found by** an independent model tester.

**Symptom.** In about 5 of 100 page loads on a busy machine, the preview ran but the SDK got no frames.

**Cause.** Chromium drops a camera's frames for every track processor while two are open (`frame_queue_underlying_source.cc`). The worker kept
the newest one open until the next arrived. A second stays open on the page's thread until a garbage collection. By inference, it is one that
arrives while the processor's stream is being transferred.

**Fix.** The worker closes a camera's frame at once, unless the content is still and must be repeated. That tolerates one leaked frame. Leaks can add
up, so the page also compares the track's count of delivered frames with the worker's, and changes to sampling a video element, to which the limit
does not apply. Reading the frames on the page's thread was rejected, because a busy page would then stop the video.

**Cost.** After a second leak, the picture stops for about 1.6 s, and that track has the coarser capture times of sampling.

**Tests.** "the picture moves although ... frames are never closed" in `web/test/browser/page-robustness.test.ts`.
