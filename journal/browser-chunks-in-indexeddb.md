# A browser's chunks are only in IndexedDB

## Problem

Chromium syncs the content of an OPFS file but never its name. A [redo log and a forced sync of names](bug-004-browser-power-loss.md) covered most of
that, and left two losses: a new origin, and a log that was deleted to make space. The log also doubled the quota of recent bytes, so with 25 MB of quota a file
of 15 MB stopped halfway. Files that could not be opened needed an [overlay](bug-005-browser-full-disk.md), which a full disk made unreadable.

## Decision

An entry is a list of writes in one object store, each committed in a strict transaction. A chunk and its digest share a transaction. The key holds the start
count, offset and size, so a listing loads no value, and a late write of a replaced tab sorts below its successor's. No transaction waits for a request, so a suspended tab
leaves none open. What earlier releases stored is a read-only base layer (`legacy-entries.ts`). A lost name is served from the old redo log without a replay,
which needs no space, lock or worker.

| Value | Used for | Reason |
|---|---|---|
| `Blob` | Incoming bytes, from 16 KiB | A `File` of stored Blobs refers to the disk. 8,000 parts (524 MB) were composed in 2.4 s in Chromium and 1.4 s in Firefox, and downloaded whole |
| Bytes | A sender's copy, digests, descriptions | Their space was free within a second of a deletion |

Migrating old files was rejected: it needs their size again, just when storage may be full. One database for the record and the files would fence atomically, but its
upgrade would lock out a page of an earlier release.

## Measurements

The design was to stay if files kept 80% of their rate. Two browsers on four cores of a busy machine sent files over a link of 500 Mbit/s, without video. The builds ran alternately.

| Seconds | cea17701 | IndexedDB |
|---|---|---|
| Chromium, 40 MB, quieter period | 7.1, 6.2, 6.5, 5.4, 5.4, 7.6 | 5.9, 6.5, 8.4, 6.6, 5.8, 6.3 (97% of the rate) |
| Chromium, 30 MB, busier period | 9.2, 5.8, 8.3 | 6.5, 11.3, 15.3 (70%) |
| Chromium, 60 MB, busier period | 22.3 | 26.6 (84%) |
| Firefox, 30 MB | 27.7, 18.1, 18.2 | 15.4, 18.8, 16.4 (126%) |
| Chromium, 30 files of 100 kB | 3.1, 1.9, 2.4, 1.7, 2.7, 4.5 | 1.4, 1.5, 2.1, 1.5, 1.3, 1.2 |
| Firefox, the same | 5.6, 5.6, 5.5 | 2.0, 3.2, 2.1 |

The three busy runs of Chromium miss the goal and vary by a factor of two, so we added the six of the first row. We did not find out whether load hurts the new design more.

The store alone, with 1 GiB and one run each, in seconds and with the browser's peak PSS in MiB:

| | Chromium, cea17701 | Chromium | Firefox |
|---|---|---|---|
| Idle | 154 | 159 | 348 |
| Import | 20 s, 193 | 29 s, 213 | See below |
| Write in batches of 2 MiB | 60 s, 300 | 29 s, 373 | 16 s; 459 for 400 MiB |
| Verify | 16 s, 210 | 15 s, 337 | 8 s, 458 |
| Read the `File` | 2 s, 275 | 8 s, 353 | 5 s, 446 |
| Download | 8 s, 318 | 12 s, 342 | 8 s, 437 |

Firefox first took 124 s and 1,391 MiB for the import. We blamed IndexedDB and tried fresh buffers, but the source was a Blob of 1,024 parts in memory. A real file of 400 MiB took 20 s and
364 MiB, against 13 s and 366 at cea17701. So an import takes about 1.5 times as long as before.

## What went wrong on the way

| Surprise | Remedy |
|---|---|
| A deleted Blob kept its 105 MB for as long as the page was idle, in both browsers, because references were not collected | After a deletion, each thread that has seen a Blob allocates 128 MiB without touching them. The space was then free within 2 s |
| A worker of Firefox kept even that way every Blob that it had stored, for over 25 s | It also closes its connection |
| We deleted the reserve. Once received files had filled a real disk, Chromium could neither read nor delete them, and Firefox could not delete | The reserve is back, for IndexedDB's sake. Both browsers then read and deleted, also after a reload |
| A probe of the reserve plus the whole write needed 4 MiB for 1 MB, because Chromium rounds an open file's quota up to a power of two | The probe always ends at 2 MiB |
| After a database could not be created on a full disk, Firefox's `indexedDB.databases()` failed although space was free again | Only its success counts as evidence |
| Firefox saved 6 of 400 MB when the page closed during the download of a Blob of many parts | The call page downloads a copy, as it did for archives |
| Chromium caches its check of IndexedDB's quota, and wrote 6 MB beyond a lowered one | None needed; the reserve's probe sees the new quota |

The copy of the record in OPFS stays. Without it every reload on a full Chromium disk would start muted and paused.
