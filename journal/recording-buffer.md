# The device's buffer, which fills a recording's gaps

The planner skips pictures before they are encoded, so after an outage the device had nothing to upload.

## What to keep

These were compared by reasoning. Only the last was built.

| Option | Problem |
|---|---|
| Keep the live frames, and encode only the skipped pictures | An outage is noticed 0.6 s late, and the frames until then refer to stored ones, so an upload would depend on the SFU's last frame. During the outage the live encoder makes a small keyframe every 0.3 s, between which another encoder's frames cannot be decoded |
| Keep raw pictures for some seconds, and encode on demand | A 720p picture has 1.4 MB. A dead SFU, or a store that is down, shows a gap up to 80 s later |
| **A second encoder for every picture, with a keyframe in each second** | Its processor time, for the whole recorded call. An upload repeats up to 1 s at each end of a gap: 7 to 13 of 912 pictures after 60 s |

A forwarded camera's own frames already are such a stream. The unit of deletion and upload is the group from one keyframe to the next.
A group is written as chunks of at most 1.25 s, because a camera's keyframes may be 10 s apart and a crash may lose only 2 s.

The chunks' names are the whole index, so no write can contradict another. A later instance does not know what the SFU has stored, and uploads
every chunk that it finds; normally that is the last 4 s. The flag is in the device's state, because an instance that restarts in an outage hears of no SFU.

The live stream starts later and stops earlier than the buffer's, at each start, pause and leave. Without a tolerance of 0.5 s at those edges
every call would upload its last second, and a leave on a metered uplink would never finish. Inside a stream there is no tolerance, or the start of an outage would be lost.

## The lowest priority

A background transfer is suspended, as by a pause, while any other runs. The send buffer then never has both kinds, and the order, the read-ahead and the
windows needed no change. Both ends leave it out of their file health: otherwise a starved upload is `file_stalled`, which starts the ladder.

The first version let it take whatever the video left, without the files' minimum share. On links of a constant rate that cost nothing (30 outages of 6 s on
each of four links from 0.4 to 4 Mbit/s: the same median gap, and a picture age within 10 ms at the 95th percentile). That guess was wrong for recorded links,
where the spare fifth of the estimate is the margin for the next fade.

The figures are from `everyday-links` on virtual time with `experts: 1`, 86 calls and seeds 1 to 3. The simulation was patched for the measurement to start the recording and
to give the device a buffer; scenarios have no such option.

| Median video rate, kbit/s | UMTS | AT&T |
|---|---|---|
| Not recorded | 549, 633, 686 | 863, 813, 793 |
| Recorded, without a buffer | 540, 624, 668 | 834, 790, 764 |
| Uploads take what is left (seed 52 only; not recorded: 500 and 810) | 506 | 677 |
| They wait while the video uses over half of the estimate and is below its maximum | 507, 553, 618 | 760, 784, 727 |
| **They also wait while the estimate is below the maximum bitrate** | 538, 622, 670 | 836, 795, 764 |

The second rule alone failed because a planner that skips frames looks like video that is limited by its content.
The price of the last is that a slow link uploads only after the call. The remaining 2 to 4% is there without a buffer too; the guess that the SFU's keyframe requests caused it was [wrong](#the-cause-of-the-2-to-4).

That scenario's goals are for direct calls, and 11, 8 and 5 of its 21 are missed through an SFU without a recording. With one, 13, 9 and 7 are. Five results of the three
seeds changed from met to missed on the narrow satellite link (8 calls), and two others changed, one each way, among the rest.
With 90 calls on that link the mean excess freeze was 1.34 s without and 1.38 s with the recording, and the 99th percentile missed its goal in both.
Delaying the SFU's keyframe request until 5 s without a gap gave 0.81 s there. That is one seed of a long-tailed measure, so it was not adopted.

`regional-flap` with 50 calls, of which 46 lose their link, met all 15 goals with and without the recording: the largest excess freeze was 0.060 and 0.075 s.

## The cause of the 2 to 4%

Each suspect was removed in turn, with 12 calls on the AT&T trace and seed 1, on virtual time.

| Variant | Mean video rate, kbit/s |
|---|---|
| Not recorded; recorded | 774; 754 |
| Without the device's buffer | 756 |
| Without the recording among the SFU's viewers | 754 |
| Without the periodic status | **772** |
| After the fix: not recorded; recorded | 779; 781 |

Without the keyframe requests, 20 such calls had 766, 780 and 734 kbit/s on seeds 1 to 3, against 768, 776 and 736 with them.
The status has about 100 bytes and travels downlink. But the device confirms it, and any message record gave its route the short queue and the small bursts that keep a pointer responsive.
A receipt every 2 s renewed that for the whole call. Receipts no longer count, in any call.

## The pictures behind the keyframe that ends an outage

In four outages of 60 s in Chromium, the camera delivered 900 pictures each, and 0, 0, 3 and 1 were missing, all in the last 0.2 s. Go loses the same ones, and its test allowed for them.
The live video returns with a keyframe from just before the link's return, and then skips pictures, which cannot be inserted between live frames.
The SFU now begins its next durable interval only at a keyframe that it requests 3 s after the gap, and the assembly omits a live run that uploads cover.
The price is 3 s more of upload for each gap, and one keyframe after an outage. In `regional-flap` with 86 calls, the excess freezes of seeds 1 to 3 were identical with and without this rule.
With it, three outages in Chromium lost none of 900 pictures, nor any in the 3 s after them. Three more lost 10 to 15, all within one burst of steal time of up to 25%.

## What remains

Seeds 801 to 803, not recorded and recorded, after both changes:

| Result | Not recorded | Recorded |
|---|---|---|
| Median video on UMTS, kbit/s | 611, 586, 709 | 607, 590, 705 |
| On AT&T | 790, 809, 848 | 797, 805, 845 |
| On the narrow satellite link | 89.2, 88.6, 89.8 | 87.9, 86.4, 88.2 |
| After the flap | 1,413, 1,474, 1,498 | 1,390, 1,408, 1,476 |
| Excess freeze on Verizon, p99, goal 1.5 s | 0.99, 2.65, 3.28 | **3.20**, 3.15, 2.65 |
| Longest gap at policed sites, p99, goal 2 s | 1.15, 2.00, 1.27 | 0.99, **2.34**, 1.12 |
| Median file rate after the flap, kbit/s | 966, 926, 1,143 | 965, 856, **800** |

The bold results are the goals that recording turned into misses. The first two are the worst of about 20 calls, and vary as much between seeds.
The flap's video and file rates are probably a real cost: an upload yields to its own device's video and files, but competes with the neighbours at its site as any file does. A scavenger rate for it was not built.

## Mistakes

- The first commit parsed the SFU's JSON status in package `call`. That linked `encoding/json` into the browser's engine, which grew from 1.46 to 1.59 MB and over its limit. The status became binary.
- A test required every picture until the link's return, and failed for one. The live video returns with a keyframe from just before, and the planner may skip the picture behind it.
  A single skipped picture cannot be inserted between live frames, so a recording is complete only up to the live frame rate.
- An offer that the engine refused counted as a failed upload, so an application with too many unfinished transfers would have emptied the buffer in 9 s.
