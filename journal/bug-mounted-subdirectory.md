# A file could not be published below a mount point

**Found by** an independent model tester.

**Symptom.** A subdirectory of the output directory was another file system. Its files waited in `storage_backpressure`.

**Cause.** A rename cannot cross a mount point.

**Fix.** The store then copies the file under a hidden name, syncs and renames the copy, and removes the partial file. A marker tells a
successor to recognize the copy by its digest, so a crash publishes no second one.

**Cost.** One copy of each such file.

**Test.** `TestFileIsPublishedOnceOnAnotherDevice`.
