# A failed download said "Downloaded"

**Found by** an independent model tester.

**Symptom.** On a full disk, the download of a 30 kB file failed. Its row said "Downloaded", and the only copy was evicted.

**Cause.** The page took the browser's last read for the end of the download. A browser reads a small file into its buffers before it
writes anything, and no interface tells a page what happened then.

**Fix.** Only the user's **Mark as saved** makes a file evictable. That alone left the false word in the row, which now says only that the
download has started and what to check. The marks that earlier pages set by themselves are no longer trusted.

**Cost.** A file that an earlier release marked must be marked again.

**Test.** "a small file whose download cannot be written is neither called downloaded nor evictable" in
`web/test/browser/durability.test.ts`. Two older tests waited for the word "Downloaded", and now wait for the new text.
The tester's script now has to fill the last blocks of the disk itself, because the SDK [leaves them free](bug-005-browser-full-disk.md).
