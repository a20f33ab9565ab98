# AcknowledgedBytes exceeded the file's size

**Found by** an independent model tester.

**Symptom.** After three crashes of the receiver, 4.5 million bytes were acknowledged for a file of 4 million.

**Cause.** A segment that was acknowledged, lost in a crash and sent again was counted twice. The receiver did the same with a
chunk that it had discarded.

**Fix.** Each transfer remembers the segments that it has counted. A repeated segment still counts as progress for the stall timer.

**Cost.** 8 bytes of memory for each chunk of a started transfer.

**Test.** `TestSegmentsThatACrashedReceiverLostAreCountedOnce`.
