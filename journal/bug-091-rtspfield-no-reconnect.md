# Bug 91: `examples/rtspfield` never reconnects while RTCP flows

**Found by** an independent model tester, at bfc521f.

**How it showed.** A camera stopped its video but kept sending reports. The call stayed `capture_stalled`, although a new RTSP session would
have worked.

**Cause.** The example relied on the library's read timeout, which any packet resets.

**Fix.** The stream fails after 10 s without a picture, and the example connects again.

**Cost.** None.

**Tests.** `TestStreamWithoutPicturesFails`.
