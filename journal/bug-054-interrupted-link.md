# A crash between link and unlink published a file twice

**Found by** an independent model tester.

**Symptom.** On a file system without an exclusive rename, a crash gave `scan.bin` and `scan (1).bin`.

**Cause.** The store links and then unlinks there, and ignored the recorded name while the partial file existed.

**Fix.** Opening a file, and repeating `Publish`, first check whether the recorded path is a link to the partial file. If so, they finish
the unlink. A user who moves that link away before the restart still gets a second copy.

**Cost.** Opening and publishing a file each take one more `lstat` and up to two reads of small records. That time was not measured.

**Test.** `TestInterruptedRenamePublishesOneFile`.
