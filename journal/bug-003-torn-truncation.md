# A power loss during publication deleted a verified file

**Found by** an independent model tester, on ext4 and XFS.

**Symptom.** After a power loss, a fully saved file failed with "stored chunks were damaged after the file was verified", and was
deleted.

**Cause.** `Publish` truncates the chunk digests from the partial file. The file system zeroes the rest of the new last block, and
that can reach the device before the new size. The store compared the whole file's digest only if the size had changed, so it took
chunks with zeroed digests for missing.

**Fix.** Such a tear always starts in the first digest. Whenever the first chunk does not match its digest, the store compares
the whole file's digest, at any size. It does not restore the chunk digests: an interruption could leave the first one intact and
hide the loss of the others. A separate file of digests would avoid the truncation, but needs a second fsync for each batch and a
migration.

**Cost.** One more read of a reopened partial file that lacks its first chunk.

**Test.** `TestTornTruncationDuringPublishLosesNoChunk`. `faultfs` (`TornBlockSize`) and `memoryfs` now tear truncations.
