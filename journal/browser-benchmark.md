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
| Every trial had a source routing rule | A browser could use a second interface, which it cannot on stock Linux | Only `interface` and `cellular-and-satellite` keep the rule. `unplug` removes the first interface without it |
| Builds ran one after another, under different load | The first picture seemed to have slowed from 0.74 to 1.2 s | Four alternated runs of `join` gave medians of 0.85 / 3.84 s for a457f88 and 0.87 / 3.70 s for 462c968, at 60 / 600 ms. The latter also opens the field peer's connection before the offer and repeats the first picture for an attached element; neither was measured alone, so the share of the load is unknown |
| Height as a measure of quality | Native RTP starts at 720p, and stays there at 38 to 42 dB after faults | PSNR is reported beside it |

Too few cores were another mistake. The series of e8733bb ran two trials on four cores of a busy machine, and its recovery with UDP blocked,
0.98 / 1.59 s at 60 / 600 ms, looked like a regression. On 32 otherwise idle cores, nine alternated runs each gave:

| Build | Recovery at 60 ms | At 600 ms | First picture at 60 ms | At 600 ms |
|---|---|---|---|---|
| 2da97d6 | 0.43 (0.27 to 0.66) | 1.04 (1.01 to 3.29) | 0.90 (0.83 to 1.26) | 3.94 (3.80 to 6.01) |
| 0f6d80f | 0.41 (0.32 to 0.65) | 1.02 (0.95 to 2.21) | 0.83 (0.75 to 0.96) | 3.80 (3.77 to 3.84) |

Neither had regressed. The figures are medians and ranges in seconds, with eight trials at a time.

The scene is rendered in the page as a function of time, instead of being played from a file, so the receiver can compute
its reference. It only translates, which is easier to encode than a real hand-held camera.

## A start at 64 kbit/s

Three runs of c3ba02a had 82, 94 and 9% of the words within 1 s. In the last, the picture had gaps for 69 of 75 s. Eight calls of 55 s on
a machine with a load of four times its cores separated into two groups:

| Calls | Gaps over 1 s | Video, kbit/s | Time with a direct route | Peer connections opened by the field peer |
|---|---|---|---|---|
| 5 | 0 to 3% | 19 to 26 | 91 to 96% | 6 or 7 |
| 3 | 59 to 64% | 5 or 6 | 0 to 16% | 9 or 10 |

The four timelines that were read, three of them bad, all start alike: the first estimate is 400 kbit/s, and the loss ratio is about 40% some
seconds later. Some DTLS handshakes then took over 40 s. A call without its direct route opens further connections, and the rate controller
does not govern their ICE checks and handshakes. That this traffic sustains the congestion is a hypothesis, and the fault is not fixed.
Postponing a second standby on a narrow link, as the stream connection already is, has not been tried.

## A probable regression on the UMTS uplink

Three runs of 5d81efa had fewer of the expert's words on UMTS than e8733bb. Both commits, each with its committed browser assets, then alternated in three batches of four trials.

| Mean (range) of 12 trials | e8733bb | 5d81efa |
|---|---|---|
| Outages: words up, % | 98.6 (97-100) | 98.9 (96-100) |
| UMTS: words down, % | 91.8 (74-98) | 92.6 (90-98) |
| Words up, % | 96.4 (89-100) | 91.9 (76-99) |
| Median delay up, s | 6.5 (3.1-11.6) | 9.1 (2.7-13.0) |
| Picture in gaps, s of 75 | 40.3 (34-46) | 44.1 (39-48) |

The suspected difference was noise, but the uplink is probably worse. The cause is not isolated.

On virtual time, 200 calls with speech looped the first 120 s of that trace. Their picture did not get worse: gaps took 50.6 s at d0f57eb, whose assets e8733bb
embeds, and 49.3 s at 5d81efa. Their mean p95 delay of speech rose from 12.8 to 15.1 s at 81a0898. Of five parts of that commit, disabled singly, only
[holding late speech for reports](speech-repair.md#speech-beside-reports-on-a-narrow-downlink) matters: 12.6 s without it. It is kept, because the picture
needs it on a narrow downlink. It acts on the expert's speech, so it does not explain the browser's uplink.

## Figures of earlier builds

With two trials on four busy cores, e8733bb had a median first picture of 1.3 / 4.66 s at 60 / 600 ms, a steady call at 540p, and
recoveries of up to 1.36 s after a blackout at 600 ms. Build and load both differ from the series of 5d81efa, so the gain cannot be
assigned to the code. Some figures were better in its one or two runs: 93 and 98% of the expert's words on UMTS, against 80 to 89%,
and 99% of the field user's with outages, against 96 to 98%.
The plain page also varies between series: at 64 kbit/s it had a mean of 77% of the words in the earlier one, and 65% beside 5d81efa.

At 64 kbit/s, 2e9d4e3 had a mean of 59% of the words within 1 s, and on UMTS 21%.

At 2da97d6 the median recoveries at 60 / 600 ms were 0.30 / 0.97 s after a blackout of 8 s, 0.28 / 0.94 s after one of 20 s,
0.88 / 2.03 s after a new address, 0.37 / 0.85 s after a lost route, and 0.55 / 0.93 s with UDP blocked. At 720p the field and expert
browsers took 82 and 64% of a core, against the plain page's 65 and 44%. With PulseAudio devices, mouth to ear was 177 to 195 ms
against 166 to 170, and the first sound after a system unmute took 168 to 176 ms against 140 to 154.

With Firefox at one end and Chromium at the other, at 60 / 600 ms, in one run of the earlier build 808f56f:

| Fault | Firefox as field peer | Firefox as expert |
|---|---|---|
| Blackout of 8 s | 0.25 / 1.25 | 0.29 / 1.64 |
| New private and public address | 1.82 / 5.66 | 2.05 / 5.79 |
| Direct route lost | 0.41 / 0.81 | 0.33 / 0.95 |
| Packets over 1,000 bytes dropped | 0.51 / 1.03 | 0.69 / 0.72 |
| First picture, median | 1.14 / 3.98 | 1.37 / 4.58 |

A new address is slow there, because Firefox restarts ICE only through signaling.

With Go or Firefox at one end, files reached 16 to 17.3 Mbit/s at 60 ms and 7.7 to 7.9 Mbit/s at 600 ms in that build.

### Memory

Figures are the anonymous and shared PSS of each whole Chromium on the call page, in MiB, as the median and the maximum
of a period. Each table is one run, of 59f12b3 and deba5a8. Firefox is not measured.

The call has sound, video, and every 2 minutes a fault and a 5 MB file.

| Minutes | 0–10 | 10–20 | 20–30, hidden | 30–40, hidden | 40–50 | 50–60 |
|---|---|---|---|---|---|---|
| Field | 339 / 379 | 338 / 344 | 332 / 346 | 338 / 367 | 358 / 370 | 358 / 373 |
| Expert | 299 / 344 | 301 / 316 | 309 / 323 | 309 / 317 | 318 / 328 | 317 / 335 |

The file shared its cores with that call, moved at 1.3 to 2.9 MiB/s, and arrived identical.

| Saved MiB | Import | 0–256 | 256–512 | 768–1,024 | 1,280–1,536 | 1,792–2,048 |
|---|---|---|---|---|---|---|
| Sender | 346 / 363 | 384 / 427 | 368 / 381 | 369 / 378 | 382 / 386 | 384 / 400 |
| Receiver | 295 / 319 | 378 / 429 | 363 / 381 | 375 / 415 | 408 / 426 | 406 / 430 |

WebAssembly memory stays at 14 MiB, or 25 MiB while receiving the file. The hour's growth of 6% lies mostly outside it
and the JavaScript heaps, and its cause is unknown.
