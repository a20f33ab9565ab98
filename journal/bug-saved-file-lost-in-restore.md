# A receiver deleted a saved file that a restored backup lacked

**Found by** an independent model tester, by reading. The simulation reproduced it in two ways.

**Symptom.** The registry records a file as `finalizing`, and the receiver crashes before it hears that. A backup from before the offer is restored. The
returning receiver deletes its whole, verified file.

| Cause | Fix |
|---|---|
| The receiver proposed `finalizing` while the state with its mark of the verification was still being written. Without the mark, it concludes that the file never was `finalizing` | The proposal waits for that write. A tombstone that lists the transfer as unconfirmed also counts without the mark |
| When the restored session was deleted, its tombstone called every outcome final that it did not list, also those of transfers that the backup lacked | After a rollback, the tombstone lists the cancelled and failed transfers instead, and leaves all others open |

Publishing every whole file would need no mark, but would override a cancellation that [the receiver missed during its verification](bug-023-cancelled-file-published.md).

**Cost.** A file completes one write of the state later. A failed write does not hold it, because a full disk would then fail a file that it holds whole. With that
failure, the crash and the restore together still lose the file, and the sender reports an unconfirmed failure.

**Tests.** `TestSavedFileThatABackupLacksIsPublished` and `TestMissedCancellationHoldsAfterTheDeletionOfARestoredSession`.
