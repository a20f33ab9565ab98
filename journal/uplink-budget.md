# One budget for each uplink

## Problem

A relayed call on a steady link of 80 kbit/s froze for 27 s of 60. A log of the bytes by route showed four causes:

1. With streams at both peers there are 18 routes. Their probes and answers took 6 to 12 kB/s of the link's 10.
2. The payload moved among them, and each began at the start rate of 400 kbit/s.
3. Each overflow looked like an MTU black hole, and the searches took up to 35 kB/s.
4. The trial of TCP filled the same link, and a stream cannot drop what is late.

[Earlier attempts](bug-088-steady-narrow-link.md) had tried rules for one cause at a time, and so had seen little gain from any.

## Options

Cells are mean seconds frozen of 60, on two data planes with speech and modelled TCP, in a queue of 200 ms. Each row adds to the one
above it. The first has 40 seeds, the next four 16, and the last two 60.

| Change | 80 kbit/s | 110 kbit/s, two files | 90 kbit/s, an upload | 128 kbit/s at 600 ms: calls that froze |
|---|---|---|---|---|
| None | 27.5 | 4.2 | 28.1 | 2 of 40 |
| Spare routes, checks and MTU searches get a tenth of the rate | 14.1 | 3.1 | 18.2 | 0 of 16 |
| A trial needs a probe that has overtaken UDP | 7.5 | 2.9 | 7.9 | 0 of 16 |
| The expert's budget follows the arriving video, and a new leader inherits a slow link's capacity | 0.5 | 0.7 | 1.9 | 0 of 16 |
| Not kept: the leader keeps the payload until it is 0.5 s late | 0.4 | 0.9 | 2.4 | 0 of 16 |
| Lost bytes count only as far as they fit the link's rate | 0.9 | 0.06 | 2.2 | 9 of 60 |
| The capacity of a slow link is at most 95% of its burst rate | 0.5 | 0.10 | 1.6 | 0 of 60 |

**Overtaking.** A link's queue keeps the order of all packets, whereas a shaper of UDP lets a stream pass. Reports already have the
arrival times on one clock, so the test costs two small probes a second. A pair of padded probes had been tried before, and had cost too much.

**The capacity.** Most frames of a slow link are one packet. Its sending time is part of the base delay, so an empty queue looked like a link
of 160 to 220 kbit/s, and the next frames overflowed it. The bound also raised the video at 128 kbit/s from 60 to 64 kbit/s.
By itself it left 2.3 s at 110 kbit/s, where the dropped packets still counted as capacity.

**Only under 200 kbit/s.** At first the budget applied at any rate. It gained nothing on faster links, and changed the runs of crowded
sites by chance, for better and worse. It would also have slowed the search for a working stream after a block of UDP.

## Signaling in a browser

The simulation's descriptions are tiny and its sockets have no TLS, so only a packet log of Chromium showed this. In the first 26 s of a call at
64 kbit/s, the field peer sent 130 kB over TCP, on a link that carries 208. Each candidate resent a description of 1.7 kB, and each was repeated after 0.7 s.
That backlog made the pongs late, and every new description marked the socket as suspect, so the peer kept dialling all three nodes with a hello of 2.2 kB.

With paced descriptions and a longer margin for pongs, the start took 50 kB and settled after 12 s instead of 28 (one run each).
On the UMTS recording they gained nothing (31 s stale with and without, one run each), so fading links do not get them.
Both rules apply only while the other peer is heard. In silence, Firefox needs a new socket at once to recover from a change of address.

## A second standby on a narrow uplink

The expert postpones the second standby of a relayed call on a narrow link, but it judged only its own direction, which carries just speech.
In Chromium at 64 kbit/s, the start rate overflowed the queue and delayed the direct path's handshake by 13 s. The call counted as relayed, and
the three connections of the next relay path then took half of the uplink until the 28th second.

For that decision, a link is now also narrow if the other peer sends under 100 kbit/s with its video, and a report has queued in the last 30 s.
With the usual memory of 4 s, one simulated call of six still opened the path, when the field peer's controller had emptied the queue for a while.
Applying it to probes and reports too made a call on a satellite link of 128 kbit/s stall.
In Chromium, the picture was stale for 5.9 s of 75 in one run before, and for 0 to 0.3 s in five runs after. The measurement starts 20 s into the call.

## What is left

Chromium checks each connection that has been silent for 2.5 s about 20 times a second, and a script can only close it. In the longest fade
of the UMTS recording, these checks are still half of the queue. Closing the standby's stream at the start of a pause would remove about a sixth of that queue,
but would slow the recovery from a block of UDP until it had reopened, so it was not done.

At 64 kbit/s, speech with its headers takes 38. The picture moves, but at under half the frame rate, so one stall counts until the end of the run.
Streams are still opened below 100 kbit/s, and the model has no TLS handshake.

A spare route that is rarely probed keeps an old, short round trip. On a downlink of 24 kbit/s it took over once the leader's minimum had
expired, in 2 of 20 runs with or without the budget. On a narrow link, a route now also needs a packet that has overtaken the leader's: 0 of 20.
