# The size of the picture, and what it costs

Call figures are from the browser benchmark, on a machine that was 60 to 90% busy unless stated. Each is one run of 75 s.

## A thumbnail at 100 kbit/s

Chromium spent 76% of the time in gaps over 1 s, and Firefox 98%. The planner never asked for less than 250 kbit/s, and the
size never fell below 320×180. First the encoders were measured alone, on the benchmark's scene at 15 frames/s, with a
target of 20 kbit/s:

| Size | Chromium: keyframe, rate | Firefox: keyframe, rate |
|---|---|---|
| 640×360 | 1.8 kB, 73 kbit/s | 5.5 kB, 125 kbit/s |
| 320×180 | 0.7 kB, 33 kbit/s | 2.3 kB, 64 kbit/s |
| 160×90 | 0.4 kB, 21 kbit/s | 2.3 kB, 53 kbit/s |

So an encoder has a floor for each size, and Firefox's stays high at any size. There the frame rate must fall too.

| Step | Chromium, in gaps | Firefox, in gaps |
|---|---|---|
| Before | 76% | 98% |
| The planner goes down to 40 kbit/s, and the size to 240×134 | 2.9% | 81%, 92% |
| Firefox is steered by timestamps, with the planner's old floor | 17% | 93% |
| Both | | 3.8% |
| Both, with the final rate controller | | 14% |
| The same, down to 160×90, and no growth on brief rises of the estimate | 0%, 2.5% | 15%, 65% |
| Speech sends no parity without spare rate, and a narrow link keeps its route | 0% | 1.9%, 8.8%, 13%; 15% and 25% with five runnable threads a core |

The first guess for Firefox was its keyframe at each new bitrate, and spacing those out changed nothing. A log of frame
sizes showed the cause: it gives a frame the bits for the time since the previous timestamp. After a skip of 1.5 s, a frame
planned at 330 bytes had 7 kB, which caused the next skip. The encoder now sees a clock that omits skipped frames. The same
behaviour is a way to set its rate: stretching that clock follows the plan within about 20%, for durations up to 0.8 s,
without any keyframe. Configuring half the bitrate with twice the durations halves its keyframes; a quarter gained nothing
more, and lost the upper range. Chromium ignores timestamps, and is reconfigured instead.

Firefox misses the goal of 5% in most runs. Before the last step, its video took only 5 to 15 kbit/s, yet the link's queue
overflowed from the join on, with 20 to 45% loss, while the peer sent 85 to 155 kbit/s. A smaller picture did not help. The
gaps that remain after the last step have not been analyzed.

## Fading links

A frame log on the UMTS trace showed two faults of the sender's own. After a step from 250 to 1,500 kbit/s, Chromium made
one frame of 42 to 57 kB, four times its budget, so increases are now limited for each frame. And after a gap, a delta frame
at the old size was four times as large as a keyframe at a fitting one, so the size now falls at once there. The two were
not measured apart from each other.

They did not bring that trace near its goal: the picture was over 1 s old for 47 s of 75. The largest part, 14 s, is a time
in which the uplink works but the downlink is full, so that no report arrives and no video leaves. On the AT&T trace it
was 6.2 s, with 5.5 s in gaps. After the last step above, on a machine that was 45% busy, the seconds over 1 s old and in gaps
were 42.5 and 42.2 on UMTS, 6.2 and 5.4 on AT&T, and 1.7 and 2.3 on Verizon.

## Processor time

By threads, in percent of one core, for 720p on an idle machine: Chromium's VP8 encoder took 58, and the engine's worker 15.
A profile of that worker gave all video code in script about 1.5, so only the encoder was worth attention.

Chromium gives a WebCodecs encoder four threads from exactly 1280×720 pixels on, and libvpx's threads spin while they wait
for each other. Encoding 1278×720 gets two. Six runs of each, side by side:

| Field browser | 1280×720 | 1278×720 | Plain WebRTC |
|---|---|---|---|
| Idle machine | 97–103 | 77–84 | 60–63 |
| Three calls on six cores | 100–132; 540p in three runs | 80–93; always 720p | 56–85 |
| PSNR on the idle machine, dB | 45.5–46.0 | 46.0–46.4 | 45.5–45.8 |

A benchmark of the encoder alone had hidden most of this gain in noise. `contentHint`, temporal layers and a variable
bitrate saved nothing. H.264 took 24 against VP8's 37 to 55, but Go peers expect VP8 by default.

The field browser is still a third above the plain page, and the expert about 60%. What remains is the engine's worker
with 15 to 17, the audio worklet with 3, and at the expert a WebCodecs decoder that takes 12 where WebRTC's takes 6.

## Larger pictures on narrow links

Chromium's VP8 encoder alone, 60 frames of the benchmark's scene. Cells are the PSNR in dB, and in parentheses the real rate where the encoder
could not keep the plan. The fast scene pans five times as fast. Bold is the size that the SDK had chosen.

| kbit/s | Scene | 90 lines | 134 | 180 | 270 | 360 |
|---|---|---|---|---|---|---|
| 40 | Usual | **26.6** | 27.5 | 28.3 | 29.9 (65) | |
| | Fast | **27.6** | 28.0 | 29.3 (60) | 31.0 (122) | |
| 64 | Usual | | **28.7** | 30.1 | 29.9 | 31.7 (88) |
| | Fast | | **29.4** | 29.5 | 31.0 (118) | 32.5 (197) |
| 150 | Usual | | | | **32.6** | 34.4 |
| | Fast | | | | **32.6** | 32.5 (194) |

The best size is about the largest that keeps the plan, and that depends on the scene. A larger fixed table would make fast motion skip
half of its frames. So the earlier sizes remain as the safe ones, and the SDK tries larger ones while the frames keep their plans, with a
backoff. From 250 kbit/s on, the earlier sizes were already the best.

| Whole call, one run each | Before: lines; frames/s; dB | After |
|---|---|---|
| A link of 120 kbit/s | 90; 14.3; 28.0 | 180; 13.3; 30.7 |
| A link of 220 kbit/s | 180; 14.4; 32.2 | 360; 14.4; 33.0, and 34.6 in a later run |

The first version also tried 180 lines on a link of 64 kbit/s, where the plans stay at their floor and half of the frames are skipped.
Skipped frames now count against a trial.

## AV1

With the SDK's rate control and a budget that changes by up to 40% every four frames, AV1 gained 0.8 to 1.5 dB on the usual scene and 1.4 to 3.3 dB
on the fast one. On the usual scene, the 95th percentile of its frames was 1.9 to 2.3 times the budget, against 1.2 to 1.4 for VP8. Its keyframe at 180 lines is
twice as large, and it takes about 1.7 times the processor time. In whole calls, one run each:

| Link | VP8 | AV1 |
|---|---|---|
| 10 Mbit/s: dB; the field browser's CPU, % | 45.4; 92 | 45.6; 99 |
| 220 kbit/s: dB | 34.6 | 36.7 |
| 120 kbit/s: dB | 30.7 | 31.9 |
| AT&T trace: seconds over 1 s old; in gaps; on thumbnails | 6.9; 6.6; 2.5 | 6.2; 6.3; 4.9 |
| 64 kbit/s: the same | 1.6; 1.3; all | **6.0; 3.6**; all |

It is an option and not the default, because the last row is worse and the time on thumbnails doubles on the trace. Single runs prove neither.
The likely way to make it the default is a quantizer for each frame instead of a bitrate, and VP8 below about 100 kbit/s.
