# Relay: the forwarding path

After a flap a relay carries about 900 Mbit/s, or 95,000 packets/s. On Go's own sockets, with a goroutine per
allocation, that takes most of a core, and the wakeups cost more than the packets. The earlier spike reached 1.7x
coturn for bursts sent as separate writes, and 1.4x paced, with epoll, recvmmsg, sendmmsg and GSO.

Unless marked busy, figures are medians of 3 alternating runs of `go run ./bench/relay` on an otherwise idle AMD EPYC
guest: loopback, one core, 1,000 allocations, 1,200 bytes. Runs still differ by up to 25%.

## Each technique alone

| Engine | Overload, bursts (k packets/CPU s) | Overload, paced | 30,000/s, bursts (µs/packet) | 30,000/s, paced |
|---|---|---|---|---|
| coturn 4.6.1 | 128 | 124 | 11.9 | 17.9 |
| portable (the `baseline` engine) | 135 | 118 | 14.8 | 24.3 |
| epoll, one message per call | 115 | 113 | 11.7 | 18.1 |
| epoll + recvmmsg and sendmmsg | 152 | 155 | 10.0 | 17.9 |
| epoll + GSO | 234 | 174 | 7.6 | 17.7 |
| epoll + moderation | 119 | 127 | 12.8 | 15.1 |
| **all (default)** | 227 | 214 | 8.2 | 14.3 |

- GSO is the whole gain for bursts. For paced packets it needs a backlog, so the highest paced rates come with 25-45 ms
  of delay. That is better than loss, but one run in three was already in that state at half of its measured capacity.
- Moderation leaves 300 µs between rounds. It saves a sixth of the CPU for paced packets, which is what peers send, and
  nothing for bursts. It is why our p99 delay is 0.5-0.9 ms against coturn's 0.1-0.2 ms. With 150 µs it gained nothing,
  and 400 µs put the p99 at 1.1 ms (busy).
- Delivery in memory between two allocations was there from the start, because an advertised address behind a NAT needs
  it. A pair costs what one hop costs (239k against 213k packets/s), where coturn halves.
- Not built: shared relay ports, which gained nothing in the spike and break peer-reflexive discovery.

## The product's own traffic

`galewright loadtest bench/relay/relayed-video.yaml` sends 1,000 full-byte sessions, 1.59 Gbit/s, through three relays.
They use 3.97 cores (3.96-3.99) with the portable engine and 2.13 (2.07-2.19) with the default one, and nothing is
dropped at the egress limit. That is 1.3 cores per Gbit/s, close to the paced cost above and not to the burst cost,
because peers pace their frames. coturn cannot run this case, since it takes no reservations.

## What went wrong (busy machine)

1. **Four cores were slower than one** (185k packets/s), and lost everything for seconds after an overload. The egress
   queue kept order with one global count, so one queued packet made all later ones queue, behind a single goroutine
   and without bound. The first packet was queued only because a preempted worker used an old timestamp. With a count
   per allocation, a fresh timestamp and a drop of overdue packets, the collapse is gone (737k on the idle machine).
2. **The Go runtime's monitor thread took 14% of the relay's CPU.** A goroutine that only makes system calls looks stuck
   after 10 ms, and the monitor then polls every 20 µs. Yielding every 5 ms, together with the longer moderation, took
   bursts from 13.7 to 8.1 µs a packet.
3. **p99 was 42 ms during 2,000 allocations/s.** Growing the descriptor table in advance, since each doubling waits for
   an RCU grace period, gave 17 ms. The rest was garbage collection of a 4 MB heap, six times a second on the same core.
   Reserving the 8 MB send buffer at the start and pooling the nonce MAC and response buffers gave 3.4 ms (0.7 ms idle).
4. Flushing once per round let a busy round outgrow the cache. Flushing at 64 KiB when little more can coalesce, with a
   direct-mapped flow table in place of a map, moved bursts from 1.54x to 1.68x coturn, which is within the noise.
5. A wrong guess: that the generator's late reads left cold buffers for the server's CPU to free. Reading within a few
   milliseconds changed nothing (1.63x).

## Further attempts at 2x for bursts

Each was prototyped and run in random order, with four benchmarks side by side on the idle machine. Cells are means and
standard errors. Overload is at 320,000 packets/s offered, 32 samples; capacity has 12 samples per size.

| Change | Overload (k packets/CPU s) | Capacity, 200 B (k packets/s) | 1,200 B |
|---|---|---|---|
| coturn | 113 ± 2 | 116 ± 3 | 117 ± 4 |
| None | 221 ± 4 | | |
| **DF bit cleared** (kept, for RFC 8656; included in our other capacity cells) | 225 ± 3 | 231 ± 9 | 228 ± 6 |
| A: 128 sockets per round, so that the listener is read more often | 230 ± 3 | 244 ± 7 | 213 ± 6 |
| B: one iovec per GSO message, and one clock read per packet | 228 ± 3 | | |
| C: epoll_wait and nanosleep without the Go scheduler | 223 ± 3 | | |
| D: sends of all sockets in one io_uring call | 230 ± 3 | | |
| A + B + C | | 244 ± 9 | 212 ± 9 |
| A + B + C + D | | 228 ± 4 | 215 ± 7 |
| 1 ms between rounds, for fewer epoll and receive calls | 226 ± 4 | | |
| Relayed sockets connected to their peer, which would also break migration | 226 ± 3 | | |
| UDP GRO | 232 ± 3 | | |
| io_uring multishot receive with 1,024 provided buffers, in place of epoll | 163 ± 3 | | |

None was kept for speed. Loopback never coalesces separate writes, so GRO's 5% shows the size of the noise, and no other
change exceeds it by a clear margin. The profile agrees: the time is spent per packet inside the calls, not in entering
them. Segmenting takes 15%, queueing at the receiver 10%, freeing its buffers 9% and udp_recvmsg 17%. The multishot
prototype was not profiled or tuned.

## Distance to the roofline

In a profile of a saturated core with bursts, 84% of the time is inside system calls: 56% sendmmsg and 23% recvmmsg.
Free user-space code would therefore give 1.18x, and the lookup, permission check and rate limits are about 5% of the
total. About a third of all the time is loopback's receive processing (segmenting, delivering and freeing), which a NIC
does not charge to the sender, so the ratio to coturn may differ on real hardware; that is not measured. Bursts reach
1.9-2.0x coturn against a target of 2x. Going much further means leaving the socket layer (XDP, reported at 2-3x), which
needs privileges.

Above the egress limit, queued packets leave through one goroutine. A limit of many Gbit/s that is reached all the time
would need a queue per worker.
