# Taking a photo undid Cancel all

**Found by** an independent model tester.

**Symptom.** After **Cancel all** or **Pause all** on 200 files, taking a photo sent all those that were still being prepared.

**Cause.** A file had no transfer ID until its copy was complete, so the page kept the choice for such files in one variable, which any new
selection cleared. The choice also reached the engine only after the offer, so a small file could outrun it.

**Fix.** `sendFile` gives the ID at once through `onTransferId`. The WebAssembly peer keeps the actions on a file that is being copied, and
applies them in the same step as its offer. The page treats all unfinished files alike. A choice for each file on the page would have left the race.

**Cost.** A cancelled file is still copied before it is discarded.

**Tests.** "Cancel all and Pause all hold for the files in preparation when others are added" in
`web/test/browser/page-robustness.test.ts`. The tester's script now has to press **Yes** in the page's dialog.
