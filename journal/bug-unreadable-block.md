# One unreadable block stopped a partial file for good

**Found by** an independent model tester.

**Symptom.** A restarted receiver stayed in `storage_backpressure`, although one chunk could have been sent again.

**Cause.** Any read error failed the opening of the file.

**Fix.** A chunk whose read fails with `EIO` counts as missing. In a verified file the read is still retried, because no sender repeats its
chunks, and a passing fault would then fail it. An unreadable block of chunk digests still stops the file.

**Cost.** After a passing `EIO`, an intact chunk is sent again.

**Test.** `TestUnreadableChunkIsMissingUnlessTheFileIsVerified`.
