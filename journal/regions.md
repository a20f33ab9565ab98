# Serving each call from its region

## Problem

A cluster in three regions chose relays, gateways and leaders at random. With round trips of 90, 170 and 210 ms between
the regions, a relayed call in one region often crossed to another and back. The p99 excess freeze of the flap was 0.95 s, the p90 frame delay
of relayed cellular calls 438 ms, and the p99 join 3.8 s.

## Decisions

| Question | Choice | Rejected, and why |
|---|---|---|
| Where is a peer? | It times pings to a signaling node of each region | An address database knows neither a satellite gateway nor a VPN. STUN does not pass where UDP is blocked |
| Which relay? | The shortest route between the two peers; of equal ones, the expert's region | The field peer's region: a ship would need a new relay whenever its gateway moves |
| Which standby? | The best other region | The same region: it fails together with the relay |
| Which leader? | `POST /v1/sessions` generates an ID in a shard that is led in the given region | A directory from session to shard adds a commit between regions to every join. An application's own IDs therefore stay hashed |
| A second standby for direct calls? | No | It needs about 1.6 times the allocations. Without it, a direct call that flaps while its region is down freezes for 3 to 4.5 s |

## Measurements

    galewright loadtest scenarios/three-regions.yaml --byte-scale 0.01 --cluster ...

2,000 sessions on five signaling nodes and six relays of 2 cores each, in three sites, at 200 admissions a second. The three
generators had 8 cores each. Each figure is one run.

| Variant | p99 excess freeze, s | Relayed p90 delay, ms | Join p50, s | Join p99, s |
|---|---|---|---|---|
| One region | 0.162 | 222 | 0.56 | 1.44 |
| Three regions, peers of the previous release | 0.711 | 292 | 1.55 | 2.69 |
| Near relays and gateways, descriptions through the leader | 0.309 | Not recorded | 1.16 | 2.01 |
| Descriptions copied from gateway to gateway (chosen) | 0.177, 0.149, 0.183 | 226, 232, 238 | 1.03-1.09 | 1.56, 1.44, 1.50 |
| The same with URLs that name no region | 0.173 | 226 | 1.46 | 3.16 |
| The same, and the socket moves only after the join (chosen) | 0.269 | 220 | 1.50 | 2.19 |

The last row also has a newer rate controller. With plain URLs the p99 join stays above 2 s, because the first socket goes to
a random region. The first baseline on one machine was invalid: the generator lagged at a load average of 44.

## Wrong guesses

- A socket that moves to the near gateway as early as possible was expected to shorten the join. It interrupted the join's requests
  instead, and caused 0.022 restarts a session against 0.008.
- A relay of a crowded region kept 59 of 80 relayed calls, and the congestion threshold was suspected. A trace of the placements showed that
  calls spilled correctly after the 20th. They then got their standby on the congested relay, and moved to it because its route was shorter.
  A standby beside another relay path now avoids congested relays. In one run each of `regions-uneven.yaml` at a third of its size, the relay's
  allocations fell from 81 to 41. The p90 frame delay of relayed calls, 494 ms, still misses the scenario's 400 ms.
- The long save gap of a ship (p99 9.4 s) was blamed on the move of its gateway. It is about the same without a move: the socket is silent
  after the address changes, and its replacement takes several satellite round trips.

[region-elections.md](region-elections.md) has the registry's side.
