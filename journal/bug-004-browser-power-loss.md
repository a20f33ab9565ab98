# A power loss erased a verified file in Chromium

**Found by** an independent model tester, on ext4 with default options.

**Symptom.** The receiver lost power 8 s after both pages had said "verified". After the restart the file was gone, and the
sender had deleted its copy.

**Cause.** `flush()` syncs the content of an OPFS file. Its name is a record in a LevelDB log that Chromium writes without a sync
(`sandbox_directory_database.cc`), so the name is durable only after the kernel's writeback, up to 35 s later. Partly received
files had the same gap.

**Fix.** A redo log in IndexedDB, whose strict transactions do sync. In an entry's first two minutes, each flush also commits the
flushed writes there before it returns. The next page, with or without a session, recreates every logged entry that is missing.
A log is deleted only when its entry is old enough and present, or together with its entry. The copies of outgoing files are not
logged: they hold no saved chunk, and their loss fails the transfer with that reason.

| Rejected option, none of them built | Reason |
|---|---|
| Delay the acknowledgement until the writeback | 35 s for each photo |
| Keep all chunks in IndexedDB | A second file format beside the one that users have, and 32,768 records for a large file |
| Force a LevelDB compaction with huge names | Depends on internals, and leaves Chromium's index of origins unsynced |

The first replay sometimes never finished. Chromium resets its service worker storage after a power loss, which was the wrong suspect:
Comlink had closed the worker's port when its temporary proxy was garbage collected.

**Cost.** Bytes that arrive in a file's first two minutes are written twice and take twice the quota for that time, and each flush has
one more sync. A system that delays its writeback by more than two minutes still has the gap; no web interface syncs the name.

**Test.** "a verified file and saved chunks survive a power loss in a new profile" in `web/test/browser/durability.test.ts`, which
shuts down a real ext4 under the browser.

## A writeback that is over two minutes late (open)

A page can neither force the write of a name nor observe it, so no time limit is safe. Two designs would close the gap, and neither was built. Keeping the log
until its file is deleted doubles the storage of every received file, so a file that fits today would fail. Writing every file only to an
[overlay](bug-005-browser-full-disk.md) avoids that, but changes the format of all files, and its speed at 2 GB is unmeasured.

**Test.** "a saved chunk survives a power loss after its redo log has expired, but before the writeback" in `web/test/browser/session-store.test.ts` is expected to fail.
