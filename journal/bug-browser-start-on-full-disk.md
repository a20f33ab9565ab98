# A Chromium that started on a full disk failed its transfers

**Found by** the model that maintains browser storage, while it tried to read an overlay on a full disk.

**Symptom.** The receiving browser was killed, and started again on a disk that another program kept full. The transfer failed with "you moved to another device", and
its saved chunks were lost. A page without a call listed no stored file, and `openStoredFile` said that the browser held none.

**Cause.** Such a Chromium opens neither IndexedDB nor its index of OPFS. In 8 of 9 starts `getDirectory` gave `InvalidStateError`, which the SDK took for a setting that denies storage.
In the ninth it gave a root in which every name was missing. Either way the instance saw no record and no unfinished transfer, and took a new store ID. All files were still there once
space had been freed. The earlier tests only reloaded the page, and the index then stays open.

**Fix.** That error now means that storage is unreadable. A root that looks empty is checked by creating the top directory, which gives the same error. If the record cannot be read either,
and the session has written files, `connect` rejects, as it already did for unfinished transfers, and the call page starts the call by itself once there is space. The functions for stored files reject too.

The first attempt kept the old behaviour for an origin whose `navigator.storage.estimate()` showed no files. The transfer still failed, because that estimate needs the index too.
The second rejected every session. An independent model tester showed that a full disk then prevented any new call, in a new origin even after space had been freed. So a session's first
file now creates an empty cache, whose name Chromium could read in 6 of 6 such starts.

**Cost.** A call that has had files cannot start in such a browser until some space is free. The cache's name is not synced, so a power loss just after the first file can erase it, and an earlier
release wrote none; such a session fails its transfers as before. Each lookup of a missing top directory also lists the root.
Firefox continued its transfer in the same run, and is unchanged.

**Test.** "a browser that opens neither IndexedDB nor OPFS takes no stored file for missing" in `web/test/browser/session-store.test.ts` replays both answers, since a real disk gives them only by chance.

**What remains (open).** A session whose files have all finished waits for space too. Removing its cache at the end of each batch would race with the next file, and was not built.
"a session with only finished files starts in a browser that opens neither IndexedDB nor OPFS" is expected to fail.
"a session without its file marker keeps its transfers in a browser that opens neither IndexedDB nor OPFS" is expected to fail too: such a session looks like a new one, which must start.
