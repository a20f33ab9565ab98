# Browser storage: lost files, a full quota and a silent hang

## The hang of sendFile

Version 0.1 once stopped after 287 of 300 photos, in 1 of 14 batches, with no error. Imports are chained, so one pending
operation blocks the rest.

The first guess was the BYOB reader of `Blob.stream()`. Imports moved to the storage worker, with `slice().arrayBuffer()`
and a timeout on each read. That was not the cause: 6 of 12 batches of 300 small files between two Chromium 156 browsers
still stopped, now with one to six transfers stuck. Logging every call between the workers showed that only `readFile`
and `writeFile` went unanswered, several at a time. Those two open files.

An experiment ran each operation 100 times in a worker, with a garbage collection every 15 ms:

| Operation | Settled, handle not referenced | Settled, handle kept in a set |
|---|---|---|
| `createSyncAccessHandle` | 88 | 100 |
| `getFile`, `getFileHandle`, `keys`, `removeEntry` | 100 each | 100 each |

Chromium never settles `createSyncAccessHandle()` if its `FileSystemFileHandle` is collected meanwhile. A local variable
does not prevent that, because it is dead after the call. The store now keeps the handle in a set, and the test of 300
photos forces a collection every 50 ms. The read timeout stays, for files on lost network drives.

## Listing files without a session

Names were only in the registry. The marker that publishes a file was empty, and now holds its description as JSON, so
no second store can disagree with the files. An IndexedDB table was the alternative; it needs a schema upgrade, which an
open tab of the old version blocks. An empty marker is listed under its transfer ID.

## A full quota

| Problem | Option | Result |
|---|---|---|
| `connect` writes a start count, and so failed | A reserve file, deleted on demand | Not built: storage that the old version filled has no reserve |
| | Store the claim later, before the first write | Chosen. The count is at least the time in milliseconds, so it exceeds a claim that was never stored. A call starts with the quota at half of the usage |
| Earlier calls' files fill it | Delete the oldest | Rejected: it may be the only copy |
| | Delete only downloaded files, marked by a file beside them | Failed its test: the mark cannot be written while storage is full, which is when a user downloads to make room |
| | The same, with the mark in `localStorage` | Chosen. Workers cannot read it, so the page evicts |
| A 1.0 MB file did not fit in 1.5 MB | Close the digests and the data before opening the next entry | Chromium charged 1 MiB for an open entry. An incoming file now holds two at most, not three, and one between writes |
| The service worker cached the 5 MB engine | Cache only the page | 79 kB. Offline, the page lists files, and reloads when its server answers |

A page cannot see whether a download finished or was cancelled. Eviction therefore waits for a slow copy, happens only
when a write fails, and can be revoked with "Keep".
