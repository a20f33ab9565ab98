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
