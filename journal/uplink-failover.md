# Failover between uplinks

## Problem

A second uplink made the regional flap worse: p99 excess freeze 0.95 s against 0.44 s, and a p95 longest gap of 790-850 ms
against a goal of 350. Figures are from `galewright loadtest --virtual-time`, which showed the same misses as real runs.
Changes that share a row were not measured apart. The p95 of 40 to 200 sessions varies by about 30 ms between seeds.

## Causes, from the packet timelines of the worst sessions

1. Payload that was recalled from a dead route moved to the standby of the *same* dead uplink, and back. Toward a GEO
   backup that cost 260 ms, which made the gap a stall. Its whole length then counts as excess freeze.
2. The expert's probe on the dead route carried the report of the new route, and marked it as sent.
3. An uplink that had died while idle took the video of one that had only changed its address.
4. The resent frames left as one burst of 33 kB without parity. A lost packet then waited 200 ms for the start rate.
5. A report that came by the slower uplink counted as recent progress, and so withdrew the verdict.

| Cumulative change | Flap: p99 excess; p95 gap | `uplink-loss-gap` p95: LEO fails; onto a backup |
|---|---|---|
| None | 0.95 s; 787 ms | 350-383; 559-594 ms |
| Fix 1 and 2; a route must be heard before it takes over | 0.26 s; 386 | 536; 441 |
| Fix 4 and 5; a report that shows a stall replaces the timeout | 0.14 s; 364-408 | 355-405; 341-359 |
| The expert probes after 60 ms instead of 100 (dropped) | 435 | 362; 361 |
| After 75 ms, and a stall counts from 50 ms instead of 75 | 0.06 s; 386 | 329; 340 |
| Resend the oldest frame before a keyframe replaces the rest (another seed) | 0.07 s; 377 | 380; 378 |

The 50 ms raised the overhead on pairs of recorded links from 1.18 to 1.20, and the frame delay beside GEO from 425 to
466 ms. Intermittent links therefore keep 75 ms.

## Floor

From LEO to cellular: one frame interval (67 ms), the margin for jitter (75), the probe's way down (55), the frame's way up
(55) and its sending time (25) make 277 ms. The median is 275-278. The p95 consists of sessions in which a random loss
had already delayed the last frame or hits the resent one (one more round trip, 130-220 ms), or whose site moves three or
four calls and a file onto 4 Mbit/s. Without any fault, the p95 is 230-280 ms. A new address beside a dead second uplink
has no probe of the expert to help it, and takes about 370 ms.

## What failed

- One parity packet behind every single resent fragment: the p95 did not move, because losses come in runs. Gaps behind a
  policer rose from 0.53 to 0.72 s in 30 s.
- Giving an unproven route the best route's score made it eligible for a share of the video. It needs its own flag.
- Not built: a check on the own relay at half the timeout. It would save 70 ms after a new address, but the transport
  takes repeated checks as a reason to dial TCP.

## Related

| Change | Before | After |
|---|---|---|
| Packets name their uplink, so the expert's file uses both of the field peer's (6 and 4 Mbit/s) | 53% of the sum | Over 80% |
| Probe a cheaper lossy route every 200 ms, and let a run of arrivals refute its loss ratio: return in `test/sites` | 25-28 s | Under 12 s |
| Routes of one uplink differ in loss only by a factor of two: video at 28% loss | 480 kbit/s, 96% fresh | 542, 99.5% |
| At most one parity packet for each resent fragment: stall on 500 kbit/s at 21% loss | 1.4 s | 0.2 s |
| Parity of 8 instead of 5 times the loss ratio: mean excess freeze on GEO at 9.5% loss | 0.80 s, 596 kbit/s | 0.44 s, 536 kbit/s |
| Parity while reports queue: mean excess freeze of five calls behind a downlink of 128 kbit/s | 0.71 s | 0.13 s |

The higher gain applies only above 6% loss. At 5%, a gain of 6.7 took the overhead to 1.48, above its limit of 1.45.

Treating each pair of a local and a remote uplink as an uplink of the ranking was rejected unbuilt. Toward an expert with
two uplinks, it would count the field peer's one bottleneck twice.
