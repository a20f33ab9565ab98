# Blocked UDP healed slowly between a browser and a Go peer

**Found by** an independent model tester.

**How it showed.** The picture stopped for 7.8 to 9.6 s when the browser's UDP was blocked during a call.

**Cause.** A peer connection sends on one candidate pair, and a path to a Go peer had one connection. No stream route stood by, so the ladder
passed its wait and its path restart before the relay fallback.

**Fix.** A relay path in Go opens a second ICE agent and DTLS session for the browser's stream connection, in either role. Its routes cost as much as streams.
In the first run of each role, a second of audio took 2.0 s after the block.

**Cost.** Up to two more allocations and one more DTLS handshake for each relay path between a browser and a Go peer.
A Go peer of an earlier release ignores the second description, and heals as slowly as before.

**Left.** A standby that fails after it has worked is not reopened by a Go expert, so the ladder heals a later block.

**Tests.** `web/test/browser/go-peer-standby.test.ts` blocks UDP and signaling together. `TestRelayPathToABrowserHasAStandbyConnection` also covers the replacement.

## Firefox closed a working standby

**Found by** an independent model tester. About 28 s after UDP was blocked, Firefox failed its relay paths although their TLS standby worked. Three of three relayed
calls froze for 3.7 to 5.0 s.

**Cause.** Firefox fails a connection's DTLS transport when its ICE consent expires. `checkFailure` in `web/src/paths/connection.ts` took that for a failed handshake,
and failed the whole path. A path between two browsers had the same fault, and so did the loss of the standby beside a working UDP connection.

**Fix.** No connection fails its path before the primary one has failed and no other has a link. Exempting only connections that had once connected was rejected:
a firewall that passes STUN but not DTLS would still have closed the standby.

**Cost.** Firefox cannot repair a failed connection to a Go peer, so that path stays on TLS even after UDP returns. A spare connection whose handshake fails no longer gets a new path.

**Test.** `web/test/unit/path.test.ts` models those states, because a real Firefox needs 30 s to reach them.

## Firefox after a Go peer's NAT change

An independent model tester suspected a slow recovery. Behind symmetric NATs, the picture of a Firefox expert stopped for 3.5 to 3.9 s in three changes, and Chromium's for
0.5 to 0.6 s. Firefox keeps sending to the old address on every connection, so the call returns only with the ladder's new path. The status was `recovering` after
0.6 to 1.1 s, and no deadline was missed.

That path needs the registry. With two of three nodes killed before the change, a Firefox expert was still stalled after 10 s, whereas Chromium's status stayed `healthy`.

**Fix.** Firefox accepts a new pair only after an ICE restart, so the pair must not change. A Go field peer now uses only its own allocation on the standby connection, and that
allocation moves with it. It costs one allocation for each relay path to a browser. Two options were rejected on paper. A restart at the first silence needs signaling, and Firefox
[loses its old pair](browser-data-plane.md) after one in a blackout. A relay that hides the new address from the expert would have to tell the field peer's uplinks apart.

**Test.** The one on Firefox in `web/test/browser/go-peer-standby.test.ts` stops the registry before the change, in four calls. It failed before the fix.
