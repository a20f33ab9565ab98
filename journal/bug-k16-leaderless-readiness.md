# One shard without a leader made every node not ready

**Found by** a review of the documents by a model.

**Symptom.** A load balancer that checks `/readyz` dropped the whole cluster, although all other shards worked.

**Cause.** Readiness required a leader for every shard, which is a property of the cluster and not of the node.

**Fix.** A node needs every leader only to become ready after its start, so readiness still paces rolling restarts. It then stays ready
while some shard has a leader and it reaches most members.

**Cost.** `/readyz` no longer shows the loss of one shard. The alert `GalewrightShardWithoutLeader` and `GET /v1/cluster` do.

**Test.** `TestNodeStaysReadyWhileOnlySomeShardsHaveNoLeader`.
