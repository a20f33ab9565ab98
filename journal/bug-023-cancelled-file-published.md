# A returning receiver published a cancelled file

**Found by** an independent model tester.

**Symptom.** The receiver crashed during the verification, and the sender cancelled the file and left. The receiver returned after the
registry had deleted the session, and published the file.

**Cause.** Without a record, every stored transfer counted as unconfirmed, and any whole file was published. A receiver that had kept
running through the outage did the same.

**Fix.** The state stores each transfer's newest known state. Without a record, only a transfer that was seen as `finalizing` is published,
because no cancellation can follow that.

The first attempt applied this to every missing session, and broke `TestVerifiedFileIsPublishedWhenRegistryIsLost`: a verified file must
outlast the loss of the whole registry. A node now says if its shard's clock is below the retention, because it then cannot have deleted the
session. Only in that case are whole files published as before, so a cancellation that only the lost registry held has no effect.

**Cost.** A whole file fails as unconfirmed if its receiver never heard of `finalizing` and stayed away beyond the retention. That receiver
cannot tell it from a cancelled one. A transfer that an earlier release stored has no state, and is published as before.

**Test.** `TestReceiverOfDeletedSessionPublishesOnlyAFinalizingFile`.
