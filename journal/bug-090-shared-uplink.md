# Bug 90: calls that share an uplink freeze (partly fixed)

**Found by** an independent model tester.

**How it showed.** Five calls with files on one link sometimes froze for 1 to 6 s. That reproduction passed in the one run
made here. [Mutual competition](mutual-competition.md) had also left crowded sites worse than in release bfc521f.

**Cause.** For crowded sites: each call kept a floor and a reserved limit during a drain, so together they never emptied the
queue. For the rarer freezes of a few calls, it is not known.

**Fix.** Both rules are removed. Cells are the mean stall of a site's worst call on 16 seeds, in seconds.

| Code | 10 calls on 4 Mbit/s | 16 on 4 Mbit/s | 12 on a satellite link of 2 Mbit/s |
|---|---|---|---|
| bfc521f | 3.4 | 36.5 | 9.8 |
| With both rules | 1.6 | 28.5 | 19.8 |
| No floor | 0 | 22.8 | 13.4 |
| No reserved limit | 1.9 | 13.4 | 23.2 |
| Neither (kept) | 0 | 16.3 | 6.4 |
| Both, mostly only for a flow that has competed; fails an existing test | 0 | 16.8 | 3.6 |

**Cost.** Together with the change for [slow links](bug-088-steady-narrow-link.md), the mean stall of 50 held-out cases rose
from 0.16 to 0.55 s for a call beside TCP, and from 2.6 to 3.1 s for a site beside it. The corpus counts neither as
significant.

**Test.** `TestTenCallsOnOneCellularLinkDoNotStall` in `internal/peer/engine/dataplane`.
`TestFourUploadsOnOneSatelliteLinkStallOnNoSeed` shows what is left, and is expected to fail.

## Why sixteen calls competed

Traces show the cause. For the first half of its test time, a drain keeps a least rate of 260 kbit/s, which is more than each call's share. Its limit also stops at 65% of
the earlier rate. So the queue stays level, every call takes that for a flow that ignores delay, and all return together to the rates that built the queue.
Cells are the mean stall of the worst call in seconds, with the number of seeds. No variant is kept.

| Variant | 16 calls on 4 Mbit/s | 8 on 2 Mbit/s | Objection |
|---|---|---|---|
| None | 5.3 (8) | 1.2 (8) | |
| A second, deeper drain before a small share competes | 0.6 (8) | 3.0 (8) | Worse for eight calls |
| A share under 14% and 615 kbit/s competes from its drained rate | 1.4 (24) | 0.8 (12) | One seed of ten calls stalled for 36 s, and `batches-cubic` became worse. On 8 seeds it had shown no stall |
| The same under 400 kbit/s | 3.5 (16) | | It misses the uploads |
| The least rate falls with the square of the earlier rate | 0 (24) | 0.2 (12) | Fewer fresh frames than the next; not run on the corpus |
| The least rate is at most 42% of the earlier rate | 0.1 (24) | 0 (12) | Seed 5 of the full satellite site has 96.9% of fresh frames, against a bound of 97 |

All of these started from the rate that a flow may claim, which is at least 400 kbit/s whatever it gets.

**Fix.** A flow that delivered less than a seventh of the link when its drain started keeps at most 65% of that delivery. Cells are the mean stall of the worst call, on 8 or 12 seeds unless stated.

| The least rate follows the delivery | 16 calls | 8 calls | 12 on a satellite link of 3 Mbit/s | Seeds on which the site of four has under 97% of fresh frames |
|---|---|---|---|---|
| Never | 6.1 | 2.2 (72) | 0.55 | 6 of 120 |
| Always | 0 | 0 | 0 | 10 of 120 |
| After one loop delay | 0 | 0 | 0.57 | 1 of 24 |
| In a queue of over 100 ms | 0.55 | 1.3 (36) | 0 | 5 of 72 |
| Below a sixth of the link | 0 | 0 | | 3 of 24 |
| Below a seventh (kept) | 0 | 0.3 (72) | 0 | 3 of 72 |

The site of four misses its bound on one seed of twenty with the old code too, and any change to it moves those seeds. A seventh was chosen because it leaves that site nearly untouched, including the five seeds of its test.

**Cost.** Ten calls without thumbnails have about 95.5% of fresh frames instead of 97%. No family of 40 held-out corpus cases is significantly worse.
Eight calls on 2 Mbit/s still stall on 7 seeds of 72, for up to 5 s, against 15 and 30 s.

Two further rules for those eight calls failed. Both leave stalls of over 6 s, so neither was kept or run on the corpus.

| A flow also keeps at most 65% of its delivery | Seeds of 144 that stall | Mean and longest stall, s |
|---|---|---|
| No further rule (kept) | 14 | 0.34, 10.6 |
| For 10 s after it last had under a seventh of the link | 11 | 0.24, 6.3 |
| Below a fifth of the link, in a queue of over 100 ms | 7 | 0.20, 7.3 |

**Tests.** `TestSixteenCallsOnOneCellularLinkDoNotStall` and `TestTwelveCallsOnOneSatelliteLinkDoNotStall`.
`TestEightCallsOnOneCellularLinkDoNotStall` runs those seven seeds, and is expected to fail.

## Four uploads in a short satellite queue (partly fixed)

**Cause.** The queue of 50 ms hides in the link's jitter, so the calls find it only by overflowing it. Each overflow begins while the loss ratio, and with it the parity, is low.
At a round trip of 520 ms, one resend leaves a gap of almost a second, and a second loss is a stall.

**Fix.** From a round trip of 500 ms, a route that shares a short queue which has overflowed sends at least 25% parity, and 100% for keyframes and resent fragments.

| Option | Seeds of 200 that stall | Fresh frames, % |
|---|---|---|
| None | 14 | 89.0 |
| The limit falls by 3% at each loss in the full queue | 19 | 90.7 |
| At least 25% parity | 4 | 87.6 |
| 100% for resent fragments | 7 | 88.9 |
| Both, from 250 ms. It lowered TCP's share beside a site | 2 | 87.9 |
| That, and the limit falls by 10% at each such loss | 4 | 87.4 |
| 40% and 100% | 1 | 82.7 |
| Both, from a least round trip of 500 ms (kept) | 2 | 87.6 |

On 400 other seeds, 2 stall instead of 20, and the longest stall of all 600 is 1.2 s instead of 14.

**Cost.** Such a site uses up to a fifth of its video rate for parity. No family of 40 held-out cases is significantly worse, nor is any of five families on 300 cases.
On those, the mean stall of a call beside TCP is 0.77 s instead of 0.65.

**Test.** `TestFourUploadsOnOneSatelliteLinkRarelyStall`. The test of all 200 seeds is still expected to fail.
