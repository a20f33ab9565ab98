# Video repair: NACK everywhere, parity where a round trip is too slow

These mechanisms have since been replaced; see [route-scheduling.md](route-scheduling.md).

## Problem

A frame is fresh within 1 s + RTT/2 of capture, and one missing packet blocks every later frame. At 1.5 Mbit/s a
frame has 11 packets, so 1% loss in runs of two damages one frame in 20. All overhead, headers included, must stay
under 1.2. The keyframe that ends a stall matters most: a retransmission adds a round trip to the freeze.

## Options

One hour of 1.5 Mbit/s on virtual time, and 2,000 recovery keyframes of 12.5 kB, with loss in both directions. Delay
excludes propagation. Overhead counts video packets with IP, UDP and SRTP headers, but no control traffic.

    GALEWRIGHT_MEASURE=1 go test -v ./internal/transport/media -run MeasureRepairOptions

| Link (RTT, loss, mean run) | Repair | Overhead | Fresh | Stalls/h | Delay p95 | Keyframes later than one RTT | Keyframe p99 |
|---|---|---|---|---|---|---|---|
| 85 ms, 1%, 2 | NACK | 1.063 | 100% | 1 | 100 ms | 4.9% | 159 ms |
| | with parity | 1.063 | 100% | 1 | 100 ms | 0.7% | 36 ms |
| 85 ms, 10%, 2 | NACK | 1.169 | 99.97% | 1 | 362 ms | 47.1% | 485 ms |
| | with parity | 1.169 | 99.97% | 1 | 362 ms | 13.7% | 241 ms |
| 615 ms, 0.5%, 1 | NACK | 1.063 | 99.96% | 1 | 657 ms | 4.9% | 681 ms |
| | with parity | 1.154 | 100% | 0 | 57 ms | 0.1% | 67 ms |
| 615 ms, 1%, 2 | NACK | 1.077 | 99.69% | 8 | 662 ms | 4.9% | 692 ms |
| | with parity | 1.170 | 99.72% | 8 | 602 ms | 0.7% | 72 ms |

## Decision

- A keyframe of up to 32 packets gets one interleaved XOR packet per three, on every link. That takes 610 ms off its
  p99 on a satellite link for 4.6 kB.
- Delta frames get one parity packet per ten or more, only from 350 ms base RTT and only after loss was seen.
- The second NACK follows within 150 ms, whatever the round trip: a long path has time for one exchange only.
- Retransmissions earn half of the first transmissions, up to 96 KiB. If the budget or the history cannot answer a
  whole NACK, the sender asks its engine for a keyframe at once. Chromium replays its backlog after an outage instead,
  and its first frames were 2.3-9 s old.

## What did not work

- Parity for delta frames gains almost nothing when losses come in runs (last two rows): the 9% buys 60 ms. One XOR
  packet restores one loss. Reed-Solomon over two frames should do better at the same cost; it was not tried.
- A gap of over 32,768 packets made new packets look old, and blocked reassembly. A test found it. A packet more than
  8,192 behind the window now restarts the window.
- Answering every repeated NACK kept a full site link full, because the first copy was still queued. A packet is now
  resent again only after the queueing delay, and bursts shrink for a short queue. See [independent-check.md](independent-check.md).
