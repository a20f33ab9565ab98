# Uplinks, names and signaling on site networks

## Problem

Simulated peers had one clean interface, literal addresses and no proxy. In network namespaces, the released code sent
nothing through the second of two default routes, preferred a modem that was listed first, could not redial once the
resolver had failed with Wi-Fi, dialled relays past the proxy, and never connected at a 2 s round trip.

All figures come from `test/sites` on a busy 32-core AMD EPYC VM. Each row removes one mechanism with `go test -overlay`.

| Mechanism | Case | Without | With |
|---|---|---|---|
| Bind sockets to the device | Wi-Fi goes silent | No failover in 30 s, 2 of 2 runs | 0.3 s |
| Signaling follows the media's uplink | The same | Moves after 6.6 s, 3 of 3 runs, and does not return | 0.7-1.2 s; returns after 3.3-4.1 s |
| Look up every node's name after the welcome | The resolver and the configured node fail | Nothing saved in 30 s, 1 run | File done after 5.3 s |
| One dial at a time gets 30 s instead of 6 s | 64 kbit/s, 3 s | No start in 60 s, 1 run | 24-32 s |
| Signaling packets of 576 bytes instead of 1,200 | MTU 1,100; MTU 576 | No start in 18 s, 1 run each | 1.2-1.5 s |
| Close a socket whose address is gone | A 200 kB file after a new address | 6.2 s | 1.7-2.3 s |
| Ping when a connected path gets a new candidate | The same after a new NAT address | 5.2-5.3 s | 1.6-1.7 s |

## Decisions

**Signaling has no link judgement of its own.** The alternative was to probe each uplink from the channel, with
thresholds for loss, delay and cost. The data plane already ranks routes by exactly these, so the channel takes the best
route's uplink as its only input. The price is that it inherits the ranking's faults: while a link with 40% loss still
ranked first, because repair kept the video moving, signaling stayed on it. Ranking lossy routes last fixed both. A peer
without a path has no ranking, and only rotates through its uplinks when a pong is overdue.

**Bind always, not only with two uplinks.** A socket outlives the routing table that it was opened under. The one
exception is the first signaling dial, which uses the system's routes so that nodes behind a split VPN work. That socket
broke when Wi-Fi appeared and took the default route, and was replaced only after 5 s; it is now closed at the change.
The same run showed that the modem's routes kept the cost that they were opened with, so the call never moved.

**Bridges are listed, with their prefixes.** Filtering by name (`docker*`, `br-*`) misses the next tool's names, and
dropping every interface without a default route breaks clusters on a LAN, on a VPN or in local containers.

**Polling, not route notifications.** Three systems would need three notification mechanisms, and application-supplied
lists a fourth. One reading takes 0.4 ms and is shared by the process for 200 ms; a cached one takes 76 ns. A change is
seen within 0.7 s.

**Small signaling packets from the start.** Falling back at a redial would cost a pong timeout when it hurts most, and
would not help browsers, which the node's announced limit does. Relay streams keep 1,200 bytes in their first dial, since
TCP's rate under loss is proportional to the segment size.

**One long dial, not a doubling timeout.** Doubling from 6 s needs 6 + 12 + 13 s to open a socket that takes 13 s.
Giving every dial 30 s would put about 20 TLS handshakes on a 64 kbit/s link. Neither was built.

## What failed

**A limit of two concurrent TLS handshakes** (last in 821ab7b). The guess was that overlapping dials would congest a
slow link. Start at 64 kbit/s, three runs each:

| Round trip | With the limit | Without |
|---|---|---|
| 650 ms | 6.4-6.7 s | 6.7-6.8 s |
| 1.2 s | 10.9 s | 11.1-11.5 s |
| 2 s | 16.7-17.3 s | 17.1-17.4 s |

It gained about 0.3 s, and two handshakes stopped by an outage would delay each later dial by three round trips. It was removed.

**TLS resumption saves no round trip under TLS 1.3**, only the certificate chain on a redial of the same node. A join
still needs five round trips until the first update: lookup, TCP, TLS, upgrade and hello. Sending the hello before the
upgrade's response would save one, but RFC 6455 forbids it and a browser cannot.

## A second set of sites

About 40 further networks were tried, one run each. These failed:

| Site | Before | Cause | After |
|---|---|---|---|
| A captive portal on Wi-Fi, beside a working modem | No start in 15 s | All uplinks shared the portal's DNS answer | 2.0 s |
| Signing in to that portal | 6.7 s | Its answer was refreshed every 5 s, for the dial after | 1.4-1.6 s |
| The first DNS server is silent | 6.4 s; `doctor` failed | The resolver waits 5 s for each server | 1.4-1.8 s |
| Two modems with the same address | No failover in 10 s | Sockets found their device by address | Gap of 0.26 s |
| An interface is recreated between two readings | Still on TLS after 15 s | Sockets stayed bound to the old index | Direct; gap of 0.3-0.5 s |
| The firewall closes TLS and opens UDP | Gap of 4.2 s | The Binding request had backed off | 1.3-1.8 s |
| `HTTPS_PROXY` with `#` or `%` in its password | Ignored without a message | Package `httpproxy` drops the error | Refused by name |
| A proxy and MTU 1,000 | `doctor` failed although calls work | Only calls redialed with small packets | Passes |
| Only STUN, and no TCP to the relays | Empty status detail | Incoming heartbeats cleared the failures | Named after 2 s |
| 64 kbit/s and 3 s through a proxy | Not healthy at 75 s | The expert dialed too, and probed three routes through one stream | First healthy at 33 s |

For the portal, the alternative was to keep only addresses that had passed a TLS handshake. It needs feedback from every
caller, and a rule for a verified address that is later reassigned. Answers for each uplink need neither.

## Not solved

- Strict reverse-path filtering drops the replies on a second uplink, and only root can change it. `doctor` names it.
  A lookup at that uplink's own gateway still succeeds, so a lookup does not count as proof that an uplink works.
- `doctor` does not test the relays' port range, which would need an allocation and therefore a session.
- At 64 kbit/s and 3 s over TLS, audio stalls for 1-3 s several times a minute. The cause was not isolated.
- If a firewall blocks only the assigned relay, the call starts after 9.5 s, when the ladder asks for another.
- A backup's direct route can outrank a TLS route on the unmetered uplink, since relay, standby and stream cost more together.

## Why frame gaps fail only with `-goals`

A gap in real time includes every pause of the two peers, the relay and the link's shaper, and some goals have no margin for that. In one run on four busy cores, a failover took 360 ms
against its goal of 350, and the change from TLS to UDP 1.5 s against 2. So the goals stay with `-goals`, on an idle machine. Without it, each test still requires its media within 15 s,
and the data plane's tests bound the gap of a failover on virtual time.

## Calls that stay on a stream

A tester suspected that a call stays on TCP after UDP returns. In the data plane's model it was back on UDP within 15 s in five of six cases, and stayed, without a stall, on a lossless link of 600 kbit/s.
The cost of a stream only just exceeds the advantage of the route in use. That was left alone, since the same advantage keeps a call off throttled UDP after its trial.
