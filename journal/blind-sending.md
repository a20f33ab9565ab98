# Blind sending and the deferred wait

**Problem.** The flap's p99 excess freeze was 0.37 s, and its whole tail was GEO sessions with a new address. Their link
returns at T. The relay sees a check at T + 0.3 s, the expert's answer brings the new epoch at T + 0.6 s, and the keyframe
arrives at T + 1.07 s, against a floor of 0.73 s. Nothing can tell the sender earlier, so the picture must already be on
its way, and the fence must not reject it.

All runs use virtual time unless stated. "GEO" is 1,440 sessions with the flap's GEO link, sites and files. Of those, 1,040 lose
the link for 3 to 10 s, 195 have it **hold** its packets for as long (capacity 0), and 96 lose only the downlink.
Cells are excess freeze in seconds, one run each.

| Option | New address: mean; p99 | Hold: mean; p99 | Stall, s: new address; downlink |
|---|---|---|---|
| Before | 0.337; 0.51 | 0.76; 2.15 | 7.18; 5.52 |
| Blind keyframes of the usual size, no rate limit | 0.039; 0.50 | **1.70**; 2.28 | 6.81; 0.54 |
| One eighth of that size, at most 64 kbit/s | 0.012; 0.29 | 0.85; 1.89 | 6.64; 0.21 |
| And more parity while the route restarts | 0.006; 0.29 | 0.85; 1.83 | 6.63; 0.17 |
| **And fewer unreported frames before the silence** | 0.007; 0.29 | 0.76; 1.87 | 6.63; 0.44 |

Earlier, with a third of the sessions and 0.34 / 0.93 s as the means before:

| Option | New address, mean | Hold, mean |
|---|---|---|
| The deferred wait with small standby keyframes, nothing sent blind | 0.269 | 0.83 |
| A quarter of the size, every 267 ms | 0.004 | 1.18 |
| The same without the relay checks between probes | 0.011 | 1.12 |
| An eighth, every 267 ms | 0.005 | 0.90 |
| An eighth, every 400 ms | 0.019 | 0.88 |

A holding link queues every blind byte, and the sender cannot tell it from a dead one. So the bytes that blind sending
adds had to be saved elsewhere: half of the relay checks (0.05 s), and the frames between 0.6 and 1.2 s without a report
(0.09 s). The second costs a downlink outage its full frame rate 0.6 s sooner.

**The keyframes are planned below `MinBitrate`**, also below a scenario's `min_kbps`: 1.6 kB instead of 12.5 kB, a
thumbnail that the next frames refine. The second row is what the limit would cost. The byte rate is limited by what the
encoder really produces, so one that ignores the plan sends fewer keyframes.

**Short routes.** The flap at scale 0.15, 1,193 affected sessions, cut off at 35 s:

| Option | Mean; p99 | Mean stall, s |
|---|---|---|
| Before (808 sessions, 38 s) | 0.035; 0.374 | 6.705 |
| **Blind from a round trip of 250 ms** | 0.018; 0.131 | 6.639 |
| The same with speech | 0.018; 0.127 | 6.638 |
| Parity of keyframes 40% instead of 25% | 0.022; 0.126 | 6.645 |
| Half-size standby keyframes on short routes | 0.008; 0.090 | 6.623 |
| Blind on every route | 0.006; 0.079 | 6.606 |

The rest of the tail is cellular: a lost probe or a burst of loss in the keyframe, and four calls of one site sending
12.5 kB each. The last two rows remove most of it, but shorten a stall of 6.6 s by only 16 and 33 ms. For that, every
outage would end in a blurred picture, and the last row would leave the registry without an attempt during any outage.
Both were rejected.

**What failed.** The expert first opened the wait as soon as it heard the field peer anywhere. Signaling sometimes
returned before the routes, the expert adopted the epoch at once, and the fence dropped the keyframe: 0.4 to 0.5 s in
about 1% of the sessions. Signaling must now have answered for a round trip, and a wait is adopted late on such a route.

**After the rate controller was replaced**, 300 holding sessions had a mean of 0.945 s with blind sending and 0.958 s
without (p99 1.79 and 2.12), and a downlink outage stalled 1.2 s instead of 5.5 s. On 2,000 cellular sessions no setting
moved the p99 of 0.136 s by more than the noise: probes every 45 ms 0.136, 50% parity 0.141, standby keyframes of three
quarters 0.116 and of half the size 0.131. What remains is a second loss, which costs a round trip.

**Real time**, before that replacement: scale 0.04 with 10% WebRTC on 32 idle cores, alternating, seeds 201 to 203.

| p99 excess freeze, s | a457f88 | Blind sending | With speech, scale 0.025 |
|---|---|---|---|
| Affected | 0.337, 0.413, 0.319 | 0.159, 0.140, 0.157 | 0.134, 0.151, 0.116 |
| Same address | 0.206, 0.166, 0.150 | 0.224, 0.123, 0.158 | 0.066, 0.108, 0.113 |
| New address | 0.384, 0.451, 0.350 | 0.159, 0.142, 0.273 | 0.156, 0.210, 0.168 |
| Direct route lost | 0.124, 0.192, 0.221 | 0.151, 0.087, 0.157 | 0.134, 0.110, 0.060 |
| Mean stall, s | 6.563, 6.599, 6.816 | 6.520, 6.533, 6.776 | 6.536, 6.482, 6.765 |

A set has 40 to 170 sessions at this scale, so its p99 is its worst or second worst session.

## Continuing from the blind keyframe

**Problem.** A new address without an outage still froze a GEO call for 0.8 s, and the flap's tail was longer with speech.
The sender repeated its standby keyframe at the end of an outage, behind the blind copy and a backlog of speech.

**Decision.** The blind keyframe is no copy. If it left while the packet that ended the outage was on its way, it has probably
arrived, and delta frames follow it. Blind sending starts sooner. The expert adopts the wait later, because a link may hold
keyframes. Late speech takes at most three times its source rate until reports confirm the link's rate.

One run on virtual time for each cell, at byte scale 0.02, in seconds of excess freeze. The flap has 160 GEO sessions, all affected, and
half get a new address. The other two cases have 50 GEO sessions each. These cases were also used to choose among the options.

| Option | Flap: mean; p99 | With speech | New address only: mean; p90 | Hold: mean; p90 |
|---|---|---|---|---|
| a457f88 | 0.183; 0.50 | | 0.83; 0.89 | 0.80; 1.23 |
| Before | 0.002; 0.03 | 0.004; 0.22 | 0.80; 0.87 | 0.80; 1.64 |
| Before, with keyframes of `min_kbps` at 64 kbit/s | 0.186; 0.49 | | | |
| **The decision** | | 0.001; 0.06 | 0.46; 0.50 | 0.51; 0.92 |
| And a relay check at the first late report | | 0; 0 | 0.44; 0.49 | 0.52; 0.95 |
| And a new epoch waits 40 ms for the decoder | | 0; 0 | 0.44; 0.49 | 0.50; 0.91 |
| And keyframes of `min_kbps`, at 1.2 times that rate | 0.019; 0.58 | 0.022; 0.29 | 0.49; 0.54 | **1.09**; 1.52 |

The parts of the decision were not measured singly. On 160 cellular sessions with speech, which send nothing blind, the p99 fell from
0.183 to 0.118 s. The early check and the wait for the decoder gain too little for their code. On short routes, the check also
stalled a corpus case with a fading policer for 3.5 s.

**The last row obeys `min_kbps`** and keeps nine tenths of the mean gain over a457f88. It was rejected because it sends up to five times
the blind bytes, and a link that holds them freezes 0.3 s longer than with a457f88. With the present byte rate, an encoder
that cannot go below `min_kbps` should expect the third row: no gain in the flap.

**Other seeds**, before and after 048d8b0. On virtual time, the flap with speech had a p99 of 0.179 and 0.143 s on cellular links, and 0.048 and 0 s
on GEO. In real time, with a tenth of the sessions on WebRTC at byte scale 0.01, the p90 of a new address was 0.88 and 0.50 s,
and that of a holding link 1.72 and 0.91 s.

## The blind keyframe is always resent

The decision above skipped the second copy if the keyframe had left within 4/9 of the signaling round trip before the outage ended, which is
the one-way time with a margin. Measured by itself, that rule gains nothing, so it is removed. The gain comes from the delta frames that follow
the keyframe, which has only 1.6 kB. Cells are the mean and the p99 of the excess freeze in seconds, from one run on virtual time with 120 to 300 GEO sessions.

| Share of the round trip | Flap | With speech | New address only | Hold |
|---|---|---|---|---|
| 4/9 | 0.001; 0 | 0.012; 0.13 | 0.487; 0.91 | 0.559; 1.01 |
| 1/2 | 0.001; 0 | 0.012; 0.13 | 0.487; 0.91 | 0.559; 1.01 |
| **0: always resent** | 0; 0 | 0.001; 0 | 0.485; 0.91 | 0.559; 1.01 |

On another seed, the flap with speech had a p99 of 0.03 s with the rule and 0 without.
