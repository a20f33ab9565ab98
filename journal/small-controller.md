# A small rate controller

## Problem

The [estimator of a457f88](route-estimator.md) had 73 constants, seven detectors, three traffic classes and no enumerated
state. It sent 1 Mbit/s into a policer of 600 kbit/s, because its test for random loss accepted any loss that remained.
Figures are from the [corpus](link-corpus.md) on virtual time: 30 to 100 cases of a family, or 4 to 20 seeds of a fixed test.

## The two candidates

The old estimator's last commit is 036adc6, and f896436 replaces it. Its 16 special rules were first disabled together. On 30
held-out cases of each family that was clearly worse beside CUBIC and BBR, for files on fading links and on narrow links, so
the rules could not simply be deleted. They were not ablated one by one, because the new controller was by then better than
the old one with all of them. Cells are old, then new, on 100 held-out cases of each family.

| Family | Mean | Worst 5% |
|---|---|---|
| File, % of the oracle | 97.3, 98.9 | 88.3, 95.9 |
| One call, % of the oracle | 92.9, 96.0 | 78.0, 83.9 |
| Sites of 7 to 14 calls, stall in s | 0.87, 0.01 | 1.34, 0 |
| Policer, % dropped | 47.6, 2.5 | 94.1, 4.3 |
| Under 350 kbit/s, % timely speech | 93.9, 98.9 | 63.6, 92.8 |
| Beside CUBIC, % kept | 28.5, 37.5 | 11.9, 26.1 |
| Beside CUBIC, p95 frame delay in ms | **263, 328** | 585, 735 |
| Beside BBR, % kept | 16.5, 19.1 | 1.7, 1.6 |
| Capacity collapse, longest gap in s | 0.60, 0.63 | 1.83, 2.43 |
| Calls on recordings, % of the oracle | 90.3, 89.1 | 78.8, 73.0 |

Only the bold cell is significantly worse. A flow that keeps its share keeps the other's queue fuller, and no longer skips the
frames that meet it. The new controller has 30 values in one struct. Its code also uses small multiples of them, such as half
a threshold, and the pacer and the planner keep their own constants.

## Loss

The idea that made the controller small: across the gap between two bursts, random loss is as likely to take the last packet
before it as the first one after it, whatever its run length. An overflow takes the last. A CUSUM test of that asymmetry needs
no change of rate and no estimate of the random loss. It took the policer family from 39% dropped to 3% in its first run.

| Attempt | Result |
|---|---|
| Only that test | Head-drop queues invert the asymmetry, and CoDel has none. Per-flow queues lost 29% on average, and up to 99% |
| Add a test at a lower rate, counting lost packets | Fixed that, but runs of random loss triggered it: 76% instead of 82% on lossy links |
| Count runs instead | Lossy links recovered, but at 65% loss there are few runs, and per-flow queues collapsed again |
| Count runs, and any loss above 38% (kept) | Both work |
| Lower the rate in that test by a further 10% or 25% | CoDel drops 4.2% of the packets or under 3.5%, and lossy links reach 84.7% or 83.0%. 19% is kept |
| Slow growth after any overflow | A call of 4 Mbit/s in a queue of 21 ms reached 50-70%. Only repeated overflows at one rate slow it now: 94% |
| Any overflow at or below the last rate is a policer | Random loss at the start left a satellite route at 4% of its link in 1 of 5 seeds, and a file on Starlink at 70%. The test at a lower rate, and overflows near the link rate, no longer count: no such seed in 40, and 82% |
| Count overflows in quick succession once | It cured that too, but policers on fading links dropped 14% instead of 8% |
| Scales recover quickly once the old rate is exceeded | A policer's bucket hides the excess, and 17% were dropped |
| Single-packet bursts in short queues | They hide both the link rate and the asymmetry. Bursts keep at least two packets |
| Bursts shrink with the square of the queue's scale | Four uploads in a satellite queue of 50 ms stalled for 0.4 s instead of 19. Cameras keep their phase, so one flow's frames always met another's |

## Competition

A drain that fails starts competing, as in Copa. The flow knows the link rate from its bursts, so it can simply take 42%.
That gave 37% beside CUBIC at once. All further work was on sites whose own flows mistake each other for TCP.

| Attempt | Result |
|---|---|
| Compete after any flat drain, for 30 s | Twelve calls in a short queue had 50% fresh frames, and a full relay dropped up to 18% |
| Tolerate the loss that was present at the start | 33% beside BBR, and 12% at p10, but 21% loss at the worst sites. Dropped, so **BBR in a short queue is not solved** |
| No growth while the queue is half full | No gain |
| A tolerance that decays, and more proof for short or lossy queues (kept) | Large sites became better than with the old estimator |
| Lower the share, or the rate, at each overflow | Sites still kept competing after Reno had left in 3-4 of 16 seeds, and CUBIC's p10 fell to 19-21% |
| Restore the base delay at an overflow; hold the rate after it | 3-6 of 20 seeds |
| End when a deep queue has emptied (kept) | 1-2 of 20 seeds |
| Drain a shared queue that never empties, to a quarter of the threshold (kept) | Reno grows by only 3 ms a second in a deep queue. The base delay had absorbed that, and the share fell to 5%; now 26-38% |

## Narrow links

At 64 kbit/s with speech in both directions, four faults fed each other.

1. Reports took a third of the link, had no sequence number, and so looked like another flow. They now count.
2. A full queue drops large packets and passes small ones, which looked like an MTU black hole. That state restarted the
   estimator at 400 kbit/s with each report, and sent 200 kbit/s of MTU probes.
3. The base delay aged before the first keyframe's queue had drained.
4. The route with the overflow's loss lost the ranking to its sibling, which started at 400 kbit/s.

A window that held video in the sender while speech flowed made the collapse worse (34% timely words against 60%). Frames
below the minimum bitrate raised the fresh frames of the narrow family from 45% to 79%. A minimum that the application
sets stays a floor, because the scenario format and the released API say so.

## Rules that were removed from the new controller

Each made no family worse on the tuning set: an extra jitter allowance, separate gains for an overflow while competing or
alone, a floor under the passed rate, and small frames behind a queue of up to 600 ms. A least rate during a drain was removed
too, and came back when a satellite site fell to 95% fresh frames.

## Files beside video

On Verizon, a call alone has 0.3 s of excess freeze in 230 s, and one with a file 4 s. Each sudden fade leaves the file's
flight in front of the video.

| Bytes in flight beyond one round trip | Excess freeze, s | File, Mbit/s |
|---|---|---|
| The usual window | 4.0-4.4 | 3.7 |
| Always 15 kB on a radio link | 1.6 | 3.3 |
| Always 45 kB, with the round trip | 1.0 | 2.2 |
| 15 kB after a fade, forgotten within minutes (kept) | 1.7-2.1 | 3.3-3.4 |

The first collapse of a link cannot be helped this way. From 6 Mbit/s to 480 kbit/s, the bytes of one round trip, one report
interval and the standing queue take over 3 s.

When a satellite uplink died, the video waited behind the file on the cellular one. Giving that route the queue budget of
media lowered the p95 gap from 365 to 351 ms, and probing 25 ms earlier to 349 ms (240 sessions).

## What is worse than before

On the fixed benchmarks, as means of 8 seeds against 12 of a457f88: a file at 30% loss gets 56% instead of 61%, and on the
lossy Starlink trace 78% instead of 84%. A full relay drops 0.8% instead of 0.2%. A fall to 500 kbit/s beside a file freezes
the picture for 1.6 s instead of 0.9 on cellular, and for 3.0 s instead of 2.2 on a low-orbit satellite.

## The policer in a browser

Chromium behind an nftables policer of 600 kbit/s lost 32% of its bytes with the engine of a457f88, and 14% with the new one.
The loss had moved the video to the relay, whose estimator had to find the policer again. With that memory passed between the
routes of an uplink, it lost 3-5% (three runs, against one of each other build).

## The queue beside a file

`bench/bandwidth` showed a regression that the corpus's tolerance had hidden: a file added 103 to 187 ms to the p95 frame delay, against 42 to 49 ms
before. Virtual time reproduced it on the same cellular and LEO links, with 8 calls each.

| Change | Added delay, ms: cellular; LEO | File, kbit/s |
|---|---|---|
| The old controller | 48; 30 | 2,159; 5,775 |
| This one | 98; 82 | 2,191; 5,865 |
| No jitter in the queue's target | 71; 95 | 2,187; 5,876 |
| Never competing; the same threshold when shared | No change | No change |
| A queue limit of 15 instead of 35 ms for all media | 41; 35 | 2,167; 5,861 |
| **18 ms, only beside a file and while the flow is alone** | 44; 51 | 2,177; 5,863 |

The same limit for shared flows too narrowed their window, and a full satellite site fell to 95% of fresh frames. With the chosen rule, no family of
200 held-out cases was worse.

At 500 kbit/s, 18 ms is less than one packet, and the urgent photo of the simulation took 25.2 to 27 s instead of 24 to 26. The limit is
therefore at least the time of two packets.

## A longer route through a relay

In simulation seed 8138429 of 7071047, the delay of a relayed route rose by just under 50 ms. A relayed flow never competes for so short a queue, and
each drain postponed the aging of the base delay by up to 30 s, so the rate sank to 24-130 kbit/s. Such a drain no longer postpones it. With
this change and the one above, 200 held-out cases of each family stayed within the corpus's tolerance; the mean stall of a fading call rose from 0.71 to 0.77 s.

## Why the sessions of one site competed with each other

In 7 of 16 regional flaps of 7071047, sessions outside the fault froze for up to 5 s, and none did with a457f88. In the runs inspected, they were mostly
three or four sessions of one site, in the first 20 s. The four seeds that were repeated on virtual time had no stall, so the corpus cannot be relied on to show it.

The probable cause is a wrong entry into `compete`. With 240 sessions of f59e37b in sites of four, on the flap's cellular and GEO links and without any other
traffic, 19 to 31 flows entered that state in each of three real-time runs of 20 s, against 2 on virtual time. Most of the first entries had a queue of 50 to 100 ms.

Real time differed because of the load generator. It sends each burst of a byte-scaled session as one bundle, and the shaper delivered that at
one instant. That hides the link's rate, so every queue looked shared. The bundle now carries the gaps between its packets (a6d0835). With 280 sessions in
sites of four, the longest excess freeze of a GEO site fell from 3.8 s to none, and one cellular site still froze for 2.5 s, on a busy machine. There, flows spent
2.6% of their time in `compete`. A later run of 300 such sessions on a quiet machine had 0.02%, and no stall. Real links can deliver whole bursts and real hosts
pause, so the corpus gained the families `batches`, `batches-satellite`, `batches-cubic`, `busy-host`, `satellite-site` and `cellular-site`.

In the cellular site, a flow yielded at a queue of 50 to 100 ms, the others took its rate, and its drain seemed to have failed. Three flows that each claim 42% then
raised each other's base delay. No rule was found that tells this from TCP:

| Option | Result |
|---|---|
| Keep yielding instead of competing below a queue of 100 ms | No wrong entries, but the share beside TCP fell from 36% to 32%, and from 25% to 13.5% with whole bursts. Rejected |
| A drain keeps 1/16 of the link | The mean stall of `cellular-site` fell from 0.02 s to 0, within the noise. Not kept |

Both options tried to prevent the wrong entry, and [at full scale](full-scale-runs.md) sessions outside the flap still froze for up to 28 s.
[The fix](mutual-competition.md) makes a wrong entry harmless instead.

## A starved flow

Beside BBR in a queue of about 50 ms, a flow sank to 35 kbit/s of 3 Mbit/s. An overflow left it a reserved rate (14% of the link, at most the start rate), but
each drain took a little more, and nothing gave it back. In 3136cbc, the limit returns to that rate while the queue is short. The figures are the mean and the worst 5% of
100 tuning cases.

| Returns to | Fresh frames of a call beside TCP, % | Stall beside BBR, s | Stall in `narrow`, s |
|---|---|---|---|
| Nothing (before) | 91.5; 46 | 1.71; 15.4 | 1.19; 6.8 |
| 65% of the reserved rate | 94.5; 63 | 1.38; 6.4 | 1.19; 6.8 |
| The same, only below 75 ms of queue and 15% loss | 94.2; 62 | 1.20; 4.4 | 1.19; 6.8 |
| The reserved rate | 96.0; 73 | 1.00; 3.3 | 1.27; 8.5 |

The worst shares beside BBR rose only from 2.4% to 3.5%. BBR overflows such a queue whatever the other flow does, so 25% probably means
ignoring 10-25% loss. That was not tried.

No family of 100 held-out cases was worse, and the worst fresh share beside TCP rose from 60% to 80%. The change is reverted all the same: the test of four uploads in
a short satellite queue then fails on seed 1, with 78.7% of fresh frames against 80%. It fails on 5 of 40 seeds with the change, and on 3 without.
[A reserved rate in each drain](mutual-competition.md) replaced it.
