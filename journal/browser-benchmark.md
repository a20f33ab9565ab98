# Measuring browsers from their pixels

`docs/browser-benchmark.md` has the method and the current figures. These are single runs on a shared machine. A first
series of the rivals was filtered once: its runs at over 85% of the machine's CPU were dropped and repeated.

## Native RTP against WebCodecs

Native RTP is 4260022, which also has the earlier recovery engine, so only the steady cases compare the video paths.

| Case | Native RTP | WebCodecs |
|---|---|---|
| 60 ms: PSNR; delay p50 / p95; lip sync | 43.9 dB; 153 / 171 ms; -29 ms | 45.2 dB; 129 / 147 ms; 58 ms |
| 60 ms: CPU of field / expert | 92 / 64% | 106 / 75% |
| 600 ms: frames/s; delay; lip sync | 12.3; 576 / 958 ms; -173 ms | 15; 400 / 417 ms; 57 ms |
| One core: frames/s; PSNR | 5.3; 35.4 dB | 14.1; 38.9 dB |
| AT&T: video; PSNR; gaps over 1 s; silence | 285 kbit/s; 36.7 dB; 13%; 10 s | 754 kbit/s; 44.3 dB; 13%; 14 s |
| UMTS: gaps over 1 s; silence | 55%; 49 s | 53%; 61 s |
| Blackout of 8 s at 60 / 600 ms | 0.47 / 1.8 s | 0.31 / 1.2 s |

## What the benchmark found in the product

- On a saturated machine the first WebCodecs build stayed at 720p with 4.7 frames/s and 1.3 s of delay. It lacked the CPU
  adaptation that RTP has. The one-core case now covers that.
- At 600 ms, video fell from 1,510 to 370 kbit/s between two builds, while the status stayed healthy and recovery times
  stayed good. Only the bitrate and the PSNR (39 against 45.6 dB) showed it. The planner judged staleness by the oldest
  unacknowledged fragment, which is always a round trip old, and so sent a 5 kB keyframe every 0.8 s. With the oldest
  queued fragment (86a9c3f) video has 1,480 kbit/s.

## Mistakes of the rig

| Mistake | Effect | Change |
|---|---|---|
| The hosts file lacked names with a final dot | Chromium's ICE agent found no TURN server, and the plain page never connected | Both spellings are listed |
| Private addresses had a blackhole route at the servers | The plain page's relay failed: no recovery in 45 s at 600 ms, 13.6 s at 60 ms | Such packets are dropped silently: 5.6 to 7.1 s and 5.2 s |
| The photograph was smooth: halving and restoring its size gives 48.9 dB | A 360p picture scored 46.9 dB, above 720p's 45.6, because scaling removes the noise | Quality is measured on one for which that gives 40.0 dB: 38.9 against 45.4 |
| Height as a measure of quality | Native RTP starts at 720p, and stays there at 38 to 42 dB after faults | PSNR is reported beside it |

The scene is rendered in the page as a function of time, instead of being played from a file, so the receiver can compute
its reference. It only translates, which is easier to encode than a real hand-held camera.
