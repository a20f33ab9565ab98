# Playing late speech and catching up

## Problem

The browser's playout queue discarded whatever was over 120 ms late. With a pause of 1.5 s every 10 s, a recognizer understood
80% of the words, against 96% with a plain WebRTC page, which buffers 1.6 s and so delivers only 17% within 1 s.

## Method

The real queue ran in Node.js on the benchmark's scripts, after Opus at 24 kbit/s, with arrival times computed from the
benchmark's link timetables. PocketSphinx scored the output. Each cell is the percentage of words understood in the male and the
female voice, then the percentage of all words within 1 s. A cell has about 200 words a voice in the first table and 300 in
the second, so one point is noise. A perfect link gave 100 and 96.4.

| Option | 10% burst loss | Pause | Outage | UMTS | AT&T |
|---|---|---|---|---|---|
| Play late, catch up, replay up to 400 ms | 100, 98.2; 99 | 100, 97.0; 82 | 100, 95.8; 66 | 94.2, 91.0; 37 | 100, 95.8; 83 |
| No replay | 99.5, 98.2; 99 | 97.9, 94.6; 82 | 99.5, 96.4; 69 | 93.7, 89.8; 36 | 99.0, 98.2; 85 |
| Replay up to 600 ms | 100, 97.0; 99 | 100, 97.0; 82 | 100, 96.4; 64 | 93.7, 92.2; 37 | 98.4, 94.6; 82 |
| Only pauses shrink | 99.5, 97.6; 98 | 99.5, 97.0; 71 | 100, 93.4; 52 | 96.3, 88.6; 28 | 100, 95.8; 78 |
| A buffer of up to 700 ms, not 400 | 99.0, 98.2; 99 | 99.5, 97.0; 81 | 100, 95.8; 66 | 95.3, 93.4; 36 | 100, 97.6; 84 |
| Timely: a backlog of at most 1 s | 100, 97.6; 99 | 91.6, 86.7; 89 | 89.5, 82.5; 86 | | |

| Option, with faster repair after an outage | Pause | Outage | 600 ms with 5% loss |
|---|---|---|---|
| Replay 400 ms; pauses below -46 dBFS keep 80 ms | 99.3, 97.4; 81 | 99.0, 95.6; 68 | 99.0, 94.8; 87 |
| Replay 300 ms | 99.3, 97.4; 82 | 98.3, 96.3; 69 | 99.0, 93.7; 87 |
| Pauses below -40 dBFS keep 60 ms | 99.0, 95.6; 81 | 99.0, 95.2; 71 | 99.3, 95.6; 88 |
| No replay and no wait for more sound | 97.6, 95.9; 84 | 98.0, 95.6; 70 | 98.0, 94.1; 90 |

## Decisions

- **Late speech is the default.** The timely policy gains 7 to 20 points within 1 s and loses 8 to 13 points of words, which
  the listener can never get back. It remains available as a small `maxAudioDelay`. The UMTS rows used a bound of 10 s, and
  their p95 delay was 12 s with the link's own share, so the default must be longer.
- **A cut word is replayed,** from the quietest moment of its last 300 ms. That gains about two points on the pausing link, and
  costs two within 1 s after an outage. It can repeat a short word, as a person who was interrupted does.
- **Speed matters more than expected.** Shrinking pauses alone left 11 to 14 points fewer within 1 s, and 1.25 times cost no words.
- **Pauses** are below -42 dBFS and keep 70 ms, between the two measured settings.
- **The buffer follows the third highest peak of 20 seconds,** so one stall does not lengthen it. Peaks are relative to the least
  transit time of their moment. Absolute ones turned a clock drift of 0.5% into over 80 ms of buffer.
- **Route and buffer share a budget of 330 ms.** A larger buffer gained about a point, on UMTS only.

## Time-stretching libraries

| Library | Why it does not fit |
|---|---|
| signalsmith-stretch 1.3 | An AudioWorkletNode of its own with 114 kB, whose spectral method always delays the sound |
| SoundTouchJS 2.1 | A stereo pipe that needs a whole sequence and its seek window queued before it produces output |
| Sonic, as @echogarden/sonic-wasm 0.2 | The right method, but a second WebAssembly module behind a wrapper that was made for one application |

None was measured. A clean call has 20 to 40 ms queued, and none of them conceals a gap. Concealment needs a search for the
pitch period anyway, and with that search, removing or repeating a period is one cross-fade.

Opus's own concealment is not used. A packet that is late still arrives, and the decoder's state must not have moved on.

## Codec and silence

Chromium's encoder and decoder, offline, on 573 words of the female voice:

| kbit/s | Packet, ms | Mode, complexity | Silence withheld | Words, % |
|---|---|---|---|---|
| 24 | 20 | voip, 5 | No | 95.6 |
| 24 | 20 | voip, 5 | Yes | 95.6 |
| 24 | 20 | voip, 9 (chosen) | Yes | 96.7 |
| 24 | 20 | audio, 5 | Yes | 97.2 |
| 32 | 20 | voip, 5 | Yes | 96.3 |
| 32 | 20 | voip, 9 | No | 97.0 |
| 16 | 40 | voip, 5 | Yes | 95.6 |
| 16 | 40 | voip, 9 (chosen for slow routes) | Yes | 96.3 |

The differences are close to the noise. Withholding silence costs no word and saves 21% of the packets of a user who talks
all the time, and 90% of a listener's. With libopus in FFmpeg the male voice lost 2.6% at 12 kbit/s and 0.9% at 16, so the
slow format rose from 12. Its packets shrank from 60 to 40 ms, because WebKit's decoder returns at most 2,048 samples.

Choosing the audio mode from that table was a mistake, since it had one voice. In calls, the means of three runs were:

| Mode | Male voice: clean, burst loss, pause, outage | Female voice: the same |
|---|---|---|
| audio, 5 | 96.4, 97.2, 96.0, 96.6 | 95.9, 96.9, 96.5, 96.5 |
| voip, 9 (chosen) | 98.7, 97.8, 98.6, 99.0 | 97.3, 95.4, 92.2, 95.7 |

With a bound of 700 ms, real calls understood 87% with pauses, 86% with outages and 47% on UMTS, in one run each.
