# A failed flush and a reload completed a damaged file in the browser

**Found by** an independent model tester, in Chromium and Firefox.

**Symptom.** The device under the browser's storage failed writes, and the user reloaded the page. The transfer completed, but
nearly all of its chunks were wrong on the device.

**Cause.** `Sync` wrote the chunk digests although the flush of the data had failed. The next instance compared data and digests in
the page cache, which keeps the pages of a failed flush and never writes them.

**Fix.** A digest is written only after its chunk's flush has succeeded, so it proves that the chunk is durable. Two related faults
were fixed with it. Opening a file erases the digest of a damaged chunk, which would otherwise apply to an unflushed replacement.
It also writes the digests again, because their own flush may have failed.

**Cost.** One write of at most 1 MiB when a partial file opens. The format is unchanged, so a digest that an earlier release wrote
after a failed flush is still trusted while its chunk stays in the page cache.

**Test.** `TestChunksReportedAfterAFailedFlushAndAReloadAreOnTheDevice`.
