# A large shard could not be restored across regions

**Found by** two independent model testers, with shards of 24 and 60 MiB.

**Symptom.** `cluster restore` repeated one shard's request without end.

**Cause.** A request commits chunks of 512 KiB one at a time, for at most 25 s. The next request began at offset 0, and paid for each chunk again. A chunk was also sent and
committed again every 250 ms, which is less than its round trips between regions.

**Fix.** The leader answers each chunk with the size that it knows to be committed, and the caller continues from there. That size is soft state, so a change of leader costs
one repetition and the registry's format stays as it is. A chunk is repeated after 5 s.

**Cost.** A chunk that an election swallows waits 5 s. Each request still uploads the whole shard to its node.

**Test.** `TestRepeatedRestoreContinuesAfterItsCommittedChunks`.
