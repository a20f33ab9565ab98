# A new call waited for a full node although another had space

**Found by** an independent model tester, by reading.

**How it showed.** A new call that dialed a full node first waited 10 to 20 s before it tried any other.

**Cause.** A retry-after applied to all nodes, and a peer could not tell a full node from a full cluster.

**Fix.** The refusal has `may_try_other_nodes` while the leaders' announced demand is below the cluster's limit, the node is not overloaded, and it
refuses fewer than 50 new sessions a second. The peer then dials each other node once, or a load balancer three times in all, before it waits.

**Rejected.** A retry-after for each URL alone would multiply the handshakes of a full cluster by its node count.

**Cost.** One wire field, which earlier peers ignore. Refusals stay within the 50 a second for which a node already spaces the retries.

**Tests.** `internal/peer/engine/channel/full_node_test.go`, and `TestFullNodeRedirectsOnlyWhileTheClusterHasCapacity` in `internal/server/signaling/gateway`.
