# Bug 37: `examples/h264field` sends pictures that were taken during a pause

**Found by** an independent model tester, at bfc521f.

**How it showed.** The expert decoded 13 to 22 pictures that the camera had delivered during five pauses.

**Cause.** The example dated a picture after the queues of ffmpeg's decoder and frame-rate conversion, so the last pictures of a pause
appeared to follow the resume.

**Fix.** ffmpeg stamps each packet with the wall clock when it reads it, and the example uses that time. The example limits the frame rate
itself, since ffmpeg's conversion repeats old pictures under new times.

**Not changed.** With `-re`, ffmpeg paces a file or a test pattern by its timestamps, so these must stay. Such a source has no moment of
capture.

**Cost.** None.

**Tests.** `TestCaptureTimeExcludesTheDelayOfDecoding`.

The tester's script loops over four pictures, which is a frozen camera since [the fix of bug 36](bug-036-stale-camera-buffers.md). A copy that loops over 64 shows 20 leaked
pictures at bfc521f, and none now.
