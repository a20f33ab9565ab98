# A receiver deadlocked at its descriptor limit

**Found by** an independent model tester.

**Symptom.** After a registry outage during a large batch, a thousand files stayed `finalizing` with "too many open files", and then failed.

**Cause.** Each unfinished file held a descriptor, and publishing one needs more before it releases its own.

**Fix.** A partial file is open only during an operation, or while it has unsynced chunks. The number of descriptors now follows the
eight concurrent operations, not the number of files.

**Cost.** One open and close for each batch of chunks.

**Test.** `TestWaitingFilesHoldNoDescriptors`.
