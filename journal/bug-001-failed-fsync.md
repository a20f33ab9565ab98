# A failed fsync and a restart completed a file of zeros

**Found by** an independent model tester, on ext4, XFS and btrfs.

**Symptom.** The receiver's device failed writes for a while, and the user restarted `receive`. Every party then reported
`completed`. After a remount, most of the file was zeros.

**Cause.** After a failed fsync, Linux keeps the pages cached and marks them clean. The store remembered the failure only in
one file handle. The next handle read the chunks from the cache, called an fsync that had nothing to write, and counted them
as durable. Both digest checks read the same cache.

**Fix.** A partial file now ends with a sync bitmap. A chunk's bit is written only after a successful sync, and a new handle
rewrites and syncs every intact chunk that lacks its bit. The bit of a damaged chunk is cleared before its replacement arrives.

| Rejected option | Reason |
|---|---|
| Record the failure in a file | The disk is failing at that moment, and a kill can precede the record |
| Rewrite every chunk at each restart | Up to 2 GiB of writes, which need free space on a copy-on-write file system |
| Write the digests after the data's sync | A second fsync for each batch, and no protection for existing partial files |
| Drop the cached pages | Only advisory, and not portable |

**Cost.** One write of at most 4 KiB for each sync. A partial file of an earlier release has no bitmap, so it is rewritten once.
Earlier releases ignore the bitmap.

**Tests.** `chunkstore/durability_test.go`. Both test file systems had hidden the bug, because a later sync stored what a failed one
had covered. `faultfs` (`SyncFails`) and `memoryfs` now behave as Linux does.
