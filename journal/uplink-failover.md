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

## A report on the other uplink

A report that arrives on another uplink, while the route's own reports are overdue, proves a stall without the usual timeout.
In one run of `uplink-loss-gap.yaml` on virtual time, with the changes to [blind sending](blind-sending.md), the p95 gap after LEO
fails fell from 395 to 356 ms, against a target of 350. The other two cases stayed at 278 and 349 ms.

## A ship whose fast uplink returns

In `degraded-uplink.yaml`, 12 calls share a GEO link for 50 s, below their minimum bitrate. The dead uplink was probed once a second, and its new address
needed two rounds, so the stall outlasted the fault by up to 1.3 s. A silent uplink is now probed every 200 ms while the video is below its minimum.
Cells are the p95 excess freeze of 144 sessions on four seeds.

| a457f88 | Before, one seed | The same without the state `compete` | With the probes |
|---|---|---|---|
| 0.24, 0.30, 0.25, 0.34 s | 0.71 s | 0.44 s | 0, 0.19, 0.20, 0.14 s |

The other cause was that the ship's calls [competed with each other](small-controller.md) 30 s after the return.

## What remains of the gap

On 337 sessions of the flap, the p95 gap is 370 ms, and 285 ms in as long a window without a fault. About half of the longer gaps are new addresses beside a dead
uplink: a frame interval, the report's round trip, the timeout of 145 ms, the check's round trip and the frame's way up. The others are second losses and full sites.

| Option | Flap: p90; p95, ms | `uplink-loss-gap`, 120 sessions on two seeds: LEO fails; onto a backup |
|---|---|---|
| None (kept) | 356; 370 | 353, 374; 328, 331 |
| A steady link searches after 120 ms instead of 145 | 346; 373 | 348; 340 |
| That, and parity for all frames of a restarting route | 338; 360 | 369; 340 |
| That search, and 50% parity for resent fragments and keyframes | 346; 376 | 329, 390; 306, 303 |

None meets the target, and a search can restart ICE in a browser, so an earlier one has a cost. Not built: resending the frames through the relay right behind the
check, which would save its round trip of about 70 ms.

## An idle route beside a competing leader

A leader that competes counts the other flow's queue as part of its round trip, so the uplink's idle relay route looks faster. Adding that queue to the other routes
also added any lasting rise of the leader's round trip, which kept a session on its relay for good. Adding it only to costlier routes (d7aa62d) lowered the mean stall of a site
beside TCP from 2.21 to 1.80 s on 240 held-out cases. It is reverted: TCP's share fell from 25.7 to 23.8%, and the stall after TCP had left rose from 0.08 to 0.16 s.

## Reserved rates on an overloaded site

The ship then showed a regression of db3c62d: its video fell from 116 to 58 kbit/s. Each flow kept 7% of the link in a drain, and a limit of 14%, so a dozen flows
never emptied their queue. No corpus family has less than 450 kbit/s for each call. Cells are the use of the link in percent, on 10 to 12 seeds.

| Option | 12 calls on GEO | 12 on 2 Mbit/s | 16 on 4 Mbit/s | Cost on held-out cases |
|---|---|---|---|---|
| None | 27 | 22 | 14 | |
| A floor of 3.5% | 75 | 77 | 41 | `site-beside-tcp`: stall 3.0 s instead of 2.3, which the corpus counts as worse |
| A floor that shrinks with the loop delay | 80 | 45 | 18 | None in that family |
| 3.5%, and no reserved limit | 84 | 75 | 90 | Also `bbr`: 86% fresh frames instead of 88% |
| 3.5%, and a reserved limit only in a queue under 150 ms (kept) | Over 60 | 79 | 75 | That of the floor |

`TestCallsOfOneSiteStopCompetingWithoutStalls` passes with the kept option, and fails with the floor alone and with queues of 50 or 100 ms (0.30 to 0.44 s against 0.3).
One or two of its 24 seeds decide it.
