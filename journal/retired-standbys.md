# A retired standby that still works

## Problem

Two scenarios missed their p99 excess freeze of 1 s. In `server-loss.yaml` at 40,000 sessions, a new address without a registry majority
took 17.8 s. In `region-isolation.yaml`, the flap took 2.6 to 5.4 s. Only the summary of the large run was kept.

## What the large run cannot have been

A new address needs no signaling while the standby works. With seed 201, nodes 3, 6 and 7 survive, and no shard has three replicas on them.
A session that needed signaling during the outage would therefore have frozen until the restart, for over 30 s. These runs of 35cf717 did not reproduce it:

| Guess | Run | p99 excess freeze of the moved sessions, s |
|---|---|---|
| TLS | 600 sessions, 480 moved, 12 nodes. Invalid, with a p99 lag of 55 ms | 0.30 |
| One peer stays without signaling after the restart | 90 sessions in virtual time, for up to 21 s more | 0.07 |
| The survivors lack CPU and refuse sockets | 3,000 sessions, 750 moved, TLS, an earlier relay failure, limits scaled by 0.075, three survivors on one core. A few shards kept a majority. Three runs | 0.20-0.23 |

## Cause

A leader retires a relay's paths after 1 s without its report, although the relay may still forward. An expert without evidence dropped
a retired spare at once, because the registry allowed only one spare of a kind. That closed working paths in two situations:

1. **Each new epoch begins without evidence.** After a registry outage the moved sessions still use their standby, which is spare, and their overdue wait begins
   an epoch. If the new leader has lost a few reports, the expert drops the path that carries the video. The replacement needs an admission and both peers on signaling.
2. **During a link outage the standby is silent anyway.** It was dropped before the field peer returned, which then needed a socket, a description and a check.

The first fits the large run, whose survivors were saturated and behind a user-space tunnel, but **that remains an inference**: small runs show the mechanism, with freezes of up to 3.8 s.

## Options

| Option | Result |
|---|---|
| Keep a retired spare that has answered within 1 s | Built. It covers the first situation only, and remains for a registry of the previous release |
| Drop it only once the field peer is on signaling | Rejected on paper. If the relay is dead, the replacement starts later by about 1 s between regions |
| The transport reports whether the relay answers | Rejected on paper. It needs a new event in every transport, and a browser cannot observe it |
| Add the replacement beside it (format 3). A completion keeps the relay path of its evidence | Chosen. The old path goes when another carries the session, or when it is silent 15 s after its retirement, so that it holds no drain |

## Result

Old and new ran at the same time on a shared machine, with seeds 201; 202; 203. All runs were valid. The new build has both built options and the dial change below.

| Run | Measure | Before, s | After, s |
|---|---|---|---|
| 200 sessions, 120 moved, TLS; 3 of 4 nodes down for 35 s; 30% loss between nodes and relays and 20% to peers, until 12 s after the restart | p99 excess freeze | 2.06; 0.21; 2.09 | 0.37; 0.24; 0.22 |
| | Largest after the restart | 2.08; 0; 3.78 | 0; 0; 0 |
| `region-isolation.yaml` at scale 0.12, with 60% in the flap and more relay capacity and admissions | p99 excess freeze | 4.64; 2.32; 5.27 | 0.19; 0.15; 0.20 |
| `region-loss.yaml`, changed in the same way | The same | 2.87; 1.46; 3.17 | 2.77; 1.71; 3.38 |

Two more pairs with 45% and 35% loss were invalid for lag, and showed 0.8 and 1.0 s before and 1.1 s after.

In `region-loss.yaml` the relay is really dead. The worst sessions are on a satellite link and have also lost their direct route. They need about six
round trips for a socket, a description, a check and a frame, which only a standby in a second region for every session would avoid.

## The refusals

Without a registry, a node closes each socket after 6 s, so that peers leave a partitioned node. Every peer then dialed every 2 s. Three survivors accept
6,000 hellos a second, so they can hold at most 36,000 of the 80,000 sockets, and refuse the other peers after a full TLS handshake. A node cannot refuse earlier:
before TLS it can neither name a retry-after nor tell a resume from a join.

A peer that has been shed now dials every 8 s while its media flows and it has no request. In three alternating runs of the 3,000 sessions above:

| | Before | After |
|---|---|---|
| Refusals in all | 14,260-14,390 | 10,280-10,370 |
| A second, from 20 to 40 s into the outage | 374-392 | 210-249 |
| In the busiest 5 s | 470-500 | 402-447 |

Leaving the sockets open was rejected on paper. The survivors would reach their socket limit, and keep those sockets when they become the first leaders.
