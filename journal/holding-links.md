# Overhead on a link that holds its packets

## Problem

On virtual time, speech on the UMTS trace was at the limit of the link: 40% of words within 1 s. In Chromium it was 11%.
A capture at the field peer showed why. During a fade of 20 s with 0 to 12 kbit/s, the peer offered 50 to 85 kbit/s, nearly all
connectivity checks and probes. The link's queue of 150 kB held them, and delivered them first when the fade ended. Before and after the
fade, an idle TLS route and signaling took 12 to 30 kbit/s, and spare UDP routes 10 to 35, because every pause started a search of all
routes at 14 probes a second.

Fast probing is right for a link that loses its packets, since the first probe after the outage ends it. A link that holds
them delivers the oldest probe first, so further ones gain nothing.

## Change

A link counts as holding for 30 s after it has delayed a packet or a report by 500 ms. Its route in use is then probed every
200 to 500 ms, its spare UDP routes half as often, and its streams a quarter as often. While the queue is long, a slow signaling
socket is not replaced. A speech backlog takes all of a route up to eight times the source's rate, instead of half.
The three were measured together.

| Virtual time, a457f88's estimator, speech on | Before | After |
|---|---|---|
| UMTS from 20 s, 16 sessions: words within 1 s; stall, s | 0.39; 49.2 | 0.45; 45.0 |
| `recorded-uplinks.yaml` at scale 0.3, excess freeze, s: AT&T; UMTS; Verizon | 5.3; 1.5; 0.6 | 5.0; 1.4; 1.3 |

Verizon's result varied between 0.4 and 1.3 in earlier runs of one build, so that change is not attributed.

A gain of five for spare routes was rejected on paper: a new address after a fade is found only through the relay, and would have
waited up to 2.5 s. With two it waits up to 1 s, against 35 ms on a link that has not held packets.

## A link of 64 kbit/s

With a queue of 500 ms, a Chromium call collapsed from its start. The first two seconds at the start rate lost 45% of all packets,
so the handshakes of the direct and the stream connection backed off. The engine then added and replaced paths, whose handshakes kept
the queue full, and the estimator took that queue for the round trip. Runs of 75 s on a loaded machine; the outcome depends on whether the
handshakes get through.

| Cumulative change | Words within 1 s up, % | Down, % |
|---|---|---|
| None | 8 | 47 |
| Video stops for 0.4 s after late speech; no parity without spare rate; catch-up floor of 1.5x | 23, 39 | 70, 82 |
| 0.7 s, and no change of route between routes that share the narrow link | 0, 0 (the direct handshake failed in the run examined) | 22, 25 |
| Slow probes, no second standby and no replacement of silent paths while narrow | 30, 2 | 83, 44 |

The runs do not separate the last two steps from noise; each removed the traffic that it aimed at. What remained in the captures was
Chromium's checks of a stream connection that had not connected, at 25 to 50 kbit/s. At 100 kbit/s the third step gave 97% within 1 s and no gap.
