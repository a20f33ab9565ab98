# A changed file of a full batch failed at the limit

**Found by** an independent model tester.

**Symptom.** The rerun of 2,048 interrupted files failed the one that had changed, with "too many unfinished transfers".

**Cause.** Its old version still counted toward the sender's limit.

**Fix.** `send` waits for another transfer to end, and offers the file again.

**Cost.** That file and those after it are offered only once another transfer has ended.

**Test.** `TestSendWaitsWhileEarlierTransfersFillTheLimit`.
