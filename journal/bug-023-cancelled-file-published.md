# A returning receiver published a cancelled file

**Found by** an independent model tester.

**Symptom.** The receiver crashed during the verification, and the sender cancelled the file and left. The receiver returned after the
registry had deleted the session, and published the file.

**Cause.** Without a record, every stored transfer counted as unconfirmed, and any whole file was published. A receiver that had kept
running through the outage did the same.

**Fix.** The state stores each transfer's newest known state, and whether its file was verified. A file that was never verified cannot have been
`finalizing`, and is not published. For a verified one the deleted session's tombstone decides: if no transfer was unconfirmed, it has failed or
been cancelled.

**Failed attempts.** The first published only files that had been seen as `finalizing`, which lost a verified file with the whole registry. The
second made an exception for a registry younger than its retention. An independent model tester showed that it still deleted saved files: when
the reply with `finalizing` was lost, with nodes of the earlier release, and after a late return to a replaced registry.

**Cost.** One more write of the state for each file. A verified file whose cancellation the receiver missed is still published if another transfer
of the session was unconfirmed, or if there is no tombstone. So is any whole file in a state of an earlier release.

**Tests.** `TestReceiverOfDeletedSessionPublishesOnlyAFinalizingFile`, `TestVerifiedFileOfAMissingSessionIsPublishedUnlessItsOutcomeIsFinal`, and in the simulation
`TestMissedCancellationHoldsAfterSessionDeletion`.

**Still open.** `TestMissedCancellationHoldsAfterSessionDeletionWithAnUnconfirmedTransfer` is expected to fail. A fix needs the IDs of the unconfirmed
transfers in the tombstone, which has one flag; that was not attempted. Without a tombstone, the receiver cannot tell a missed cancellation from a
lost reply with `finalizing`.
