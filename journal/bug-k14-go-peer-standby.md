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

## Firefox closes a working standby (open)

An independent model tester found that Firefox fails its relay paths about 28 s after UDP is blocked, although their TLS standby works. Three of three relayed
calls froze for 3.7 to 5.0 s. By reading, `checkFailure` in `web/src/paths/connection.ts` takes the failed DTLS transport for a failed handshake, before it asks
`isPathLost`. No fix was tried. A test that also blocked signaling and counted audio did not show the bug in four runs.
