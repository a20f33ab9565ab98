# A reload made a failed batch look complete

**Found by** an independent model tester.

**Symptom.** After a reload during the preparation of 200 files, the page said "20 of 20 files delivered".

**Cause.** Files in preparation had no transfer ID, so the stored batch omitted them and ignored their failures.

**Fix.** They have their ID [from the start](bug-021-cancel-all-overridden.md), and the batch is stored at each selection. A change of its files is also
committed to IndexedDB, because a killed browser lost the count in the same way.

**Cost.** One synced write for each change of a batch's files.

**Tests.** "a batch counts the files whose preparation a reload has interrupted" in `web/test/browser/page-robustness.test.ts`.

## A killed browser still lost most of the count

An independent model tester killed Chromium at 245 of 250 files, and the page ended with "67 of 67". Outcomes were only in `localStorage`, on the assumption that the SDK
reports them again, but it repeats only the newest. Each change of the finished files is now committed too, at most five times a second. The test of a batch in
`web/test/browser/call-page-files.test.ts` waits for that record.
