# A store was certain of a publication that it could not know

**Found by** an independent model tester.

**Symptom.** A receiver published a file, and returned with an older copy of its store: the transfer was a confirmed failure. And, by
reading: if the partial file was deleted after an interrupted `Publish`, the file counted as published.

**Cause.** Missing chunks of a `finalizing` file were taken as proof that it was absent. The name record, written before the last
verification and the rename, was taken as proof that it was present.

**Fix.** Such a failure is now unconfirmed, as is a disk timeout while `finalizing`; registry format 4 records that. The store writes a
pending record first, and renames it to the name record only after it has moved the file. With a pending record alone, it compares the
digest of the file at the recorded path.

**A moved file.** If a crash fell between the two renames and the user then moved the file, the transfer failed as unconfirmed. The store now holds a
second hard link during the rename. With the partial file missing, a link count of 2 shows that the file has a name somewhere else. Two options were rejected.
Publishing by a link instead of a rename would give programs that watch the directory no event of a move. Trusting the absence of a staging name would
report a deleted file as completed.

**What no fix can cover.** If the file was deleted instead, or moved to another file system, the disk has the same names and contents as after a crash just
before the rename and a deletion of the partial file. No portable call renames a file and records that in one step. `completed` would hide a loss in one
run, and a second publication would deliver the file twice in the other, so the unconfirmed failure is the only true answer. Without hard links, the same
holds for any move. `TestFileThatIsDeletedAfterAnInterruptedPublishStaysPublished` is expected to fail.

**Cost.** One more rename, link, unlink and directory sync for each file.

**Tests.** `TestFinalizingFileThatAnOlderStoreLacksFailsAsUnconfirmed`, `TestReceiverCanFailAVerifiedTransferAsUnconfirmed`,
`TestPartialFileDeletedAfterAnInterruptedPublishIsNotPublished`, `TestFileThatIsMovedAfterAnInterruptedPublishStaysPublished`,
`TestDeletedPartialFileWithAHardLinkedBackupIsNotPublished`.
