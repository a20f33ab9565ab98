# K7 in browsers: a hung camera without a fingerprint, and a player in a closed shadow tree

**Found by** an independent model tester, from the limits in the manual.

**How it showed.** `FrameHasher` returned 0 for a frame that `copyTo` refuses, as WebCodecs requires when its `format` is null.
The engine then compares encoded payloads, which differ although the picture is the same, so a hung camera stays `healthy`.

**Fix.** Such a frame is drawn on a canvas of 320×180 without smoothing, and those pixels are hashed.

**Cost.** One small readback for each such frame; not measured. Other frames cost the same as before.

**Test.** "recognizes a repeated frame whose pixels cannot be copied" in `web/test/browser/hidden-media-state.test.ts`. The test's
browsers have no such camera, so it makes real frames refuse the copy.

**The closed shadow tree** no longer reproduced. The SDK already notes every assignment to `srcObject` in its window, and
`player.test.ts` stops a player in such a tree. By reading, an element stays unknown if it is in another window's closed tree, or
got its stream before `connect`. Such a page counts as one that draws the pictures itself, and needs `attachPlayer`.
