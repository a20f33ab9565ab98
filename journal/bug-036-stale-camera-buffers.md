# Bug 36: a camera that cycled through old buffers was healthy

**Found by** an independent model tester.

**How it showed.** A hung camera returned its last two buffers in turn. The call stayed `healthy` on a picture that was 20 s
old.

**Cause.** `video.Source` compared a fingerprint only with the previous one.

**Fix.** A picture is new only if it differs from the last 32 distinct ones, which is the most buffers of a V4L2 driver.

**Cost.** A synthetic source that loops over at most 32 pictures now needs `StillContent`.

**Test.** `TestCameraThatCyclesThroughOldBuffersIsFrozen` in `internal/peer/engine/video`.
