# A repeated send duplicated files of one name

**Found by** an independent model tester.

**Symptom.** A batch of files named `report.pdf` was sent again with one more at its start. A third of them arrived twice.

**Cause.** The idempotency key held the file's index among those of its name, which had moved.

**Fix.** The index counts only files with the same name and content. Designing the test showed a related fault: a restarted
receiver could get a failed transfer without the one that replaced it. The leader now always sends both.

The new keys duplicated a batch that was repeated across an upgrade, as an independent model tester showed. `send` now keeps the earlier
numbering for a name whose recent transfers have it (`TestSendKeepsTheKeysThatAnEarlierReleaseGaveFilesOfOneName`).

**Cost.** Files of one name are read once more. A batch of an earlier release is still duplicated if none of its files is among the newest
8 KiB of records.

**Test.** `TestEachFileArrivesOnceThroughInterruptionsAndReruns` kills both commands, and reorders and changes the files
between runs. `TestReportedFailureIsAccompaniedByItsSuccessors`.
