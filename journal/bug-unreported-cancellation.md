# A cancellation was lost between two runs of send

**Found by** an independent model tester.

**Symptom.** The expert cancelled a file while `send` was interrupted. The next run was killed, or sent another file. A third run delivered the
cancelled file, and none had reported the cancellation.

**Cause.** The store released the outcome at its callback, but `send` printed it later, and only for its own files.

**Fix.** The callback prints every new cancellation. One that the previous run had not released counts as new.

**Cost.** A run can print the cancellation of a file that it was not given, and two runs can print the same one if the first is killed.

**Test.** `TestSendOfAnotherFileReportsACancellation`.
