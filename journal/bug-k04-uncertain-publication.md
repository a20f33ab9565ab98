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

**Failed attempt.** The store held a second hard link during the rename, and took a link count of 2 without a partial file as proof of the publication.
An independent model tester killed the receiver before the rename and moved the partial file to the trash. Every party then reported `completed`, without
a file. That is worse than an unconfirmed failure, so the change was undone. Creating the link later would only have shortened the window.

**Why no portable fix exists.** Take two runs. In one, the receiver crashes just after the rename, and the published file is moved or deleted. In the other, it crashes just
before, and the same happens to the partial file. Both disks have the same names, links and contents, and no portable call renames a file and records that in one
step. `completed` hides a loss in the second run. Publishing again from a kept link or copy delivers the file twice in the first. Only the unconfirmed failure is true of both.
`TestPartialFileMovedAfterAnInterruptedPublishIsNotPublished` is the second run.

**Fix on Linux.** `renameat2` with `RENAME_NOREPLACE | RENAME_WHITEOUT` moves the file and leaves a character device under its old name, in one journal
transaction. No user's move or deletion does that, so it tells the two runs apart. It needs no privilege from Linux 5.8, and ext4, XFS, Btrfs and tmpfs have it.
The store deletes the whiteout once the name record is durable, because backup tools reject device files. It falls back to the plain rename only after an error that
changes nothing: after an `EIO` that hid a success, a second rename could publish the whiteout. `RENAME_EXCHANGE` was rejected, because it needs a placeholder under the final
name, which the user would see as an empty file. `TestFileThatIsMovedAfterAnInterruptedPublishStaysPublished` is the first run.

**Tests.** `TestFinalizingFileThatAnOlderStoreLacksFailsAsUnconfirmed`, `TestReceiverCanFailAVerifiedTransferAsUnconfirmed`,
`TestPartialFileDeletedAfterAnInterruptedPublishIsNotPublished`.
