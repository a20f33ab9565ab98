# A thumbnail from its own encoding

**Problem.** The sender stops its frames when reports stop, when the link falls below their size, and while speech catches up.
In most of that time a picture of a few hundred bytes would arrive. With only the downlink out for 4 s in 20, Chromium had 10 s of gaps
in 75, and plain WebRTC none. An earlier prototype shrank the one encoding, which cost a keyframe in each direction and
could not go below a configured minimum bitrate.

**Decision.** A second stream with its own encoder, decoder and fragment numbers. It is sent outside the rate control and never repaired.
The receiver merges both streams, and marks the frames that it only decodes. The sender's trigger reads nothing but the progress of
the main stream: whether its frames leave, and whether they are confirmed. That covers skipped frames, a lost fragment that blocks the
chain while no report can say so, and a silent route, without a case for each.

## What it gains by itself

The same build with and without thumbnails. Browser figures are single runs on a machine that was 45 to 70% busy.

| Case | Without | With | On thumbnails |
|---|---|---|---|
| The downlink fails five times for 2 to 5 s, 100 sessions on virtual time: stall, mean; p99 | 12.8; 18.7 s | 0; 0 | 10.9 s of 100 |
| The same: median video rate | 1,228 kbit/s | 1,230 | |
| The same on WebRTC in real time, 12 sessions: stall | | 0 | 10.2 s |
| The downlink fails for 4 s in 20: gaps over 1 s in Chromium; in Firefox | 10 s (cea17701); not run | 0; 0 | 9.0; 9.5 s of 75 |
| The regional flap, 600 affected sessions on virtual time: p99 excess freeze | 0.125 s | 0.123 | 0 |

The held-out corpus, with 60 cases a family. Cells are the mean stall in seconds, and the sharp frames that were fresh. No family is
worse in any earlier metric. Thumbnails do not count as fresh frames or as used capacity there.

| Family | Without | With | Seconds of 45 on thumbnails |
|---|---|---|---|
| `downlink-pauses` | 7.04; 83.7% | 0; 83.8% | 6.1 |
| `site-beside-tcp` | 3.82; 91.2% | 1.27; 91.1% | 1.0 |
| `fading-policer` | 0.66; 93.8% | 0.31; 93.0% | 0.7 |
| `recorded-call` | 1.00; 91.6% | 0.74; 91.5% | 0.4 |
| `deep-fades` | 8.53; 65.5% | 8.20; 64.8% | 1.6 |
| `narrow` | 0.11; 92.5% | 0; 91.4% | 0.7 |

## The timing

On the tuning set, with 30 cases a family, and before [the rules for fades](fading-links.md). Cells are as above. The last column is the
mean excess freeze of 60 sessions on the UMTS trace.

| Option | `64k` | `fading-policer` | `bbr` | UMTS |
|---|---|---|---|---|
| None | 0.41; 52.7% | 0.32; 92.9% | 0.36; 93.6% | 3.82 |
| After 0.35 to 0.4 s, every 0.32 s, keyframes on any route that may lose packets | 0.74; **45.4%** | 0.13; **89.2%** | 0.06; **89.2%** | |
| While reports arrive: after 0.6 s, every 0.45 s | 0.84; 51.6% | 0.24; 91.4% | 0.24; 93.7% | |
| While reports arrive: after 0.6 s, every 0.65 s, as delta frames | 0; 52.9% | 0.17; 92.6% | 0.23; 93.9% | 3.50 |
| Later still: 0.7 s and 0.75 s | 0.07; 52.0% | 0.41; 91.8% | 0.29; 93.4% | |
| **The fourth row, but the quick timing and delta frames on an irregular link** | 0; 51.7% | 0.23; 92.4% | 0.23; 93.9% | 3.25 |

The first guess was one quick timing for every link. On a link that is simply full, it made thumbnails the cause of the next skipped frame:
a keyframe of 750 bytes is twice the smallest sharp frame. It also hid sharp frames whose repair was about to arrive.

Sending only keyframes would have needed no hidden thumbnails and no chain. With the quick timing it gave 3.35 s on UMTS, against 2.95 s
with a keyframe every 0.9 s. Keyframes remain where a loss could not be seen: on a steady link without reports, one lost keyframe would be a stall.
Withholding thumbnails while reports prove a queue of 1 s gained nothing (3.60 against 3.50 s).

## Sizes

VP8 at 160×90 on the browser benchmark's scene, a third of a second apart. The model encoders use 750 and 400 bytes.

| Bytes of the first keyframe; later keyframes; delta frames | Chromium | Firefox |
|---|---|---|
| Configured at 20 kbit/s | 753; 470; 240 | 3,169; 1,500; 720 |
| At 1 kbit/s, the coarsest quantizer | 528; 470; 250 | 1,588; 1,500; 750 |
| The same at 96×54 | 268; 240; 145 | 788; 720; 500 |

The SDK shrinks a thumbnail until its keyframe fits one packet. That failed at first: Firefox sizes the first keyframe of an encoder by
the bitrate alone, so thumbnails fell to 64×36 and stayed at about 1.8 kB. At 100 kbit/s, Firefox then had 6.6 s of gaps, and 0 s with the coarsest
quantizer. The second run also had other changes to the engine.

## What stands in the way

- Chromium sends nothing once ICE is unwritable, about 5 s after the last answer. A longer outage of the downlink freezes the picture there.
- Three thumbnails a second prevent a stall but do not end one, which takes half the frame rate.
- They stop after 30 s without a delivered sharp frame, because a moving picture keeps the ladder from replacing a broken path.
- A forwarded camera, still content and an application without fingerprints get none.
