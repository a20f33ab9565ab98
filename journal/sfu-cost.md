# The SFU's cost for each viewer

## Problem

The target is 640 viewers of 1.5 Mbit/s on one core, twice LiveKit, at 300 kB each. A benchmark with one call gave 10 millicores for each leg, but mostly measured a process that wakes up.

`BenchmarkSFUViewersPerCore` in `test/acceptance` runs 42 viewers in six calls on one SFU, over WebRTC on loopback. The peers and the SFU shared three cores of a busy machine, where equal builds differed by 20%.

## First attempt: the profile

Another job disturbed this run, and its viewers got only 0.9 Mbit/s.

| Share of the CPU time | |
|---|---|
| `sendto`, once for each packet | 24% |
| `Engine.Advance` | 25% |
| The Go scheduler and the poller | 10% |
| Reports from viewers, without their `Advance` | 7% |
| SRTP | 6% |
| Fragmenting a frame for each viewer | 3% |

## First attempt: changes

| Build | Viewers on one core, each run | Resident kB for each viewer |
|---|---|---|
| Start | 98, 105, 86 | 1,650 to 1,820 |
| GSO for each burst, and read buffers of 2 KiB | 107 | 700 |
| The same, after standby legs, forwarded tracks and 40% more thumbnails were added | 101, 94 | 700 to 720 |
| Also no `Advance` for a viewer who got nothing | 100, 105 | 680 |

**The memory gain is clear, and the CPU gains are within the noise.** Each socket's reader had a buffer of 64 KiB on its stack. In the profiles, GSO cut the socket writes from 27% to 13% of the time, and the needless calls of `Advance` had been under 6%.
The live heap is 280 kB for each viewer.

One fragmentation for all viewers was not built, because it can gain at most 3%.

## Second attempt: a benchmark that loads a core

The figure of 100 was partly the benchmark's. `bench/sfu` pins the SFU to a core of its own, and the same build then served 220 to 250.
The cost of a viewer falls as the load rises, because the caches stay warm, so only equal loads compare. On the shared machine, equal
builds differed by a factor of 2 from one minute to the next. Two builds that ran at the same time on one core differed far less.

**Roofline.** By estimate, a viewer needs 175 packets a second in 45 writes, and sends 25. In the last profile, the socket calls and AES-GCM are
30% of 2.2 ms, so their floor is about 1,500 viewers. On loopback, the writes include the receiver's half of the kernel.

At the start, of 4.5 ms a viewer: `Engine.Advance` 24%, the scheduler and its monitor thread 16%, socket writes 12%, allocation and
collection 9%, incoming reports 8%, SRTP 6%, and the growth of new goroutines' stacks 4%.

| Change, in order | Viewers | Gain by itself, in one run or pair unless stated | Kept |
|---|---|---|---|
| One event loop a core: polled sockets with the kernel's arrival times, one `Advance` a round | 70 | 220 to 378 viewers a core. The first run's generator lagged | Yes |
| Fragments refer to the frame's payload, and datagrams come from a pool | 42 | 282 to 344; 595 to 456 kB | Yes |
| Up to 3 bytes of RTP padding, so that a frame is one GSO write | 42 | 344 to 362, within the noise | Yes |
| Only the data plane advances after the media of a healthy leg | 98 | The rest of `Advance` fell from 12% of the profile to 5% | Yes |
| Collection at 50% growth | 98 | 420 to 316 kB, for 2.4% of the profile | Yes |
| A tick of 8 ms instead of 4 | 49 | 9% and 14%, in two simultaneous pairs | No: it doubles the delay, and a full core has no idle ticks to save |
| Huge pages, as in the generator | 49 | 2%, 2% and 8% | No: too little for a trick that depends on the runtime |
| A socket reuses its route check for 500 ms instead of 5 | | Not measured: loopback skips the check. Elsewhere, each write had cost a route lookup | Yes |

On an otherwise idle machine, three alternating runs of each:

| Viewers | 978e3fca: viewers a core; kB | All changes |
|---|---|---|
| 140 | 206-235; 573-586 | 363-377; 316 |
| 210 before and 420 after, each near saturation | 239-260; 584-589 | 426-475; 318-352 |

The host took CPU time from four of the second row's six runs. The two without that gave 252 and 475.

## Wrong guesses

- "One fragmentation can gain at most 3%" counted the copy, and not its garbage or the cache lines that it evicts. Two copies for each viewer were 72% of all allocation.
- SCTP and DTLS are on no hot path: a browser receives SRTP, as a Go peer does, unless it falls back to the data channel.
- Fragments of exactly equal size would need no padding, but would change the bytes of every seeded simulation. Padding was checked by forcing it onto
  every packet, with files that Chromium and Firefox verified. Safari was not run.
- LiveKit's 320 was of another machine and load. At the same time on one core, with 49 viewers each on unshaped links, it served 412, 527 and 412, and this SFU 422, 612 and 445.
  Its load came from its Go SDK, with unpaced frames of 12,500 bytes. It used 2,300 to 2,400 kB a viewer.

## What the simulation does not run

The simulation keeps one whole `Advance` for each event, so that its seeds give the same results. In a scratch build whose legs tried
`AdvanceMedia` after every event, its group tests passed. `TestSFUSkipsDecisionsOnlyForTheMediaOfHealthyLegs` covers that rule on virtual time.

## What remains

Twice LiveKit is missed by a factor of nearly 2. The profile is flat again: writes 19%, the data plane's `Poll` 13%, reports and fragments in the engine 10%, SRTP 9%,
reads 5%, the other decisions 5%, and 4% each for forwarding, collection and the calls' synchronization. Each frame, audio packet and report runs the
estimator, the ranking or the pacer on cold memory. Fewer reports would change rate control, which this work was not allowed to do.
