# Ordinary IP cameras

## Parameter sets

`examples/rtspfield` kept one SPS and one PPS, and removed those of predicted frames. A second PPS gave no picture. Every forwarding program needs the same logic, so
`ForwardFrame` now keeps the newest set of each ID and finds the keyframes, and the RTSP client is the package `client/rtspcamera`.

## A stall that the timestamps omit

After a stall of 2 s in which the RTP clock stopped, the picture was `video_late` until the drift allowance of 0.1% had absorbed it, half an hour later.

| Option | Verdict |
|---|---|
| Remove any steady lag | A queue in this RTSP session can be steady too |
| An `OPTIONS` request as evidence | Not built. A server may answer it ahead of its own queue of packets |
| A second session beside the first | Not built. It avoids the wait for a keyframe, but many cameras limit their clients, so the next option is needed anyway |
| **A new session, once the lag of a stall is steady** | Chosen for a camera without sender reports. The round trip of its requests counts as age |
| **The skew between two sender reports** | Chosen otherwise. It needs no interruption |
| Follow sender reports always, which would also cure a slow clock | Rejected. A restreaming server writes its own, so the growing queue of [the slow clock's entry](bug-rtspfield-slow-clock.md) would be live |

A step of the timestamps used to reset the lag, and so hid a queue. It now keeps it.

## Rare and large keyframes

The seconds without `healthy`, in the simulation at 15 frames/s. The outage lasts 3 s, and is counted from its end.

| Round trip and link | Camera | Reload, before and after | Outage, before and after |
|---|---|---|---|
| 60 ms, 4 Mbit/s | 1 Mbit/s, a keyframe every 20 s | 4.3, 3.8 | 4.8, 1.1 |
| 100 ms, 2 Mbit/s | 700 kbit/s, every 10 s | 4.2, 3.5 | 3.1, 1.6 |
| 600 ms, 4 Mbit/s | 600 kbit/s, every 20 s | 10.4, 9.6 | 5.3, 2.1 |
| 600 ms, 4 Mbit/s | 1 Mbit/s, 120 kB every 2 s | 8.1, 6.9 | 2.9, 2.9 |

The gain after an outage comes from not discarding stale fragments. For a planned encoder that brings a fresh keyframe, but here it rewound to the old one. The gain after a
reload comes from using the whole rate instead of 80%; that reserve lets planned frames shrink in time, which forwarded ones cannot.

The guess that the replay dominates on a satellite link was wrong. A new path starts at 400 kbit/s and grows by about a quarter in each round trip, whatever the keyframe interval. Keeping the
old path's rate would cure that, but estimates must be reset with the path. Only the camera can shorten a replay, so it is now asked for a keyframe by RTCP.

A browser replaced a decoder that held a frame for 1 s, which rewinds a replay that arrives faster than it decodes. It now does so only if the decoder is slower than real time.
A Go expert still drops to a keyframe once 64 frames wait for its decoder.

A keyframe that takes the link over a second is a real gap in the picture. It read as `video_stalled`, and now has the reason `low_bandwidth` with its cause.

## Naming the cause

A new reason would make an earlier expert climb the ladder, since it would not know that the camera is at fault. So the reason stays `capture_stalled`, and a heartbeat carries up to
160 bytes of text every 2 s. A camera with B-frames used to show one picture at each keyframe, which made the cause flicker; its keyframes are now refused too.

## Pauses

Only the browser SDK withheld 250 ms after a resume. The engine now does so for every source, with 500 ms for a camera that also encodes and transmits. That figure is an assumption; no real camera was measured.
