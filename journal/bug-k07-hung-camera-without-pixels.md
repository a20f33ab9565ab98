# K7: a hung camera without a fingerprint is healthy in Go (partly fixed)

[A later design](hung-encoded-cameras.md) replaces this fix.

**Found by** a model that compared the documented limits with the promises.

**How it showed.** Behind `ForwardFrame`, or without `Capture.Fingerprint`, a hung camera whose encoder keeps running stays
`healthy`.

**Cause.** The engine can then compare only encoded frames, whose headers differ.

**Failed attempt.** Frame sizes do not tell the two apart. x264 at CRF 28 encodes a repeated picture of 640 by 360 pixels in
21 bytes a frame, and the same scene with slight sensor noise in 19 to 27. A rule on sizes would call a working camera on a
tripod frozen.

Decoding does not help either. These are x264's decoded pictures of a still scene of 320 by 240 pixels, with ffmpeg's `noise=alls=2:allf=t` as the working sensor:

| Rate control | Hung | Working |
|---|---|---|
| Fixed quantizer 28 | All equal | Equal for 2 s at a time, but each keyframe is new |
| CRF 28 | They change within a keyframe interval, and each interval repeats | Each keyframe is new |
| 300 kbit/s with a buffer limit | Nearly all new, for 20 s | Nearly all new |

**No complete fix exists.** With a fixed quantizer and one keyframe, the hung and the working camera give the same bytes for 10 s. The session sees only those bytes and their
times, so any rule gives both the same status. `TestHungAndWorkingCamerasCanEncodeToEqualBytes` keeps that evidence.

**Partial fix.** A keyframe is quantized afresh, so noise changes some of its coefficients. Two consecutive H.264 keyframes with equal slice data now begin a repetition,
if every frame between them is as small as one that skips all macroblocks. It lasts until a different keyframe or a larger frame. A flat scene, under a quarter of a bit for each
pixel, is exempt. VP8 is left out, because libvpx spent 1/18 of a keyframe on each frame of a hung camera.

The first version required only half of the frames to be small, so as to cover encoders that refine a still picture, as x264 does under CRF. An independent model tester showed that
it called a blinking panel frozen. Those encoders are therefore not covered.

**Failed attempt for VP8.** The same rule was tried on libvpx's streams of a hung, a noisy and a noiseless blinking picture, under five rate controls. At 100 and 300 kbit/s, no
two consecutive keyframes of the hung camera were equal. Under the other three, the blinking picture had the same keyframes as the hung one, and its predicted frames lay
within the hung one's sizes (37 to 694 bytes against 37 to 718). The rule would either miss the hang or call the blinking panel frozen.

**Cost.** One copy of the newest keyframe. A noiseless still source, such as a forwarded screen, now needs `StillContent`, as it does with a fingerprint.

**Tests.** `TestEqualKeyframesRevealAHungCamera`, `TestWorkingCameraOnAStillSceneIsNotFrozen` and `TestLoopedRecordingWithOneKeyframeIsNotFrozen` in
`internal/peer/engine/video`. `TestHungCameraWithoutAFingerprintIsFrozen`, whose stream has no keyframes, was still expected to fail; [a later entry](hung-encoded-cameras.md) fixes it.
