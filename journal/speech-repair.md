# Speech repair

## Problem

Audio was sent once, and not at all while a route was silent. A speech recognizer understood 43% of the words on a UMTS
trace, against 82% with plain WebRTC, and 79% against 97% on a link that pauses for 1.5 s every 10 s. A model of those
links showed that every word can arrive if speech goes first, is resent until it crosses, and catches up at 1.25x.

## Method

`scenarios/speech.yaml` on virtual time, with 4 to 16 sessions a group and one seed. Both users talk at 24 kbit/s in
packets of 20 ms, silence included. A word is 15 packets and counts only if all were played. Values are those of the
worse direction. Any change reshuffles the random draws, so differences under about 0.05 in the timely share, 30 ms at a
round trip of 60 ms or 100 ms at 600 ms are noise. The estimator was that of a457f88.

## Redundancy

Repeating the last frames, as RED does, was rejected on paper. Ten repeated frames cover a burst of 200 ms at eleven times
the bytes. The sliding-window code that video already uses restores a burst of any length with one parity symbol a packet,
at twice the bytes, after the burst's length again. More parity shortens that wait.

Mean of the sessions' p95 delay from capture to playout, in ms. Every row delivers the same words.

| Parity for each packet; most of the route's rate | 10% loss, 60 ms | 5% loss, 600 ms |
|---|---|---|
| None: resending alone | 374 | 1,586 |
| 20 x loss; 10% | 357 | 807 |
| 50 x loss; 10% | 335 | 714 |
| 50 x loss; 20% | 363 | 509 |
| 50 x loss; 30% | 340 | 511 |
| 100 x loss; 30% | 356 | 455 |
| **150 x loss x round trip in seconds; 25%** | 378 | 458 |

Parity gains nothing measurable on a short route, where the burst itself is the delay, so the chosen rule scales with the
round trip. My first guess of 10% of the rate was too low: the expert sends only speech, so its estimate stays near the start
rate, and 10% of that paid for under two symbols. Video lost no measurable rate in any row (1,350-1,390 and 1,090-1,160 kbit/s).

## The bound of the backlog

Share of words heard / heard within 1 s. The heard share is the worst session's for the first three links, and the mean for traces.

| Listener's bound | Pause of 1.5 s every 10 s | Outage of 3 s every 20 s | Downlink out for 10 s | UMTS | AT&T |
|---|---|---|---|---|---|
| 0.7 s (timely) | 0.87 / 0.89 | 0.83 / 0.85 | 0.78 | 0.90 / 0.90 | 0.89 / 0.89 |
| 3 s | 1 / 0.81 | 0.98 / 0.68 | 0.83 | 0.95 / 0.87 | 0.97 / 0.83 |
| 6 s | 1 / 0.81 | 1 / 0.65 | 0.89 | 0.96 / 0.86 | 1 / 0.79 |
| 10 s | 1 / 0.81 | 1 / 0.65 | 0.99 | 0.99 / 0.86 | 1 / 0.79 |
| **15 s** | 1 / 0.81 | 1 / 0.65 | 1 | 1 / 0.86 | 1 / 0.79 |
| 30 s | 1 / 0.79 | 1 / 0.65 | 1 | 1 / 0.85 | 1 / 0.80 |

The timely policy buys 4 to 20 points within 1 s and loses 10 to 22 points for good. Beyond 6 s a longer bound costs
nothing within 1 s, and 15 s is the shortest that lost no word. Both policies are the same code, so the bound is a setting of the
listener, who knows whether its player can catch up. It travels in the receiver's status.

## Sending while the route is silent

| Option | UMTS: words heard; excess freeze, s | AT&T |
|---|---|---|
| Stop after 1.5 s without a report, as video does | 0.996; 2.17 | 1; 1.74 |
| **Keep sending, in one datagram every 120 ms** | 1; 1.71 | 1; 1.74 |

It costs about 30 kbit/s during an outage. I expected the held packets to delay the first picture, and they did not.

## The rate of a backlog

A quarter, half and nine tenths of the route's rate gave the same words and freezes within the noise (timely share after
outages 0.71, 0.65, 0.71; excess freeze under 3 ms). Half stays, because it bounds what the backlog takes from the first frames.

## Acknowledgement

The routes' reports alone were not enough. At the end of an outage a route declares everything in flight lost, also when
only the downlink had failed, and the sender would then have repeated up to 15 s of speech ahead of the new words. The
receiver's status therefore carries the next number that it needs. It also heals a corrupt number: a sender that sees a
receiver ahead of it continues from there.

## Mute by capture time

One muted packet left at each unmute if the application's first packet had been late, because timestamps were contiguous from that
first call and so ran ahead of the capture. Correcting the timestamps would have made them overlap for recorders. The Go driver now
keeps a second, earliest estimate for the mute alone.

## The default bound in a browser

In Chromium, 15 s lost words on the UMTS trace: 75 to 89% were understood in four runs. The trace has a fade of 20 s, and a browser
stays silent for about 10 s more, because it sends nothing until a connectivity check has crossed both queues. With 25 s, one run
understood 97%, together with the changes of [holding-links.md](holding-links.md). The cost is that a listener may hear speech 25 s late after a long
outage, and is told so. The default is 25 s.

## A bound on speech in the link's queue

`unusual-links.yaml --speech` showed what unbounded sending costs. Speech now waits at the sender while reports show 500 ms of
queue, and after 6 s without a report. Median excess freeze in seconds, with the estimator of four states:

| Link | No speech | Unbounded | Bounded |
|---|---|---|---|
| Holds its packets for 30 s | 2.6 | 5.4 | 3.2 |
| The downlink falls to 24 kbit/s for 30 s | 0 | 19.6 | 16.5 |
| Five calls share a downlink of 128 kbit/s | 0.06 | No recovery | No recovery |

The last two links cannot carry 24 kbit/s of speech beside the reports, and the bound does not cure them. The probable cause is that the
estimator comes to count their queue as part of the route. Ignoring that would silence speech beside any upload that fills a deep queue, so it was
not tried then. Words within 1 s on the traces fell by 2 to 3 points, which is within the noise.

## Speech beside reports on a narrow downlink

A trace of the expert's packets confirmed that cause, and showed another. On 48 kbit/s, 15 to 21 datagrams a second held only reports or a heartbeat,
and took 14 to 19 kbit/s. Speech then fell behind and left in full datagrams. The estimator accepted 310 ms of that queue as distance, and later 670 ms, and
the bound allowed 500 ms more. From about 800 ms, each lost video packet is repaired too late.

The scenario has four calls for each rate, 0.5% of loss, a queue of 300 kB and the narrow downlink for 60 s. Each row adds to the one above, on one seed. Values are
the mean stall in seconds, and in parentheses the share of words heard within 1 s.

| Change | 24 kbit/s | 32 | 40 | 48 | Five calls on 128 | Five on 256 |
|---|---|---|---|---|---|---|
| None | 14.6 | 7.8 | 8.9 | 5.8 (0.07) | 83 | 53 (0) |
| Due feedback takes waiting speech along | 18.3 | 5.4 | 16.2 | 2.6 (0.25) | 74 | 44 (0.01) |
| With speech, reports are spaced by the capacity | 14.6 | 6.5 | 3.8 | 0 (0.79) | 81 | 0 (1) |
| Speech that is 0.4 s late (1 s in the end) waits at 300 ms above the route's least round trip | 14.7 | 1.4 | 0 | 0 (0.43) | 79 | 0 (1) |
| Its records take at most 150 ms, and the queue is predicted | 12.0 | 1.7 | 0 | 0 (0.76) | 33 | 0 (1) |
| A heartbeat waits for the next report | 12.1 | 0.6 | 0.4 | 0 (0.94) | 1.6 | 0 (1) |
| Held speech keeps the route active, and a falling queue is not foreign | 1.7 | 0.6 | 0 | 0 (0.92) | 0 | 0 (1) |
| **Final, mean of three seeds: before; after** | 14.3; 3.5 | 3.9; 0.2 | 6.8; 0 | 9.5; 0 (0.05; 0.98) | 78; 5.4 | 47; 0 (0; 1) |

The record limit alone raised the video from about 800 to 950 kbit/s, because a full datagram made the reports behind it overdue. Neither half of the
last change helped alone: after 4 s without speech the route was idle, and the backlog left at the start rate.

A queue of other flows must not silence speech. It counts as foreign when it has not fallen for 1 s without speech. Without that rule, speech stayed silent behind a
steady queue of 1.2 s. With it, the onset of a queue of 0.8 s delays speech by at most 3.2 s instead of 1.7 s, and the mean of a minute is 1.1 s instead of 0.9 s. Only speech that
has waited for 1 s yields, so a shorter foreign queue costs nothing. Remembering a foreign queue for 20 s brought back 56 to 75 s of stall at 128 kbit/s.

What remains:

- Below about 40 kbit/s a call, speech of 24 kbit/s falls behind. Five calls on 128 kbit/s now have a picture, but hear 2% of the words instead of 15%.
- At 16 kbit/s the reports alone fill the link: 33 s of stall, and 31 s without speech before these changes.
- A foreign queue that swings between 0.5 and 1.2 s every 4 s holds speech until the listener's bound, before and after. 29 words of a minute were heard, and 96 before.
