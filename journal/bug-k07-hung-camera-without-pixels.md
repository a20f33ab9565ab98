# K7: a hung camera without a fingerprint is healthy in Go (open)

**Found by** a model that compared the documented limits with the promises.

**How it showed.** Behind `ForwardFrame`, or without `Capture.Fingerprint`, a hung camera whose encoder keeps running stays
`healthy`.

**Cause.** The engine can then compare only encoded frames, whose headers differ.

**Failed attempt.** Frame sizes do not tell the two apart. x264 at CRF 28 encodes a repeated picture of 640 by 360 pixels in
21 bytes a frame, and the same scene with slight sensor noise in 19 to 27. A rule on sizes would call a working camera on a
tripod frozen.

**Test.** `TestHungCameraWithoutAFingerprintIsFrozen` in `internal/peer/engine/video` is expected to fail.
