# The worst sessions on fading and crowded links

## Problem

978e3fca missed [eight goals](release-comparison.md#virtual-time), with at least one seed, of `everyday-links.yaml` and `narrow-backup.yaml`. Each p99 is one session, so the worst sessions were read in steps of
100 to 400 ms: the link's capacity and queues, each sender's bytes by kind, its plans and the decoded frames. All figures are on virtual time. Seeds 1-6 were for tuning,
and 21-36 for checking. Several of the latter then served to find further causes, so only 801-803 are independent.

## Result

Cells are seeds 801, 802 and 803. The new build also has the other changes that were made to the engine until then.

| p99, in seconds | 978e3fca | With these changes | Goal |
|---|---|---|---|
| Excess freeze: UMTS | **5.21, 7.04, 4.53** | **6.52, 3.78, 4.68** | 3.4 |
| AT&T | **4.81, 4.93, 4.83** | **4.36**, 3.97, 3.79 | 4.1 |
| Verizon | **3.02**, 1.14, **4.22** | **1.54, 2.82, 2.89** | 1.5 |
| Stall: UMTS | **33.6, 37.5, 35.5** | **37.2, 33.9, 35.8** | 27 |
| AT&T | **18.2, 18.4**, 17.1 | **18.5**, 17.3, 17.1 | 18 |
| Time in gaps: policer | **2.26, 3.18, 2.31** | 1.65, 1.43, **2.07** | 2 |
| Short queue | 0.37, 0, 0.30 | 0.40, 0, 0.37 | 2 |
| Excess freeze in the second failure of `narrow-backup` | **1.65, 1.77, 1.38** | 0.96, 0.49, **1.26** | 1 |

The video rates on the three recordings and the words heard are unchanged. Both builds miss the video rate on the backup with seed 803 (122 and 121 kbit/s of 130).
Sites without a backup miss their goal in one of six runs with each build (1.20 s with seed 803 before, 1.38 s with seed 701 now), which was not traced.
With seeds 701-703 the UMTS figures are worse than [before](release-comparison.md#virtual-time): 3.9-5.7 s against 3.2-4.8 s. Over the six seeds, both builds have a mean of about 4.9 s.

## Fading links

"Worst" is the mean over the seeds of each seed's worst session. The UMTS calls all cross the two worst minutes of the recording.

| Cause | Change | Effect by itself |
|---|---|---|
| A call that shares its link has frames of one or two packets, sees no gap in a burst, and never got the rules for fades | A held packet suffices | Verizon's worst: 2.0 to 1.3 s on the tuning seeds, but only 2.0 to 1.7-2.0 s on others. `deep-fades`: 0.5 points more fresh frames |
| A call that starts in a fade had never worked for 5 s. It then yielded to speech for 5 s on an empty link | That time is not required with a held packet | UMTS, worst: stall 41.9 to 37.7 s, excess freeze 6.0 to 5.1 s |
| The downlink paused as a wait opened. Reports were late but not overdue, so the rejected frames were resent only a second later | Late reports also cause the resend | AT&T's worst: 4.5 to 3.8 s |
| In a pause of the uplink, the expert's probes are over 300 ms apart. One of them passed for the end of an outage, and the site resent 30 kB into the paused queue | No reset without a lost predecessor | Verizon's worst of 14 seeds: 1.8 to 1.5 s |

The first version also counted a held probe of an idle route, whose capacity is only assumed. All of 30 calls then took a lasting collapse to 110 kbit/s for a fade, instead of 5.

**Verizon is a threshold effect.** Its uplink pauses for 1.6 s, and fades again 2 s after it has returned. A stall ends only if video then moves for 2 s, so a call that returns 0.2 s
too late has about 2.8 s of excess freeze instead of 1.3. About one call in 150 does. The earlier figure of 1.1 s was therefore probably luck and no better build: 978e3fca has it with seed 802.
Most of the queue at that moment leaves within 200 ms of a pause of the downlink, whose late reports show a free uplink that has just stopped.

**On UMTS no single cause is left.** Without any wait, the mean excess freeze would fall from 3.0 to 2.5 s, and the worst sessions would stay at 6 s.

| Not kept | Result |
|---|---|
| The wait opens only on moving video and a prompt answer | Mean 3.0 to 2.6 s. But behind a steady queue no wait would ever open. With a fallback after 1 s: 3.1 to 2.8 s on the tuning seeds, and no gain on others |
| Small frames once the predicted queue, less the report's age, is short | 0.1 to 0.2 s, only together with the previous row. The frame delay on AT&T rises by 30 to 60 ms |
| Both peers' speech waits behind a known queue | 0.1 to 0.2 s, and up to 17% of one call's words are lost |
| Frames shrink with the lateness of the next report; a restart at 400 kbit/s after each pause | No gain, and 4 to 6% less video on AT&T |
| Small frames at half the frame rate while reports are missing | No shorter stalls, and a frame delay of 2.4 s instead of 1.9 |
| Idle time counts toward the link's rate instead of the limit | No gain |
| Video never yields to speech at four times its rate | 2 points more fresh frames in `narrow-satellite`, but a relayed call at 160 kbit/s then stalls in a test. Not traced |

## The second failure

The backup's route becomes idle 4 s after the fast link has returned, and restarts at 400 kbit/s. It still counted as crowded, so the failover trusted that rate as a measured share, and
eight calls sent 3.2 Mbit/s into 1.5. With the slow start, the mean excess freeze of 200 calls fell from 0.18 to 0.02 s, and the worst from 3.4 to 0.9 s.

Most of the rest is a switch of paths that the expert records within 0.1 s of the failure. Adopting that epoch a second later removed three of five such stalls.
It was reverted, because the design allows no further deferral of the fence.

## Crowded sites

| Cause | Change | Effect by itself |
|---|---|---|
| One call competed by mistake, the others followed, and none could count the link as crowded for 30 s, even at 25% loss | A shared overflow of over 6% ends that | Mean stall of 120 held-out short queues: 0.09 to 0 s. Deep queues: 0.20 to 0.14 s |
| Behind a policer all calls grew by 2% in each loop delay, so the slowest never regained its minimum bitrate | 11% below the essential rate | `policer/4` on 100 seeds: longest stall 38 to 1.1 s |
| A gap of 300 ms needs a lost resend, and the site lost 2% of its packets. A call that missed the overflows for 11 s left the crowded law and rose to 2 Mbit/s | It stays for 30 s, and an overflow keeps 0.4 of the surplus instead of 0.6 | Mean time in gaps 0.33 to 0.23 s, and 0.31 to 0.32 s with either alone. `crowded-policer` drops 2.4% instead of 3.0% |

The last two apply only to short routes. On satellite routes they gained nothing, and cost up to 0.4 points of fresh frames. They also changed which seeds of
[four satellite uploads](crowded-sites.md#four-uploads-on-a-satellite-link) stall (two of 400 instead of one), which failed two tests.

With all changes, the longest stall of 250 held-out cases falls from 9.3 to 1.1 s in short queues, and from 14.2 to 5.5 s in deep ones. The mean stall rises from 0.44 to 0.58 s beside BBR, and from
1.74 to 1.88 s for a site beside TCP. The first 50 cases alone give 0.23 to 1.33 s and 1.30 to 2.05 s. A few cases decide both, and the corpus's test finds neither beyond the noise.

| Not kept | Result |
|---|---|
| No competition for a queue under 60 ms | A call beside TCP keeps 27% instead of 33% |
| A call counts as starved only above its own target | As good as the first rule, and costs 0.7 points beside TCP |
| Parity for a resent fragment, sent with the next frame | A quarter less time in gaps, and 1.7 points less use |
| Cuts in proportion to the rate; additive growth for every call; more exposure for long bursts | The median video rate behind the policer stays at 370 to 410 kbit/s |

That median is near the fair share: most calls are in sites of about 15, where 533 kbit/s less speech, feedback and headers leave about 420.

## A move to a slower link

In `bench/bandwidth`, the busiest second after a move at 600 ms had 117 to 138% of the new rate in four runs (target 125%). Three runs of 978e3fca beside three of those had 112 to 128%,
so the earlier single run of 123% hid a miss. The machine was busy, and the cause was not traced.
