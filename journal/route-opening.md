# Opening routes without selecting one

## Problem

The ICE agent chose one pair by silence, ended a path after 15 s, and dialed TCP or TLS only if the relay's STUN port
was silent. So a site with only port 3478 open, or only IPv6, never connected: the relay answered, and no route worked.
Every pair was checked ten times a second, which made 535 kbit/s with five container bridges. The engine now selects,
so the agent has to supply the routes worth having, at little cost.

Times are medians in ms at 60 / 600 ms RTT, until a probe is answered (`TestMeasurements`; see docs/transport.md).

## When to allocate

| Option | Allocations for a healthy path | UDP blocked mid-call |
|---|---|---|
| UDP, TCP and TLS at both ends from the start, as browsers do | 6, with 4 connections: 160,000 connections at 40,000 sessions | About one round trip; not built |
| When an uplink lacks a working route | 1 | 1,065 / 4,568 |

The second is built. Its risk is a regional outage, which looks like blocked UDP to 8,000 field peers. They dial, but
nothing passes, and when the link returns the old route answers two round trips before any allocation could complete.
Their experts do not dial, because the relay still answers them. In 40 outages of 5 to 8 s no second allocation was made.

A route works if the engine does not report it, not if a check is answered. That covers a firewall that passes only STUN.

## The expert's new address

| Option | Time | Cost |
|---|---|---|
| Fail the path and request another (before) | 1.6 / 4.2 s of excess freeze | An admission and an allocation |
| Allocate again and send a description | Not built for this fault: it waits for the signaling socket to be replaced | |
| A Refresh moves the allocation, after the engine reports silence | 297 / 649 | 12 bytes in each Refresh |
| The same, and the relay prompts it on stray ChannelData | 150 / 648 | A 20-byte reply, rate-limited |

RFC 8016's ticket adds nothing here, since a credential covers one path and the nonce is bound to the source.

## TLS only

A call over TLS alone at 650 ms RTT started after 11.4 s. Looking up the relay's name when the path opens, and
accepting a fixed nonce on TLS in place of the 401 challenge, each remove a round trip: 10.0 s together.

A later trace (9.7 s, goal 8.2) showed five round trips of signaling, 1 s of waiting for UDP, four round trips for the
route, and then 1.8 s in which the expert waited for a direct path. One run each, in `test/sites`:

| Change | 60 ms | 650 ms |
|---|---|---|
| None | 2.4 s | 9.7 s |
| Dial after 0.25 s instead of 1 s | 1.7 s | 9.4 s: the lookup of the relay's name now takes the rest of that wait |
| Also dial the relay's UDP address, and stop waiting for a direct path that has had twice its time (not measured apart) | 1.7 s | 7.9 s |

Not built: a check that follows the Allocate on a stream without waiting for its response, which would save one more round trip.

## Checks

One rule spaces all retransmissions: half the request's age, from 0.1 to 15 s. It replaces five intervals and three
timeouts, and needs no knowledge of the round trip. Pacing at 50 ms, slowing to 1 s, cut 42 dead pairs to 1.7 kbit/s
over 45 s.

## What failed

- Checking every dead pair each 15 s cost an uplink 214 kB an hour toward a peer with six private addresses. Private
  addresses of other networks now get eight checks and then one in five minutes: 50 kB.
- With one setup timeout of 2 s, the expert dialed streams while a satellite field peer was still allocating: four
  allocations instead of two. The expert now waits 8 s.
- Behind a firewall that passes only STUN, a DTLS handshake never finished, so the engine had no route to report. The
  driver now reports the routes of a slow handshake itself.
- An outage at first ended when a response and data had both arrived. A firewall that drops only outgoing data then
  never caused a fallback. Now only the end of the engine's reports ends it.
- Behind that firewall an allocation over UDP won the race, cancelled the streams, and then failed too. It is no longer tried there.
- That rule then mistook every queue for such a firewall, since late responses keep arriving while the engine reports
  silence. In `regional-flap.yaml` at 800 sessions, on a generator that paused for up to 1.8 s, it made 2,128 stream
  allocations. Late responses no longer count, and a route that has worked gets 5 s more: 1 allocation and 379 accepted
  connections, with pauses of up to 3 s. The pauses make both runs invalid as timing results. The second still made 93
  extra allocations over UDP, and `fault-classes.yaml` at 216 sessions 24 on streams; their causes were not separated.
- The relay answered 403 for a browser's private host candidate. It now acknowledges the request and installs nothing.
