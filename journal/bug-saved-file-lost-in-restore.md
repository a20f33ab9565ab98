# A receiver deleted a saved file that a restored backup lacked

**Found by** an independent model tester, by reading. The simulation reproduced it in two ways.

**Symptom.** The registry records a file as `finalizing`, and the receiver crashes before it hears that. A backup from before the offer is restored. The
returning receiver deletes its whole, verified file.

| Cause | Fix |
|---|---|
| The receiver proposed `finalizing` while the state with its mark of the verification was still being written. Without the mark, it concludes that the file never was `finalizing` | The proposal waits for that write. A tombstone that lists the transfer as unconfirmed also counts without the mark |
| When the restored session was deleted, its tombstone called every outcome final that it did not list, also those of transfers that the backup lacked | After a rollback, the tombstone lists the cancelled and failed transfers instead, and leaves all others open |

Publishing every whole file would need no mark, but would override a cancellation that [the receiver missed during its verification](bug-023-cancelled-file-published.md).

**A failed write of the mark.** The first fix went on after such a write, so that a full disk could not fail a file that it holds whole. With that failure, the crash and the
restore still lost the file. The exception also gained little, because both stores write a record to publish a file. A failed write now holds the file like any other
failed disk operation, and its last chunks do not count as saved. In a browser the write must reach IndexedDB, since a killed browser can lose the copy in `localStorage`.

**Cost.** A file completes one write of the state later. While that write fails, both peers report `storage_backpressure`, and after 10 minutes the transfer
fails, even if the smaller record of the publication would have fitted.

**Tests.** `TestSavedFileThatABackupLacksIsPublished`, `TestMissedCancellationHoldsAfterTheDeletionOfARestoredSession`, `TestRestoreLosesNoSavedFileOfAReceiverWhoseStateWriteFails`
and `TestVerifiedFileWaitsForAFailingStateWrite` in the simulation, and `TestReceivedFileWaitsWhileTheStateCannotBeStored` for the Go SDK. The browser's
part has only `web/test/unit/state-writer.test.ts`: no test fails that one write in a real browser.
