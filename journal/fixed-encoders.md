# A camera that encodes by itself

## Problem

The planner keeps a link free of backlog by skipping pictures before they are encoded, and repairs a broken chain by asking
for a keyframe. A camera's own H.264 allows neither. Each skipped frame cost the rest of its 2 s group: 25 frames/s fell
to 8 at 1% loss, and since nothing was encoded for a plan, the status blamed `capture_stalled`.

## Options

| Option | Verdict |
|---|---|
| Decode and encode again | Follows every plan, and remains right for a link that is slower than the camera. It costs a core, which is why people want the camera's stream |
| Bypass the planner and queue every frame | The queue is unbounded on a slow link, and each restart of the chain still waits for the next keyframe. Not built |
| **Keep the current group, and let the planner pace it** | Built. A skip becomes a delay, a keyframe request becomes a resend of the group, and each new keyframe drops what still waits |

The third uses only the planner's two answers, so every change to rate control applies to it too.

## Results

In virtual time, with 25 frames/s, a keyframe of ten times the size every 2 s, and three seeds of 60 s:

| Link | Camera | Fresh frames | Longest gap | Delay above the link's, p95 |
|---|---|---|---|---|
| 4 Mbit/s, 100 ms, 1% loss | 1 Mbit/s | 100% | 0.22 s | 0.11 s |
| Cellular, with burst loss and jitter | 1 Mbit/s | 100% | 0.25 s | 0.12 s |
| Geostationary | 600 kbit/s | 100% | 0.73 s | 0.13 s |
| 10 Mbit/s, 60 ms, 1% loss | 4 Mbit/s | 99.9% | 0.29 s | 0.15 s |

The guess that any slower link still gives fresh frames in each group was wrong. At 80% of the camera's rate it does. At
60% the keyframe alone takes most of a second, and the longest time without a fresh frame was 5.7 s. Nothing but a lower
bitrate in the camera cures that.

While no route answers, the forwarder asks for no plan. The planner would answer with a standby keyframe, which here means
rewinding up to 2 s for a pause of the link that the frames in flight would have survived.
