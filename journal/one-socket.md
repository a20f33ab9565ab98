# One socket for each session

## Problem

Every flapped field peer needs a TLS handshake, and a failed node's sockets need two for each session. If the field peer signaled through
[the tunnel](signaling-tunnel.md) in the expert's socket, a flap would need none, and both reports would share one message.

## Comparison

`bench/signaling -tunnel` is the best case of that design: the peers always reach each other, and the tunnel costs their links nothing. The nodes are the same.
`bench/signaling/leases.sh` ran both at the same time, with 6,000 sessions on five nodes that share one CPU. These are single runs on a busy machine.

| | Two sockets | One socket |
|---|---|---|
| Cores of all nodes, steady | 0.54 | 0.44-0.47 |
| Leases on 0.27 core: lowest; after 12 s | 99.9%; 100% | 79%; 99% |
| Leases 6 s after a node is killed in a flap | 96% | Invalid: a fifth of the sessions had not joined before the kill |

Before [nodes shed load in order](no-storm.md), a prototype of the same driver was far ahead: with 35,000 sessions it kept 94-96% of the leases after
the kill, against under 1%, and used 47 µs a session-second against 54. That size was not repeated.

## Decision

Two sockets stay the default, and the SDK's side of one socket was not built. With shedding, two sockets meet the goals for leases, so the gain is about 15% of
the CPU, which is under 1% of a deployment's cost. The price is a dependence that the design otherwise removes:

- The ladder escalates because the other peer answers through signaling while every route is silent. A tunnel is silent then too, so the field peer would first
  have to notice that, and dial: three round trips and a handshake, in the moment in which the nodes are busiest.
- An expert's restart or outage would also end the field peer's lease, and the registry could no longer tell whose link had failed.
- A join needs a second hello, for the tunnel, and the gateway counts the tunnel and the closed socket against its limit.

It is worth building where a node's packet rate is the limit. Go peers would need tunnel keys, and the capacity count a fix.
