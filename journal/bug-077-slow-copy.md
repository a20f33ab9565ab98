# A log copy that took over 16 s never completed

**Found by** an independent model tester.

**Symptom.** An empty node behind 20 Mbit/s received 310 MiB for a shard of 44 MiB, and was still not ready.

**Cause.** The restart protocol began a new round after at most 16 s, and discarded the complete copy of any earlier round.

**Fix.** The replica keeps each round's floor, and installs any copy that reaches the floor of its own round. The protocol's safety never
depended on how soon a copy follows its fence.

**Cost.** The repeated requests can still send a shard more than once.

**Test.** `TestLogCopyThatOutlastsEveryTimeoutIsInstalled`. The simulated network had delivered copies as fast as heartbeats, and now has
`BulkDelay`.
