# A suspended tab blocked its file in the second tab

**Found by** an independent model tester.

**Symptom.** The receiving tab's process is stopped, and the link is opened in a second tab. The call moved, but the running file saved nothing more, and
the page blamed the other user's storage.

**Cause.** The stopped worker keeps its exclusive access handle, and no interface revokes one.

**Fix.** After 1.5 s of a locked entry, the new instance continues in an [overlay](bug-005-browser-full-disk.md) in IndexedDB. The overlay covers the entry, and its
records are ordered by start count, so a late write of the old worker cannot change what the new one has saved. A page that is receiving no longer names only the
other user's storage.

Chromium's shared mode `readwrite-unsafe` was rejected, because it would let the old worker overwrite saved chunks. A copy under a new name would need the
file's size again.

**Cost.** The file waits for 2 to 3 s. It cannot be deleted until the first tab runs or closes. A tab that is stopped inside an IndexedDB transaction
still blocks the second one, until the browser aborts that transaction. That is the likely cause of 2 blocked takeovers in 17 with a real SIGSTOP.
While the disk is full, Chromium cannot read an overlay. At first that hid every file, as an independent model tester found, and then that one. It is now listed from its
marker, and opening it rejects with the cause until space is freed. Merging the overlay into its entry was not built: it would break a running download.
Releasing the reserve of 768 KiB made the overlay readable on a real full disk, but only once: after the next start on a disk that was full again, no reserve was left. It also gives up the guard of Chromium's index, so it was not adopted.

**The open transaction (open).** No interface aborts another tab's transaction. We paused a tab inside one, and tried from a second tab: a read with relaxed durability waited until Chromium
aborted the transaction, after 60 s, and an upgrade of the database still waited after 100 s. Only another database opened at once. Sending all requests and the commit in one task would shorten the window, but the
record's write must first read the start count to fence a replaced tab. The remaining design gives each instance its own four databases, which changes the format of all of them.
Even then the second tab must read the first one's record and overlays, and that read waits in the same way.

**Tests.** "saves a file that a suspended tab still holds open" in `web/test/browser/page-robustness.test.ts`, the late write in `session-store.test.ts`, and `web/test/unit/extents.test.ts`.
In `session-store.test.ts`, "an unreadable overlay hides no stored file" requires all files to be listed, and is expected to fail for reading the overlaid one.
"a second tab saves a chunk while a suspended tab has an open IndexedDB transaction" is expected to fail.
