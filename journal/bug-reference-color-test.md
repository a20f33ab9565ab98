# The differential test failed now and then

**Found by** a model developer, in 1 of 11 runs of the browser tests.

**How it showed.** "larger square: the reference element has colour 28,28,28, expected 14,14,14". The SDK's picture was right.

**Cause.** The reference is Chromium's own WebRTC. After a change between RGB and YUV frames, it sometimes keeps the earlier colour space. It sends the colour
space only when that changes, or with a keyframe. On links with 8% loss, 14 of 588 changes left wrong colours, two of them exactly these.

**Fix.** If the reference is wrong for 15 s, the test replaces its connection once. That cured 5 of 5. The SDK's element gets no second chance, and both keep their tolerance.

**Not chosen.** A keyframe cured 9 of 9 wrong matrices, but the wrong range did not occur in those runs.

**Cost.** None.

**Tests.** `differential.test.ts`.
