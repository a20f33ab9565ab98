# The least share of a link that files get

After a flap, video and files share a link whose estimate is still rising. The p99 save gap of the regional flap was
5.5 s at c525ea2 and 6.8 s at 7c56846, and rose between d7be3a1 and b27ff4b. At 40,000 sessions it was 8.6 to 10.6 s,
against a target of 8 s. A larger `MinFileShare` was the first candidate for a fix.

| `MinFileShare` | p99 save gap, mean of 8 seeds at reduced scale | p99 excess freeze |
|---|---|---|
| 0.15 | 6.7 s | About 0.39 s |
| 0.22 | 6.9 s | About 0.39 s |
| 0.30 | 5.8 s | About 0.39 s |

The gap does not fall steadily with the share, so the cause had to be elsewhere.

## Cause

Every worst session was one of four on a GEO uplink of 2 Mbit/s. Their timelines showed three steps:

1. Growth began to double just as the flows reached the rate of their last drain. Every 7 s they queued 400 ms together.
2. The drain left the slowest flow at 260 kbit/s, which is the video's minimum, and it regained 16 kbit/s in each loop delay.
3. A file there got 15%, so a chunk took 13 s. At c525ea2 it got 30% on top of the minimum bitrate, whatever the estimate.

## Options

`BenchmarkSiteFiles`, 12 seeds: the mean of each run's longest save gap with two files among four calls on GEO, and the
fresh frames when five calls with files overload that link. A row with a dash adds to the third.

| Option | Save gap, s | p95 frame delay, ms | Fresh frames in overload |
|---|---|---|---|
| Before | 8.8 | 336 | 89% |
| No doubling until 10% above the last shared rate | 8.8 | 248 | 90% |
| And growth of 1.5% instead of 3% there (kept) | 9.0 | 231 | 90% |
| - A hard floor of 480 kbit/s early in a drain, and 170 kbit/s reserved for files | 5.7 | 228 | 86% |
| - The same, and fast growth back to that floor | 5.5 | 229 | 75%, with stalls |
| - The rate drains as usual, but the limit falls by only 10% below 500 kbit/s | 7.1 | 189 | 94% |
| - The same, and a file that starts raises the limit by its reserve | 6.7 | 194 | 94% |
| - The same, with 4% instead of 10% | 6.3 | 191 | 91% |
| - Chosen: 5% below 510 kbit/s, and a reserve of 180 kbit/s | 5.8 | 191 | 90% |

The last four rows also keep the video's full share while the flow is near its last shared rate. Before, that share rose
from 80% to 100% at the moment when the queue began. Alone, this lowers the frame delay to 271 ms but raises the gap to 10.7 s.

`MinFileShare` is now 0.2. In the overloaded site that gives 8.7 instead of 10.0 s, for 1.6 points of fresh frames.

In real time, 160 GEO sessions in sites of four, with 40% files and half of them in the flap, ran once on each build:

| Build | Save gap p50, p99, s | Saved, kbit/s | Video, kbit/s | p1 fresh frames, unaffected |
|---|---|---|---|---|
| c525ea2 | 6.4, 7.6 | 117 | 365 | 99% |
| 30ef961, in virtual time | 6.1, 11.6 | 117 | 342 | 94% |
| fa46543 | 4.9, 6.8 | 175 | 324 | 94% |
