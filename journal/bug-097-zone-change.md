# Changed zones never applied

**Found by** an independent model tester.

**Symptom.** Zones were added to nine running nodes by a rolling restart. No node got one, and the loss of a zone stopped 6 of 24 shards.

**Cause.** The topology followed each member's announced address and region, but no announcement had its zone.

**Fix.** Nodes announce their configured zone, and the topology's leader applies it. The first zones wait until most members have one, as
regions do. A node that announces none keeps its stored zone, because `cluster add --zone` may have set it, or the node may run the previous
release.

**Cost.** Replicas may move more than once while zones are renamed.

**Test.** `TestChangedZonesApplyAfterARollingRestart`.
