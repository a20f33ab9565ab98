# Satellite sites: the tail of the regional flap

These mechanisms have since been replaced; see [route-scheduling.md](route-scheduling.md).

## Problem

The worst sessions of the regional flap were at sites where two to four sessions share 2 Mbit/s at a round trip of
615 ms. About 5% of satellite sessions were `recovering` at any moment, with no fault at all. The link model showed
none of this (99.9% fresh frames), so we read frame delays from a recorded history instead.

The workload is the regional flap reduced to its satellite group: 500 sessions, 70% affected, 65 s, byte scale 0.02.
Each row is one run on a shared machine, and includes the rows above it.

| Change | Excess freeze p99 (max) | Same address, p99 | Healthy, p1 | Fresh, p1 | Overhead, p50 |
|---|---|---|---|---|---|
| None | 2.5 (6.7) s | 2.2 s | 0.83 | 0.77 | 1.10 |
| Parity on every long path; earlier keepalives (*) | 2.7 (3.5) s | 2.3 s | 1.00 | 0.92 | 1.15 |
| Base delay from the probes' round trip (*) | 3.0 (3.1) s | 3.0 s | 1.00 | 0.98 | 1.15 |
| Resume at 40% of the old rate; hold frames behind the keyframe | 0.81 (1.5) s | 0.29 s | 1.00 | 0.99 | 1.15 |

(*) The generator's p99 lag was over 90 ms, so these two runs are formally invalid and their freezes too high.

## Causes

1. **Parity was off.** We expected to need stronger parity, but the sent bytes showed none. The sender kept the lowest
   round trip it was ever told, and the first was the 300 ms guess for an unmeasured path. The model passed the true
   value from the start. With the bug fixed, one parity packet per ten is enough.
2. **A standby expired** in an outage of 9.4 s, because the last probe before it was lost and keepalives began only
   after 6 s. They now begin after 3.3 s.
3. **A new route's base delay contained the queue.** Four recovery keyframes are 270 ms of this link, and each first
   sample waited behind them. One site kept a queue of 200-600 ms for 40 s. The excess of the first round trip over
   the probes' minimum now counts as queue.
4. **The old rate returned at once.** Three sessions resumed at 3 Mbit/s together, plus their keyframes, and the queue
   reached 800 ms before the first report. The picture froze a second time. Short paths keep their rate, because
   feedback corrects them within 250 ms.

The save gap stayed near 10 s at p99. After an epoch change the sender read two new chunks before the inventory named the
half-received one, and at 110 kbit/s a chunk takes 5 s. A partly received chunk now goes first.

Three further seeds of 90 s on a quiet machine then gave an excess freeze of 0.82-0.84 s at p99, at most 0.94 s, and
save gaps of 6.7, 7.2 and 9.2 s at p99. With under 100 transfers, that percentile is the maximum.
