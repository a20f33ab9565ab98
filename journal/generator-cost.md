# The generator's CPU per session

At 5 ms of CPU per session-second, 40,000 sessions need 200 cores. The aim was 2 ms.

## The profile

400 sessions of `regional-flap.yaml` without events, `--byte-scale 0.02`, one worker: system calls 23% (`sendto` 15%),
`Engine.Advance` 12%, the shaper's timers 7%, the Go scheduler 6%, allocation and collection 8%. The rest is flat, and
its hottest lines are the first access to some object, which suggests cache misses. A session sent about 28 datagrams
a second: 12 of video, 7 heartbeats, 7 acknowledgements and 2 of segments. Each is handled four times, milliseconds
apart. So the levers are fewer events and larger batches, not faster functions.

## Changes

Every figure comes from a shared 32-core VM at a load average of 70 to 150. Each pair ran at the same time, once.
Nearly all runs exceeded the lag limit, and a starved worker's estimators lower the video rate, which also lowers its
cost. The table therefore gives the median video rate too. **These pairs do not establish the size of any gain.**

| Change | ms per session-second | Video, kbit/s | Kept |
|---|---|---|---|
| A 3 ms tick, with one thread | 2.85 to 2.84 | 1,246 to 1,309 | At 2 ms; socket polling needs it |
| Raw `sendto` and `recvfrom` | 2.34 to 2.07 | 699 to 600 | Yes |
| The client's timer follows a later deadline | 2.25 to 2.23 | 289 to 433 | Yes |
| Huge pages for the heap | 2.54 to 2.43 | 781 to 980 | No: it relies on the runtime reusing a freed range |
| Together: peer timers on the shaper's goroutine, tick, raw calls, GC at 300%, heartbeats sent with payload | 3.44 to 2.76 | 952 to 607 | Yes |
| The same, with a video minimum of 1,400 kbit/s | 4.63 to 2.85 | 1,475 to 1,229 | |
| The same, at 100 sessions; the only pair within the lag limit | 4.70 to 4.61 | 1,486 to 1,483 | |
| Sockets polled on the tick | 2.87 to 2.68; 2.85 to 2.70 | 558 to 649; 1,229 to 1,106 | Yes |

## Costs and wrong guesses

- One goroutine now does most of a worker's work, so a worker is limited to about one core. A starved one loses more
  video than before: 220 against 616 kbit/s at 400 sessions. Use more workers, not more threads.
- The tick adds up to 2 ms at each link and socket. It counts as lag, as late peer timers now do.
- Heartbeats leave every 230 to 300 ms, so slightly more are sent.
- `Advance` after every event looked like the main cost, and is an eighth.
- With `GOMAXPROCS=1` and real fsyncs, workers at 45% CPU had a p99 lag of 104 ms. The likely cause is that a blocked
  disk call keeps the only processor until the runtime retakes it. That was not reproduced.

## Why a few workers lagged

With two uplinks, 21 of 624 workers lagged in a full-scale flap, and so did eight WebRTC scenarios on 8 cores. That flap's
report was not kept. One of 10,000 sessions was, in which 4 of 144 lagged. Four causes were found.

**Hashing.** The lagging workers had a median lag of 1.5 ms, so they were not saturated. An execution trace of
`backup-bytes.yaml` showed the shaper's goroutine runnable for 100 to 180 ms at a time, behind peers that hashed whole
files in time slices of 20 ms. Reads of a file now yield first. In that scenario's first 15 s on WebRTC, the p99 lag fell from
324 to 3.5 ms and the longest from 1,153 to 13 ms (one run each). A limit on the read rate was rejected, because it would
delay each transfer's start.

**Starved reads.** Between two batches of 128 timers, the shaper read one datagram from each socket. In a busy period that is a few
hundred a second, and a WebRTC file sends 1,200, so a short delay grew into a long backlog on that one socket. It now drains the sockets.
With 160 sessions on a worker at 0.8 core, three pairs gave a p99 lag of 119, 249 and 217 ms before, and 47, 56 and 33 ms after. The
longest fell from 517, 1,035 and 415 to 183, 105 and 58 ms.

**Placement.** Sites went to workers in turn, although sessions differ widely in cost:

| Session with two uplinks, 12 Mbit/s together | `udp` | WebRTC |
|---|---|---|
| Video, ms of CPU a second | 3.3 | 11 |
| Video and files | 13 | 63 |

In the 10,000-session run the busiest worker used 0.58 to 0.84 core and the mean 0.42. Package `balance` now assigns sites
during the joins, by estimated cost and measured speed. In its model of machines that differ by a factor of 2, loads end within
25% of each other. Moving a running site was not built: its sockets and engines cannot change process.

**Saturation.** The WebRTC flaps had 200 WebRTC sessions and 200 others, which need 3 to 5 cores, beside six nodes on 8
cores. Their median lag was 4 to 14 ms. A run now prints its estimate.

## A second pass over the cost

The profile is still flat: 33% kernel, of which half is thread switches, and 25% `Engine.Advance`. Each pair ran at the same
time: one worker with 100 sessions of `regional-flap-two-uplinks.yaml`, 5% on WebRTC. All runs were valid, at 1,500 kbit/s.

| Change | ms per session-second | Kept |
|---|---|---|
| Huge pages for the heap | 5.87 to 5.37 | Yes. If the runtime stops reusing the range, only this gain is lost |
| The same, with no allocation for queued datagrams or undo records, one history lookup for each frame, and a raw `epoll_wait` | 6.84 to 6.24 | Yes, although the additions show no gain of their own |
| One thread instead of two | 5.99 to 4.90 | As advice for remote workers |
| Peers' disks on tmpfs | 5.55 to 5.54 | Only because one thread needs it |
| Profile-guided optimization | 4.93 to 4.85; 5.23 to 5.34 | No |
| All of these | 6.45 to 4.98; 6.93 to 5.23 | |

The flap's peak is about 15% above the steady cost. On two real 8-core machines, 14 workers carried 1,440 such sessions
at 5.3 ms each, with a p99 lag of 10 ms.

Two larger savings were not built, because they make the load less real. Passing direct traffic between a session's peers
in memory would save about 12%. A 4 ms tick would add delay to every measured recovery.

At full scale, 68 machines then carried the two-uplink flap validly, where 104 had not. Its 474 workers used 245 cores, or 6.1 ms a
session-second, and the slowest had a p99 lag of 49 ms, just within the limit. In each second the busiest worker still used about 0.85 core, against a mean of 0.52.

## How few machines suffice

A 40,000-session flap had used 67 generators of 8 cores, with 597 sessions each. The guess was that more workers than cores would let the
kernel even out the load, so that 40 machines would do. One machine ran the flap at 0f6d80f, with TLS and 5% WebRTC, against nodes on other machines:

| Sessions | Workers | Cores: workers; whole machine | p99 lag of the slowest worker, ms | Median video, kbit/s |
|---|---|---|---|---|
| 1,000 | 8 | 5.9; 7.4 | 52 | 1,358 |
| 1,000 | 12 | 5.9; 7.3 | 65 | 1,340 |
| 1,320 | 15 | 6.0; 7.7 | 169 | 608 |

All three runs were invalid. Further workers only add lag, and the network tunnel takes 1.4 cores. Video falls before the lag limit is reached, so
a run near that limit understates the product. The profile was still flat, with `sendto` the largest item at 15 to 20%, and nothing was changed.
A relay with a quarter of its share used 0.13 core and its tunnel 0.29, which ruled out relays of 2 cores for `server-loss.yaml`.

## The SFU's rounds in the generator

The peers can advance once for each batch of the shaper, as the [SFU's legs](sfu-cost.md) do in a round. With 100 sessions, 5% of them on WebRTC, that changed nothing:
0.45 and 0.49 core before, 0.46 and 0.47 after. The `udp` transport already delivers a burst as one event. With 30 WebRTC sessions, two alternating pairs gave 0.49 to 0.38 and
0.38 to 0.31 core, so only those sessions use it. The cost of the large runs, which are mostly `udp`, is therefore about the same.
