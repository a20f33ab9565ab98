# Bug 92: `examples/rtspfield` shows no picture of a camera with over 50 slices

**Found by** an independent model tester, at bfc521f.

**How it showed.** A camera with one slice in each packet gave no frame at all.

**Cause.** The depacketizer refuses an access unit of more than 50 NAL units.

**Fix.** The example takes the units of each packet from the depacketizer, and collects the access unit itself, up to the SDK's 2 MiB.

**Cost.** None.

**Tests.** `TestFrameWithManySlicesIsForwardedWhole`.
