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

The first replay sometimes never finished. Chromium resets its service worker storage after a power loss, which was the wrong suspect:
Comlink had closed the worker's port when its temporary proxy was garbage collected.

**Cost.** Bytes that arrive in a file's first two minutes are written twice and take twice the quota for that time, and each flush has
one more sync.

**Test.** "a verified file and saved chunks survive a power loss in a new profile" in `web/test/browser/durability.test.ts`, which
shuts down a real ext4 under the browser.

## A writeback that is over two minutes late

**Cause.** The log was deleted by age alone. We had argued that a page cannot force the write of a name, which an independent model tester rejected. It can.

**Fix.** Before a log is deleted, the worker creates and removes an entry with a name of 64 KiB 47 times. That fills two of LevelDB's write buffers. LevelDB syncs the table
into which it moves the first, and blocks the write that follows the second until then. One such *name sync* covers all entries that exist. The two minutes stay, in case Chromium changes.

Each row is a real shutdown of ext4 under Chromium 156, with only the file's content synced.

| Root | Name sync | Chromium's record of the origin | File |
|---|---|---|---|
| Default | No | Written back | Lost |
| Default | Yes | Written back | Present |
| Default | Yes | Not written back | Lost |
| Storage bucket | No | It needs none | Lost |
| Storage bucket | Yes | It needs none | Present |

**Cost.** About 0.7 s and 10 MB of writes, at most once in two minutes while files arrive. Writes of that tab's files wait meanwhile. It depends on Chromium's internals, which the test checks.

**Tests.** "a saved chunk survives a power loss after its redo log has expired, but before the writeback" and the test after it in `web/test/browser/session-store.test.ts`.

## Under 32 MiB of free space

**Cause.** The name sync is skipped there. Without that guard and with 1 to 4.6 MB free, it failed in 4 of 4 runs, and Chromium then reported an existing file as
missing until space was freed. The log was deleted all the same, in case a file needed its space.

**Fix.** Without a name sync, a log is deleted only after a write has failed. With 21 MB free on a real ext4, the file then survived the shutdown.
The sync's probe for free space fills the disk for a moment, so a write that fails meanwhile does not count. The first version excused only the worker's own probe, but a page that loads runs one in another worker.

That probe also explains a `file_stalled` that an independent model tester saw with 21 MB free on a starved machine, when each expiring log repeated it. In a rerun with the fix, files waited for about 3 s
after a reload, and all 87 arrived.

**Cost.** On such a disk, received bytes take twice their size until a write fails or space is freed. That write waits about 6 s for the deletion, and a file that is being prepared
for sending fails once. A page without a call frees no such log. A failed name sync is repeated after two minutes, where each expiring log used to repeat it.

**Test.** "a saved chunk survives a power loss after its redo log has expired without space for a sync of names" in `web/test/browser/session-store.test.ts`.

## What remains, and the attempts that failed

**Full storage.** A write that waits for space still gets that of the expired logs, without a name sync. Keeping them would stop every file that is larger than half of the
free space and arrives within two minutes, although it fits.

We tried a reserve of 32 MiB that is released for the name sync. On a full ext4 the sync then succeeded. But beside a program that retried its writes five times a second, that
program took the space, the ninth filler failed, and Chromium reported a saved file as missing until space was freed. The store cannot tell that from a loss. So the reserve would lose files on
a disk that another program fills, which is far more common than a power loss after a late writeback.

**A new origin.** Chromium appends one record to another unsynced LevelDB log at an origin's first use of OPFS, and deletes the files of an origin without that record. A power loss
still erases files if that one record is not written back within two minutes.

No page can have that record synced. `sandbox_origin_database.cc` writes only to add or remove an origin, never with a sync. We had thought that a page causes no second write there, but
`remove()` on the root does: it deletes the record and all files, and the next use adds one with a new directory. 100 such cycles added 11 kB to the log in 3.7 s, so two write buffers
would take tens of minutes. Even then LevelDB replaces a full buffer *before* a write, so the newest record, which is the only valid one, stays in the unsynced log. A fix must therefore keep the
content outside the default root, and each way of doing so loses more, or doubles every file:

| Attempt | Result |
|---|---|
| Keep the files in a storage bucket, which has no such record | It survives the power loss, but loses more. After 8 KiB of Chromium's quota database were damaged, the browser had erased the bucket and kept the default root. On a full disk, a starting browser reported the bucket's file as missing, where the default root gives an error. A page of an earlier release, which a rolling upgrade can still serve, would see none of its files |
| Delete the log once a later start of the browser sees the entry | That is no evidence. Chromium reuses its log without a sync, and reads it from the page cache. No web interface reports a reboot |
| Keep files only in an [overlay](bug-005-browser-full-disk.md) | IndexedDB did not open in a browser that started on a full disk, and Chromium closes it after any failed write. No file could be downloaded to make space. Not built further |
| Keep the log until its file is deleted | Not built: it doubles every received file. Deleting logs only when space runs out would fill the disk with copies, at which point Chromium evicts whole origins |

**Tests.** "a saved chunk survives a power loss before the writeback of the record of a new origin" and "a saved chunk survives a power loss after a write has needed the space of its redo log"
are expected to fail.
