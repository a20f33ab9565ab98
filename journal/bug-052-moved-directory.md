# A published file failed after its directory was renamed

**Found by** an independent model tester.

**Symptom.** The receiver stopped between publishing and recording that, and the user renamed the directory. The next run waited 10
minutes and reported `failed`.

**Cause.** The repeated `Publish` synced the recorded directory, and took its absence for a disk failure.

**Fix.** An absent directory is accepted once the name record proves the publication.

**Cost.** The directory is not synced under its new name, so the rename by the user is only as durable as the system makes it.

**Test.** `TestPublishCanBeRepeatedAfterTheDirectoryWasMoved`.
