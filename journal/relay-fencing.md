# Relay: which credentials it honours, and where paths go

## Our own server, or pion/turn

The earlier measurements of pion/turn found two faults. An allocation's reader deletes by 5-tuple when it exits, which
removed the successor in 300 of 300 back-to-back Refresh(0) and Allocate pairs on one core; and a Refresh without an
allocation gets no answer. It also has no call that closes an allocation, and data bypasses its authentication hook.
With our own forwarding under it, it was as fast as a server of our own (0.96-1.00x), but needed 21 KiB an allocation
instead of 4.5. So the server is ours, on pion/stun, and deletes synchronously under one mutex.

## Stale credentials

| Option | Why not |
|---|---|
| Time-limited HMAC credentials, as in the TURN REST API | No revocation. A restarted relay accepts every epoch until expiry |
| Ask the registry at each Allocate | A round trip on the recovery path, no teardown, and no allocation in a registry outage |
| Push per session, fenced by (epoch, version), with tombstones | The first plan. A restarted relay has no tombstones, and the real leader has nothing to say about a session that has left this relay, so a deposed leader's push stands. Renewal costs a message per session |
| **Push per shard, fenced by Raft term, snapshot first** | Chosen |

The term alone is not enough either: after a restart, the deposed leader may connect first. So on each new connection
a leader runs ReadIndex before its snapshot. ReadIndex alone is not enough, because a leader can pause between it and
the send. With both, the relay needs no tombstones, a release lost in a partition is repaired by the next snapshot, and
renewal is 24 shard numbers a relay instead of 1,333 sessions. An epoch change that keeps the relay paths sends
nothing, which covers the `wait` attempts of a flap.

One bug, found while writing the lease test: a renewal that came after the lease had ended was accepted, although idle
paths had been removed by then, and nothing would have pushed them again. The relay now demands a snapshot.

## A client that restarts on the same port

RFC 8656 answers 437 until the old allocation expires, up to ten minutes. Replacing the allocation on any new
transaction would let a delayed duplicate of the old Allocate, or of the old Refresh(0), remove the successor. Nonces
are therefore stamped with a unique issue time. A restarted client must fetch a new nonce, so only a newer nonce
replaces an allocation, and requests with an older one get 438. A client that reuses its nonce is covered by a list of
the path's last eight finished transactions.

## An Allocate that overtakes its reservation

Clients treat a second 401 as final. Waiting for the relay's acknowledgement before the grant would add a round trip to
every fallback, and a timeout for a dead relay. Dropping the request costs a retransmission timeout on UDP and hangs on
TCP. So the relay holds it for up to 2 s, once its nonce has proved the source address. The price is that a stale
credential gets its 401 2 s late.

## Migration

`TestPionAgentFollowsMigratingPeer` runs an unmodified pion agent that is given no remote candidate. It connects to
a peer, and follows it to a second address, through the relay's check alone. The moving side is scripted, and nominates with each check.
This entry has no result for Chromium.

## Placement

Measured egress cannot decide admission: file transfers fill any relay, and would lock video out. A relay is full when
its active paths at the minimum rate reach the limit; measured headroom only ranks relays and sets rates. Twelve nodes
place from the same 500 ms old reports, so each takes the better of two random relays and counts its own placements of
the last second. In the test, 8,004 placements with no report at all land within 6% of even on 30 relays.

A fixed failure threshold would mark every relay lossy in a regional flap. The test is relative to the median relay
instead. Each node sees only a twelfth of a relay's sessions, so the relay passes failure counts on to the other nodes.

## Check against the RFC texts

The server was first written without the texts. A later pass over their server rules confirmed the section numbers and
the four RFC 5769 vectors, and found nine differences that no interoperability test had shown:

- The relay held passwords; it now receives only keys.
- Teredo and 6to4 addresses were refused as peers, but not as clients.
- Linux set the DF bit on every IPv4 packet, so a narrower link dropped packets until path MTU discovery had worked.
- A client's ChannelData was dropped once the permission had expired, although the channel was still bound.
- Unknown methods got a response, known but unexpected attributes got 420, and responses had no SOFTWARE.
- Indications' transaction IDs did not come from `crypto/rand`, and ports below 1024 could be configured.

The differences that remain are in [docs/relay.md](../docs/relay.md).

## Other clients

- pion's stream reader waits for 9 bytes, so it stalls on a ChannelData message with up to 4 payload bytes. This first
  looked like an IPv6 fault of ours.
- `turnutils_uclient` passes in six modes: channels, indications, padding, client to client, TCP and TLS.
