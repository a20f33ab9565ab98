# Signaling when the tunnel's other end restarts

## Problem

A browser whose default interface is silent signals through the other peer. When that peer restarted, the browser had
neither a WebSocket nor a route, and waited for good. The only thing that a page can send from another interface is WebRTC.

## Options

Only the last was built; the others were rejected on paper.

| Option | Objection |
|---|---|
| The new instance resumes the old peer connection | A browser cannot set its own ICE credentials, and the new instance may be another device |
| Messages in TURN user names and error texts | One gathering for each message, and only Chromium exposes the text |
| While tunnelled, negotiate a peer connection with the node | It dies in any outage over 15 s, and is missing if the restart comes first |
| Nodes accept WebRTC on a UDP port | A new port in every firewall and load balancer |
| The relay dials a node's WebSocket for the browser | The relay would need the nodes' public certificates and addresses |
| The relay accepts a data channel on its TURN port, and forwards over a control connection | Chosen. The port is already open, and the browser needs no state but a URL |

`signaling-tunnel.md` rejected a peer connection to a server because of one idle association for each browser. A lite ICE
agent with fixed credentials needs none: the association is made when it is needed.

The tunnel stays first. It opens in one round trip against about six.

A bridge first needed a valid token. [It now outlives the token](bug-k14-browser-paths.md).
