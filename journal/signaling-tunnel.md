# Signaling from a browser whose default interface is silent

## Problem

A page cannot bind a WebSocket. With the default route's interface silent and a second one working, media flowed, but the
browser renewed no lease, saved no received chunk and got no configuration of a new path. `docs/protocol.md` describes the result.

## Options

Only the last was built; the others were rejected on paper.

| Option | Objection |
|---|---|
| A peer connection to a relay or a signaling node | Servers would need ICE, DTLS and SCTP, and one idle association for each browser, negotiated before the fault |
| The other peer commits on the browser's behalf | It could claim saved chunks, or undo a mute |
| TLS to the node through the other peer | A browser as carrier has no TCP, and `crypto/tls` would probably not fit the WebAssembly limit |
| A key derived from the token's signature | Stateless, but it shows the claims to the carrier. A token that has expired cannot be renewed on the silent interface |
| The carrier opens a second WebSocket | Three more round trips, and state in each driver |
| A key for each instance, with frames on the carrier's own socket | Chosen. The carrier holds no state, and a tunnel opens in one round trip |

Messages are authenticated but not encrypted, because both peers get the same updates anyway. The module grew by 25 kB gzipped.

The frames have their own reliable stream. As application messages, they would have waited behind a page that does not read.

Go peers carry tunnels but open none, since they can bind a socket. A tunnel would also help one whose TCP is blocked, at
the cost of one more hello for each session in a regional flap; that was not measured.

## A retired token key

A browser's tunnel key stops working when its token key is retired, until the next hello on a WebSocket. Sending open sockets a new one was rejected: the socket
of a stolen key would get a credential that outlasts the restart with which an operator revokes it.
