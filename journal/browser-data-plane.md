# The data plane in a browser

## Problem

Browsers sent video by native RTP and files by SCTP, beneath the engine. At a 600 ms round trip and 1% loss a file moved
at 0.9 Mbit/s directly (with 12 extra associations) and 0.1 Mbit/s relayed. 720p took over 20 s, every recovery fell to
180p, and a change of path needed a keyframe and a new audio track. The SDK ran only in Chromium.

Figures are from `npm run bench` and from single fault runs in the same namespaces, with NATs, TLS and 1% loss. Most are
single runs on a shared machine that was 50 to 85% busy. `docs/browser-benchmark.md` has the repeated ones.

## Video: native RTP or WebCodecs

| | Native RTP, estimator neutralized (4260022) | WebCodecs over lanes (chosen) |
|---|---|---|
| Frozen in 30 s at 600 ms | 3.1 s | 0 s |
| Delay at 600 ms, median / p95 | 553 / 947 ms | 338 / 402 ms, before pictures waited for their sound |
| Delay at 60 ms, median / p95 | 152-160 / 168-177 ms | 134 / 145 ms |
| PSNR at 60 ms | 45.3-45.6 dB | 45.8 dB |
| Sound behind picture at 60 ms; at 600 ms | -37 to -23 ms; -183 ms | 86 ms; 136 ms before pictures waited |
| AT&T trace: video; frozen; p95 delay | 278 kbit/s; 19.2 s; 1,470 ms | 743 kbit/s; 20.1 s; 397 ms |
| File beside video at 600 ms, direct / relayed | 0.84 / 0.10 Mbit/s | 8.0 / 8.0 Mbit/s |
| CPU at 60 ms, field / expert, % of a core | 87-99 / 57-63 | 123 / 77 |
| Field peer on one core | 4.7 frames/s at 720p, 301 ms | 14.3 frames/s at 360p, 132 ms |

Native RTP is cheaper and has better lip sync on a short link. WebCodecs wins on freezes, delay and throughput, changes
route without a keyframe, and needs no Chromium interface. The engine's worker takes 15 to 19% of a core at each end; its
profile is flat, with no function above 1.2%.

Wrong guesses:

- The bitrate alone was to choose the size. On a saturated machine the encoder fell to 4.6 frames/s and 1.6 s of delay
  at 720p: `encodeQueueSize` does not count frames that Chromium has handed to its encoder. Frames without output are
  now counted, and an encoder that stays behind gets a smaller picture.
- A keyframe forced in a running Chromium VP8 encoder took 22 kB, and the frame after it 45 kB. A new encoder gave 16 kB
  and 1 kB, so each keyframe gets a new encoder.
- Firefox makes a keyframe of 21 to 57 kB at every `configure`. The SDK detects that and then changes the bitrate rarely.

## Sound

Opus goes through WebCodecs and an audio worklet, so that it follows the engine's routes and `remoteStream` keeps one
track. The risk was echo cancellation. With a PulseAudio loop from the speaker to the microphone (60 ms, -9.5 dB) and
synthetic speech, the echo was -25 dBFS with the canceller off, and -86 dBFS (Chromium) and -83 dBFS (Firefox) with it on.
Phones, real rooms and double talk were not measured.

## Routes and ICE restarts

| Option | Result |
|---|---|
| Both ends restart, the field peer offering | Firefox lost a working route after an 8 s blackout: candidates gathered during the outage were useless, and it drops the old pair 5 s later |
| The field peer requests, the expert restarts | Kept for Firefox. 0.19-0.29 s after an 8 s blackout, 0.9-1.1 s for a NAT rebinding |
| A restart after Firefox's `failed` | ICE connects and RTP is counted as sent, but no byte leaves: 5.2-5.6 s after a blackout of 36-40 s, by a new path. Replacing the connection gives 1.7 s |
| The field peer alone restarts | Kept for Chromium. NAT rebinding 0.6-1.9 s at 60 ms, 2.9 s at 600 ms |
| The same, with all three relayed candidates of the expert | 1.1-2.3 s. The primary connection now uses only the UDP one |
| The same, with reflexive addresses published at peer-reflexive priority | 2.1-2.4 s from the second rebinding on, probably because Chromium prunes a new pair that is no better. They now rank one lower |
| No restart during outages, on the AT&T trace | Frozen 18.7 s instead of 20.1 s, one run each. The restarts explain little of the gap to a plain call's 9.3 s |
| Second interface left to ICE | 3.7-4.3 s when the first goes silent, and a satellite was preferred to a cellular link |
| A relayed connection that publishes only other interfaces | Kept: 0.6-0.7 s. Finding interfaces by their TCP allocations failed, as did using reflexive candidates: Chromium binds no TCP socket to one, and stops gathering once connected |

Not built: a negotiated spare connection that gathers only at the fault. It should heal a rebinding in 2.5 round trips,
but costs an allocation, needs several ICE credentials for each reservation, and cannot help with a new address, which
Chromium reports 1 to 1.5 s late.

Chromium sends nothing once ICE is unwritable, after about 5 s. So an 8 s blackout at 600 ms takes 1.3 to 1.7 s instead
of 0.9 s, and a 20 s blackout, whose pairs are gone, 2.2 to 2.3 s.

[browser-ice-recovery.md](browser-ice-recovery.md) continues this, with newer figures.

## Start

Dialing while the module loads, and opening storage meanwhile, cut the first picture at 60 ms from 1.0-1.1 s to
0.7-0.9 s. At 600 ms it takes 4.2 s without loss: four round trips for signaling, two for ICE and DTLS, and half a one
for the picture.

## Memory

Two calls of 25 minutes had an 8 s blackout every 3 minutes. From minute 5 to minute 25, the anonymous memory of each
whole browser went from 296 to 298 MB (Chromium field), 267 to 272 MB (Chromium expert), 211 to 211 MB (Firefox field)
and 213 to 215 MB (Firefox expert). A full hour was not run.
