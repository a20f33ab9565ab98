# Link shaper

## Problem

A full run has 80,000 peers behind about 67,000 links, each with its own queue, loss, NAT and timed faults. The test
machines have no netem, and `demo` has to run without privileges. Signaling must cross the same links: after an
outage, TCP's backoff decides when a WebSocket works again, and a shaper that spared it would flatter every result.

## Choices

**Queue.** A timer for each departure and another for each arrival is the plain design. Computing the departure on
entry halves the timers but is wrong once `link_set` changes the rate. So each direction has a service curve, the
bytes it could have carried so far, and a packet departs at a fixed level of that curve. Rates, traces, capacity 0
and a half-sent packet are then one case, and a direction needs one timer whatever its backlog.

**TCP.** Not measured against each other:

| Option | Verdict |
|---|---|
| Delay the bytes of a real connection | No backoff: the stream would resume as the link returns |
| A complete user-space stack | A large dependency, and a stack per peer |
| A model of both ends, proxied to a real connection | Chosen: about 400 lines |

In the model, at 100 ms RTT, a message written as a 5 s outage begins arrives after 9.35 s, and a dial begun with a
3.5 s outage takes 7.1 s. An MTU black hole costs 2.1 s.

**Reading sockets.** `BenchmarkWorkerLoad`: 1,000 sessions, 30,000 five-record datagrams/s across both links,
`GOMAXPROCS=1`, three alternating 5 s runs on a busy 32-core AMD EPYC VM.

| Reader | CPU per datagram | Peak memory |
|---|---|---|
| A goroutine and a 64 KiB buffer per socket | 24.5, 27.0, 28.9 µs | 164-166 MB |
| One epoll goroutine (default on Linux) | 21.2, 22.3, 25.2 µs | 18-19 MB |

The gain is memory; it was a wrong guess that epoll would also save much CPU. With epoll, p99 lag was 2.5, 13.8 and
7.3 ms. The other reader showed 1.25 ms, but cannot measure the time before a read.

## What went wrong

The plan was 2,000 sessions per core. At 60,000 datagrams/s both readers saturate one core, at 18 µs per datagram.
System calls take 57% of that and `sendto` alone 43%, so the limit is the kernel's loopback path. Handing direct
traffic from link to link in memory would avoid it, but was not built: peers would no longer use real sockets.

That run also showed a hole in the lag figure. Timers were 180-260 ms late at p99, yet only 62-67% of the datagrams
had been delivered after 5 s; the others were waiting in kernel buffers, which nothing measured. Every 16th read now
compares the kernel's receive timestamp with the clock, and the worse of timer lag and read lag is reported.

## Readings of the format

- `loss_burst: 1` is taken literally: two packets in a row are never lost (up to 50% loss). This is kinder to forward
  error correction than independent loss.
- `link_down` drops queued packets but not those already propagating. Dropping both would turn a 0.3 s outage on a
  600 ms link into 0.6 s.
- The links of a site share one draw of `spread_s` and `for_s`. With separate draws, a site with two links might never
  be offline.
- `slice` and `relay_only` count sites, so the 20% of `regional-flap` are 7,961 sessions.
- Shares are exact counts from a shuffle. A draw per site would often leave a set empty at scale 0.01.
