# After 4,096 files, a repeated send hung or duplicated its batch

**Found by** an independent model tester.

**Symptom.** A file that was delivered over 4,096 files earlier stayed `active` for ever, or was stored again by a restarted
receiver.

**Cause.** The registry had pruned the record, and accepted its ID as new. A running receiver ignored every ID that it had
finished.

**Fix.** The sender's state lists all its completed transfers, and answers a repeated offer once the registry has identified
the session. `send` looks there for each of a file's keys, since its first attempt may have failed. A receiver takes an
unfinished record that is newer than the outcome as a new transfer.

The first version answered only completions, and an independent model tester saw a pruned cancelled file delivered. Cancellations
are now answered too (`TestCancelledOfferIsNotRepeatedAfterTheRegistryHasPrunedIt`).

**Cost.** Each write of the state grows by 8 bytes for each file of the session. After a first delivery, `send` reads each
file once more.

**Test.** `TestCompletedOfferIsNotRepeatedAfterTheRegistryHasPrunedIt`, `TestReceiverAcceptsANewOfferUnderAPrunedID`.

**Another store.** A sender with another store, or of an earlier release, still delivered a pruned file again. Format 4 keeps the ID of each pruned
completion and cancellation, and answers a repeated offer with that outcome, without a second webhook. The ID suffices, because it is either random or a
hash that includes the file's digest. A list at the receiver was rejected: it fails when
the receiver changes its store too, and the registry would record a second transfer. The IDs cost 8 bytes each until the session is deleted, and count toward
the shard's quota for offers. `TestOfferFromAnotherStoreDoesNotDuplicateAPrunedFile` and `TestRepeatedOfferKeepsAPrunedCompletionOrCancellation` show it.

An independent model tester found that the first version kept no store with a pruned completion, so `receive` in another directory printed "received"
for it, as in bug 51. The IDs are now kept for each receiving store.
