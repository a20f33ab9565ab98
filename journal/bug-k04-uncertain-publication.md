# A store was certain of a publication that it could not know

**Found by** an independent model tester.

**Symptom.** A receiver published a file, and returned with an older copy of its store: the transfer was a confirmed failure. And, by
reading: if the partial file was deleted after an interrupted `Publish`, the file counted as published.

**Cause.** Missing chunks of a `finalizing` file were taken as proof that it was absent. The name record, written before the last
verification and the rename, was taken as proof that it was present.

**Fix.** Such a failure is now unconfirmed, as is a disk timeout while `finalizing`; registry format 4 records that. The store writes a
pending record first, and renames it to the name record only after it has moved the file. With a pending record alone, it compares the
digest of the file at the recorded path.

**Cost.** One more rename and directory sync for each file. If a crash falls between the two renames and the user then moves the file, the
transfer fails as unconfirmed. The store cannot tell that from a deleted partial file.

**Tests.** `TestFinalizingFileThatAnOlderStoreLacksFailsAsUnconfirmed`, `TestReceiverCanFailAVerifiedTransferAsUnconfirmed`,
`TestPartialFileDeletedAfterAnInterruptedPublishIsNotPublished`.
