# What counts as health

## Problem

Measurements of Chromium 156 showed that every signal the transport offers can look healthy on a frozen picture.

| Signal | Behaviour on a stall | Verdict |
|---|---|---|
| `connectionState` | `connected` for 5.5 to 7.1 s on a dead link; for all of 40 s when only large packets were dropped | Unused |
| RTP `bytesSent` | Grew by 0.63 to 0.67 MB on a dead link, with no retransmissions to subtract | Unused |
| `availableOutgoingBitrate` | Unchanged 2 s into a blackout; carried 6.9 Mbit/s onto a 0.5 Mbit/s path | Unused |
| `bufferedAmount` | Omits up to 2.3 MB in flight | Unused |
| `freezeCount` | 0 throughout a 40 s freeze | Unused |
| Frames decoded | Stops within 0.1 s, but the first frame after a repair was 2.3 to 9 s old | Used with capture time |
| Application acknowledgements | Small ones pass while video is dead | Used for files only |

## Frame age without synchronized clocks

| Option | Failure |
|---|---|
| Wall clocks | A clock step makes every frame stale, or a stale one fresh |
| Minimum offset over a sliding window | A queue that outlasts the window becomes the baseline, and a picture seconds old is healthy |
| Minimum offset for ever | After the sender's clock is suspended, or a move to a satellite link, no frame is fresh again |
| Minimum offset, raised only as far as a probe's round trip proves | Chosen |

A probe whose round trip exceeds the path's minimum by x was queued for at most x. If it appears later than that, the
baseline is too low by the difference. A standing queue adds to x, so it proves nothing.

## Thresholds

A video stall is 1 s without a fresh frame. One retransmission over a 600 ms link leaves a gap of about 750 ms, so a
shorter timeout would open attempts on ordinary loss. The wait for the timeout is not wasted: fast probing starts at
450 ms of silence, so the evidence for a step is usually complete when the stall is declared.

`degraded` comes at 14 s instead of 15 s, because the field peer's evidence is up to one heartbeat and one path delay
old, and timers run late on a loaded device.
