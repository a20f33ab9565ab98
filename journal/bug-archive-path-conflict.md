# An archive of all files could not be extracted

**Found by** an independent model tester.

**Symptom.** **Download all** of `report` and `report/page.bin` gave a ZIP archive of which only one file could be extracted.

**Cause.** Paths were compared with other files, but not with their directories.

**Fix.** A file that has the path of a directory is numbered.

**Cost.** None.

**Test.** "a file in an archive does not take the name of a directory" in `web/test/unit/call-page.test.ts`.
