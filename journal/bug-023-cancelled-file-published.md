# A returning receiver published a cancelled file

**Found by** an independent model tester.

**Symptom.** The receiver crashed during the verification, and the sender cancelled the file and left. The receiver returned after the
registry had deleted the session, and published the file.

**Cause.** Without a record, every stored transfer counted as unconfirmed, and any whole file was published. A receiver that had kept
running through the outage did the same.

**Fix.** The state stores each transfer's newest known state, and whether its file was verified. A file that was never verified cannot have been
`finalizing`, and is not published. For a verified one the deleted session's tombstone decides: unless it lists the transfer as unconfirmed, that has
failed or been cancelled.

After a restore, a sender whose session ends as `registry_rolled_back` repeats its cancellations. The registry applies them to its records, and passes on
those of transfers that the backup lacks. A cancellation after a restore is unconfirmed, since a lost commit may have finalized the file. A receiver now takes it as
final unless it has seen that commit.

**Failed attempts.** The first published only files that had been seen as `finalizing`, which lost a verified file with the whole registry. The
second made an exception for a registry younger than its retention. An independent model tester showed that it still deleted saved files: when
the reply with `finalizing` was lost, with nodes of the earlier release, and after a late return to a replaced registry. The third gave the
tombstone one flag for all transfers, so one unconfirmed transfer published every verified file.

**Cost.** One more write of the state for each file. A shard keeps up to 65,536 IDs with its tombstones, at most 1.5 MiB. A sender that has cancelled
a file needs one more round trip at the end of a rolled-back session.

**Tests.** `TestReceiverOfDeletedSessionPublishesOnlyAFinalizingFile`, `TestVerifiedFileOfAMissingSessionIsPublishedUnlessItsOutcomeIsFinal`, and in the simulation
`TestMissedCancellationHoldsAfterSessionDeletion`, its variant `WithAnUnconfirmedTransfer`, and `TestMissedCancellationHoldsAfterARestore`.

**What no fix can cover.** The registry has lost the cancellation or its tombstone, and the sender has not reconnected. Take a second run, in which the lost commit
made the file `finalizing` instead, its reply did not arrive, and the sender, having seen 100% saved, never returns. The receiver's disk and the registry are
the same in both runs. Publishing overrides the cancellation in the first. Deleting loses saved data in the second, and waiting for the sender never ends
that transfer. The receiver publishes, because a user can undo only that. `TestMissedCancellationHoldsAfterARestoreWhileTheSenderIsOffline` is expected to fail.
A state of an earlier release does not say what was verified, so any whole file in it is published too.

**Later.** The receiver now [withholds such a file](restore-without-guesses.md#files), so the last paragraph no longer holds.
