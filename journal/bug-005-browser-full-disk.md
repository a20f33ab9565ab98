# A full disk stopped a browser's files for good

**Found by** an independent model tester. The project's tests had only lowered the quota, which browsers handle far better.

**Symptom.** The receiver's disk was full for 20 s. Afterwards no file moved until a reload. A reload during those seconds
failed the transfers with "you moved to another device" in Chromium, and stopped them for good in Firefox.

**Causes and fixes.**

| Cause | Fix |
|---|---|
| Chromium closes its IndexedDB connections after a failed write, and the SDK never reconnected | `Database` reconnects after any error |
| Any error of opening IndexedDB counted as denied storage, so the instance took a new store ID | Only a setting counts as a denial. The record has a copy in OPFS, which a full disk can still read and overwrite. Without either, `connect` rejects while transfers are unfinished |
| Only `QuotaExceededError` sent the engine's state to the fallback | Every storage error does |
| The browsers' index of OPFS does not survive a failed write | `SpaceReserve` opens no entry for writing without free space, and releases 768 KiB at the first failure |
| A problem of the sound hid "storage is full" on the page | The page has a separate notice |

**Failed attempts.** The first three fixes repaired only the run without a reload. With one, the retries of 20 waiting files kept creating
entries on the full disk. Chromium's browser process then crashed after a failed `UpdateModificationTime`, and its source also
deletes all of OPFS when a repair fails. Firefox answered every later open with `UnknownError`.
The first reserve did not help Firefox, because the repeated write of the redo log took the released space. Deleting a record's copy that
could not be updated was also wrong, since that happens just when it is needed.

The reserve alone made Firefox pass only some runs, and an independent model tester showed that its open handle and the record's copy
made a reload worse on a disk that another program had filled. A page without the SDK then isolated the trigger: one access handle is *closed* while
the disk is full, as a reload does. From the next connection on, no file of the origin opens, until that one file is removed. So the worker now closes all
handles right after it releases the reserve, and after half a second without use, and Firefox gets no copy of the record. A file whose content a
failed removal has erased is no longer listed.

The same tester's script then showed a loss. On a full disk, Firefox fails the opening of an existing file with `NotFoundError`. The store took a received
file's marker for missing, and removed its data as a leftover. Only a failed lookup of the name now means that a file is missing.

**Cost.** 1 MiB of quota for an origin that has handled a file, about 8 KiB for each session, and a second sync for each write of the
state. Another program that keeps filling the disk can still take the released space.

**Tests.** "keeps its call and its transfers through a full disk and a reload" in `web/test/browser/durability.test.ts`, for both browsers,
on a real ext4.

## Firefox still stopped in one run of three

**Cause.** Closing handles early only narrowed the window. Firefox marks each open file as "tracked" in its SQLite index, and cannot clear the mark on a
full disk. A later connection that counts a tracked file runs `GetMaybeTrackedUsage` for every open, and that query has a stray `)`
(`FileSystemDatabaseManagerVersion001.cpp`). A page without the SDK confirmed it: the index kept the mark, and `createSyncAccessHandle` and `createWritable`
failed with `UnknownError` for every file, also with free space and after further reloads. `getFile` and the creation of names still worked.

**Fix.** An entry that gives no access handle gets an *overlay*: its content is read with `getFile`, and its further writes are committed to IndexedDB.
The same mechanism continues [a file that a suspended tab holds](bug-suspended-tab-file.md).

| Rejected option, none of them built | Reason |
|---|---|
| Remove the tracked file | No interface tells which one it is, it can hold saved chunks, and the count is read again only after every tab has closed |
| Keep the connection alive in a service worker | The SDK has none, and it stops when idle |

**Cost.** One more lookup of a name for each opened entry. An overlay is never merged, and an earlier release cannot read it.

**Test.** "firefox continues a file after a reload has closed its access handle on a full disk" in `web/test/browser/session-store.test.ts` keeps the handle
open with an unflushed write. The same trigger in a whole call delivered files in both directions. Firefox's own downloads did not work in that run, not even for a
blob of one byte.

## The redo log's replay had no guard

Found by reading. The replay created entries without asking `SpaceReserve`, and its failure blocked every entry of the origin. It now requires free space,
and blocks only the entries that are still lost. The same file has its test.
