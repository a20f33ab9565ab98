# A new call waited for a full node although another had space

**Found by** an independent model tester, by reading.

**How it showed.** A new call that dialed a full node first waited 10 to 20 s before it tried any other.

**Cause.** A retry-after applied to all nodes, and a peer could not tell a full node from a full cluster.

**Fix.** The refusal has `may_try_other_nodes` while the leaders' announced demand is below the cluster's limit, the node is not overloaded, and it
refuses fewer than 50 new sessions a second. The peer then dials each other node once, or a load balancer three times in all, before it waits.

**Rejected.** A retry-after for each URL alone would multiply the handshakes of a full cluster by its node count.

**Cost.** One wire field, which earlier peers ignore. Refusals stay within the 50 a second for which a node already spaces the retries.

**Tests.** `internal/peer/engine/channel/full_node_test.go`, and `TestFullNodeRedirectsOnlyWhileTheClusterHasCapacity` in `internal/server/signaling/gateway`.
Seven of eight mutations of the two conditions failed these. `TestOverloadedNodeRedirectsNoSession` covers the eighth.

## A wait of over 2 minutes after calls had ended

An independent model tester saw that with a limit of a few sockets a node. Two rules can keep a call waiting although sockets have closed, and neither drops it silently.

- A socket that closes without the end of its session stays reserved for a minute, or until the session is `absent` if its peer was cut off.
- All nodes admit by a demand that is up to a second old, so each takes only its share of the free sockets. With fewer free sockets than nodes, that share is none.
  `TestFirstPeerNeedsOneFreeSocketForEachNode` shows the boundary, which the manual now states.

The second rule leaves at most 11 of the 205,704 sockets of 12 nodes unused. It stays: if every node admitted a first peer for the last two sockets, their second peers would be refused.
The tester's own run was not repeated, so which rule applied there is not known.
