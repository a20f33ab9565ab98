# The SFU's cost for each viewer

## Problem

The target is 640 viewers of 1.5 Mbit/s on one core, twice LiveKit, at 300 kB each. A benchmark with one call gave 10 millicores for each leg, but mostly measured a process that wakes up.

`BenchmarkSFUViewersPerCore` in `test/acceptance` runs 42 viewers in six calls on one SFU, over WebRTC on loopback. The peers and the SFU shared three cores of a busy machine, where equal builds differed by 20%.

## Profile at the start

Another job disturbed this run, and its viewers got only 0.9 Mbit/s.

| Share of the CPU time | |
|---|---|
| `sendto`, once for each packet | 24% |
| `Engine.Advance` | 25% |
| The Go scheduler and the poller | 10% |
| Reports from viewers, without their `Advance` | 7% |
| SRTP | 6% |
| Fragmenting a frame for each viewer | 3% |

## Changes

| Build | Viewers on one core, each run | Resident kB for each viewer |
|---|---|---|
| Start | 98, 105, 86 | 1,650 to 1,820 |
| GSO for each burst, and read buffers of 2 KiB | 107 | 700 |
| The same, after standby legs, forwarded tracks and 40% more thumbnails were added | 101, 94 | 700 to 720 |
| Also no `Advance` for a viewer who got nothing | 100, 105 | 680 |

**The memory gain is clear, and the CPU gains are within the noise.** Each socket's reader had a buffer of 64 KiB on its stack. In the profiles, GSO cut the socket writes from 27% to 13% of the time, and the needless calls of `Advance` had been under 6%.
The live heap is 280 kB for each viewer.

One fragmentation for all viewers was not built, because it can gain at most 3%.

## What remains

The target is missed six times over. No function above has more than a quarter of the time, and even trivial ones show up, which suggests cache misses after each wake-up. That was not confirmed with counters.
The next step is one event loop for each core, which reads all sockets and advances each leg once in a tick of a few milliseconds. Measure it on an idle machine with enough viewers to fill a core, since 42 fill less than half.
