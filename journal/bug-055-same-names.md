# A repeated send duplicated files of one name

**Found by** an independent model tester.

**Symptom.** A batch of files named `report.pdf` was sent again with one more at its start. A third of them arrived twice.

**Cause.** The idempotency key held the file's index among those of its name, which had moved.

**Fix.** The index counts only files with the same name and content. Designing the test showed a related fault: a restarted
receiver could get a failed transfer without the one that replaced it. The leader now always sends both.

**Cost.** Files of one name are read once more. Their keys differ from those of earlier releases, so repeating such a batch
across the upgrade can duplicate files.

**Test.** `TestEachFileArrivesOnceThroughInterruptionsAndReruns` kills both commands, and reorders and changes the files
between runs. `TestReportedFailureIsAccompaniedByItsSuccessors`.
