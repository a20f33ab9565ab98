# Browsers on cellular links: playout, audio rate and CPU

## Problem

On two recorded links a browser call froze for longer than a plain WebRTC page: 46-53% of the time in gaps over 1 s
against 28% on UMTS, and 13% against 5.5-11% on AT&T. Silence was 60 s against 25 s, and 14 s against 9 s.
`docs/browser-benchmark.md` has the current figures.

## What the traces force

| Uplink, seconds 20 to 140 | Pauses over 1 s | Pauses over 0.5 s |
|---|---|---|
| AT&T | 11.6 s, 9.7% | 13.7 s |
| UMTS | 27.0 s, 22.5% | 40.3 s |

Those are the floors of gaps and silence for a receiver without a buffer. The plain page is below three of them, because
it plays late: its median delay is 0.54 s on AT&T and 1.5 s on UMTS, and its p95 1.8 and 13 s. Five of AT&T's seven long
pauses last 1.04 to 1.07 s, so a small buffer decides whether they count.

## Causes

A timeline of capacity, captured packets by kind, planned and real frame sizes, and presented pictures showed:

| Finding on UMTS | Response |
|---|---|
| Each late report restarted the route, so 250 kbit/s went into a link of 130. Pictures became 17 s old | The engine tells a pause from an outage |
| While ICE was unwritable, Chromium kept the lanes' packets, then sent 270 kB at once | They are dropped instead |
| Audio took 50 kbit/s each way, over half of it headers | A low-rate format, below |
| Sound waited up to 400 ms for jitter, and pictures only 60 ms | Frames wait for their sound, below |
| ICE checks put 3 to 6 kB/s into a paused link, and Chromium stayed unwritable for 4 s after the link had cleared | Remains |
| Video crossed a free uplink for 2 to 4 s and was not shown, while the downlink was paused | Probably the epoch fence |

Together these cut the UMTS p95 delay from 3.4 to 0.9 s and left its gaps unchanged, at 47 to 53%. Stale pictures no longer
fill the gaps, and the sender nearly stops while reports are late. AT&T's gaps fell to 8.3-9.9%, and its p95 delay rose from
0.37 to 0.62 s.

Wrong guesses: encoder overshoot and large keyframes. At a plan of 250 kbit/s Chromium made 23 to 34 kB a second, and
keyframes at 360p had 2 to 4 kB.

## Playout

The jitter buffer ran against a modelled sender on the traces. Cells are gaps over 1 s in percent; seconds in gaps over
0.5 s; and median delay in ms.

| Uplink | Pictures wait 60 ms | They follow the sound (chosen) | Also 30 s of jitter history (54b61fc) |
|---|---|---|---|
| AT&T | 10.7; 14.4; 168 | 7.7; 12.6; 249 | 6.7; 12.1; 485 |
| Verizon | 1.5; 1.8; 126 | 1.2; 1.5; 133 | 1.2; 1.5; 356 |
| UMTS | 31.7; 44.2; 154 | 30.5; 42.5; 241 | 30.5; 41.4; 486 |
| UMTS from 200 s | 8.5; 14.1; 149 | 8.1; 12.3; 223 | 8.0; 10.8; 452 |
| UMTS from 400 s | 1.1; 4.6; 141 | 1.1; 3.0; 156 | 1.1; 2.4; 485 |

The history doubles or triples the delay for little. Frames wait before the decoder, not after it, so that the evidence
of health has the age of the picture on the screen. Playing delayed speech faster, as libwebrtc does, would lose fewer
words. It was not built.

## Audio rate

Whole engines on virtual time, with audio both ways; seconds of 120 in picture gaps over 1 s, the mean of 8 to 12 sessions:

| Opus | UMTS | UMTS, random offsets | AT&T | 100 kbit/s | 64 kbit/s | Seconds at the low rate on AT&T |
|---|---|---|---|---|---|---|
| 24 kbit/s, 20 ms | 52.2 | 11.8 | 15.5 | 3.2 | 110.7, and no timely sound | 0 |
| 24 kbit/s, 60 ms | 48.2 | 11.4 | 15.5 | | | |
| 12 kbit/s, 60 ms | 45.9 | 11.0 | 15.4 | | | 120 |
| That after 0.5 s below 150 kbit/s, for 10 s | 45.5 | 11.5 | 15.5 | | | 56 |
| That after 1.5 s, for 5 s (chosen) | 47.2 | 12.1 | 15.5 | 0.1 | 18.8 | 10 |
| Almost no audio | 42.7 | 10.7 | 15.3 | | | |

So it helps only where a link stays slow. With Chromium on 100 kbit/s, one run each, gaps fell from 52% to 21% and video
rose from 22 to 47 kbit/s. Firefox's video was unusable on that link, with 97% in gaps; the cause was not isolated.

## Lip sync

Three errors were corrected together, on a machine too busy to separate them. The AudioContext ran at 44.1 kHz, so the
encoder resampled. Capture times omitted the input's buffer and Opus's lookahead. And during speech the playout queue
sheds only 20 ms a second, while pictures followed the schedule at once.

## CPU

By thread, in percent of a core, the excess over a plain call is the engine's worker (17 to 18) and the audio worklet
(4). Of the worker's samples, 47-52% are in Chromium's own code, 18-20% in the kernel and 28-32% in JavaScript and
WebAssembly. It wakes 260 to 330 times a second, for packets and audio blocks.

A timer instead of a MessageChannel, a parallel hash, an incrementally sorted jitter window, larger lane blocks and
48 kHz together took the worker from 18.0 to 17.2 and the worklet from 4.0 to 3.6, in one pair of runs. Not built, each
estimated at 2 to 3 points:

- `go:wasmexport` for `advance`. Goroutines that such a call makes runnable wait for the next ordinary call.
- Collecting datagrams for 4 ms. It adds delay, and needs an arrival time for each.
