# Measuring e8733bb at full scale, and 5d81efa at a tenth

The published figures for 40,000 sessions were those of a61fec7, before the small controller, blind sending and TLS in load tests.
Runs of 800 sessions stood in for them. This entry records the repeat, and two defects that the small runs had understated or missed.
[performance.md](../docs/performance.md) has the commands and machines; its version at bfc521f has the figures that these replace,
among them three regions on separate machines and single cases of the rate controller, which were not repeated.

## Runs of 40,000 sessions

They ran in this order. All were valid and violated no invariant. Scenario copies had further `expect` lines for stalls and percentiles, which do not affect a run.

| Scenario, seed | Commit | Workers; p99 lag, ms | p99 excess freeze, s | Unaffected sessions that stalled; largest excess freeze, s |
|---|---|---|---|---|
| Flap, 201 | e8733bb | 469; 22 | 0.173 | 34; 28.1 |
| Flap, 201 | a457f88, no TLS | 469; 13 | 0.393 | 1; 0 |
| Flap, 202 | e8733bb | 469; 26 | 0.182 | 40; 15.1, and one was stalled at the end |
| Flap, 203 | e8733bb | 469; 14 | 0.162 | 42; 9.7 |
| Two uplinks, 201 | e8733bb | 469; 38 | 0.092 | 3; 1.4 |
| Rejoin storm, 201 | e8733bb | 427; 17 | 19.2 | 50; 1.7 |
| Server loss, 201 | e8733bb | 427; 43 | 0; 4.2; 17.8 | |

One flap costs about 38 core-hours, so a457f88 ran once at this scale and speech not at all. Both ran 16 times at a small scale
instead, without TLS, with old and new alternating on each machine:

| Flap, seeds 201 to 216 | Pooled p99, ms: all; same address; new address; direct lost | Mean stall, s | Runs with a freeze outside the fault; largest, s |
|---|---|---|---|
| a457f88, 800 sessions | 339; 163; 400; 186 | 6.70 | 0 |
| e8733bb, 800 sessions | 145; 145; 155; 110 | 6.66 | 3; 4.9 |
| e8733bb, 400 with speech | 180; 144; 215; 150 | 6.71 | 9; 5.0 |

## Defects of e8733bb

- **Freezes outside the fault** remain, in about one session of a thousand. The cause is not established.
- **A new address without a registry majority** takes 17.8 s at p99. It took 0.46 s at 86a9c3f, and takes 0.15 s with 400 sessions, both without TLS.
  The nodes refused up to 14,800 sockets a second for overload, and the generator was near its lag limit. No run separates TLS from the code changes.
- **Four of the simulation seeds 9,000,000 to 9,099,999 fail a liveness rule.** In 9009080 and 9046502 the reason `AUDIO_LATE` never clears. In 9017969 the expert
  shows no state for a completed transfer. In 9031982 the field peer stays `DEGRADED (JOINING)`.

## The scenario library

Every scenario ran on WebRTC, scaled to fit 8 cores; those of 40,000 sessions had 400, of which 30% used WebRTC. None violated an invariant.
Beyond the misses in performance.md, `degraded-uplink.yaml` at scale 0.3 made 0.06 admission requests a session (goal 0.05).
`rejoin-storm.yaml` and `rejoin-storm-node-failure.yaml` failed their floor of 18 s through an error in the command: `--admission-per-s 4000` removes the queue that the floor assumes.
Some small runs shared a machine. One `udp` run each of `three-regions.yaml` and `uplink-loss-gap.yaml` was invalid and is omitted.

## The repeat on 5d81efa

That build has the fixes for those defects. It has no result at full scale: a repeat was started, but its output was lost, and no machine time remained for another.
The largest runs are flaps of 4,000 sessions on one machine, which also ran `degraded-uplink.yaml` meanwhile.

| Seed | p99 excess freeze, ms: a457f88; 5d81efa | Unaffected sessions that stalled (largest excess freeze, s): a457f88; 5d81efa |
|---|---|---|
| 201 | 386; 156 | 0; 0 |
| 202 | 376; 151 | 0; 1 (0.29) |
| 203 | 381; 159 | 2 (1.94); 1 (0.64) |
| 204 | 368; 156 | 1 (0); 0 |

At the rate of e8733bb, about 15 of these 12,800 unaffected sessions would have stalled. The recovery without a majority took 0.18 s with 2,000 sessions,
which proves little, because e8733bb was also fast in small runs.

- **Simulation.** Seeds 12,000,000 to 12,099,999 all pass.
- **The library on WebRTC.** Each of the 53 scenarios has a valid run, with the shares of WebRTC given above. All promises and floors held, and the first valid run met every goal in 41.
  Beyond the misses in performance.md, the mixed flap of 400 sessions had a p99 of 0.33 s and the one with two uplinks 1.16 s; at that size the p99 is the worst session, and the
  generators lagged by 18 and 33 ms. `silent-direct-loss.yaml` had a stall of 1.15 s outside the fault, and `degraded-uplink.yaml` made 0.07 admission requests a session (0.05).
- **Invalid runs.** 14 runs exceeded the generator's lag limit, all on 8-core machines, and most were repeated with later seeds. One of them, of `three-regions.yaml`, reported five violations of invariant 5:
  field peers stayed `healthy` up to 0.35 s too long, while their processes ran up to 0.96 s late.
- **Speech was measured twice.** The first series was valid but lagged by up to 36 ms, and gave 188-233 ms on the clean link, 415-461 ms with loss and 535-605 ms at 600 ms.
  In one of its runs, the worst session of several links missed 0.5% of its words. performance.md has the repeat with the same seeds on a faster machine.

## Rejected: spilling earlier in `regions-uneven.yaml`

The guess was that a burst of joins overfills the near relay before its egress rate shows it. Two other definitions of a congested relay ran at `--scale 0.4`, with seeds 1; 2.

| Congested by | p1 of healthy time, % | p90 frame delay of relayed calls, ms | Of other regions, ms |
|---|---|---|---|
| Path count and measured egress (kept) | 92; 94 | 481; 432 | 183; 183 |
| Path count and headroom, which counts starting paths | 86; 92 | 563; 421 | 230; 184 |
| Path count alone | 90 | 535 | 241 |

With seed 1, both raised the p10 of relayed video from 483 to about 820 kbit/s, but neither met another goal. The busiest relay stayed at its limit in every run.

## The runs of this release

The questions, which one machine cannot answer because it holds only about 2,000 sessions:

1. Does `region-blackout` meet its goals with 40,000 sessions in a valid run? All five earlier runs were invalid, and the last did not rule out a regression.
2. Does `regional-flap` still meet 0.2 s at that size, and are the freezes outside the fault gone?
3. Does `group-blackout` keep its viewers' pictures when each SFU has a machine of its own? At full size it needs about 1,900 cores, and each SFU more than the 8 cores of a machine, so it runs at a twentieth, which already overloads one machine.

Each run has 12 signaling machines of 6 cores, 30 relays of 4, a coordinator, and 74 generators of 8 cores with 7 workers each; the group runs have about 20 machines. Seeds start at 601, and were never used before.

### Blackout, seed 601

**Invalid:** five workers on two machines had a p99 lag of up to 57 ms, against the limit of 50. It cost 92 core-hours. The hypervisors took 2 to 72% of the demanded CPU time of each machine, and over 35% of five relays' and one signaling node's.

| Excess freeze of the stalled sessions, s | Sessions | Half | 99% | Last |
|---|---|---|---|---|
| In the failed region | 12,000 | 0.23 | 3.75 | 17.6 |
| In the other regions | 217 | 3.8 | 12.2 | 12.7 |
| On workers that lagged; on the others | 127; 12,090 | 0.40; 0.23 | 7.7; 5.6 | 9.5; 17.6 |

Every invariant held, the p99 save gap was 8.8 s, and joins took 4.7 s at p99, down from 16 s. The lagging workers do not explain the freezes. The busiest relay machine was about 70% busy while a relay machine lost about 35% to its hypervisor, and between 42 and 48 s
one relay's allocations rose from 3,600 to 6,600 and fell again, which is what fallbacks to TCP look like. A call of the failed region has one surviving standby, so one starved relay of the nearest twelve decides the 99th percentile. That is an inference:
the signaling nodes' logs were too large to fetch. The next run gives relays and signaling nodes 8 cores, since the tunnel takes more CPU than the relay does.

### Blackout, seed 602, and flap, seed 603

Both ran on one set of machines, with 8 cores for each relay and signaling node, for 167 core-hours. **Both are invalid.** In the blackout, two of 518 workers had a p99 lag of 51 and 62 ms. The flap omitted the nine generators that had lost
most time, and one of its 455 workers had 52 ms, on a machine that had lost only a few percent before. More cores did not help the relays: no relay machine was over 42% busy, but in an average second the worst lost about half of its time to its hypervisor.

| Excess freeze of the stalled sessions, s | Sessions | Half | 99% | Last |
|---|---|---|---|---|
| Blackout: the failed region | 12,000 | 0.22 | 2.75 | 9.6 |
| Blackout: the other regions | 187 | 2.7 | 12.0 | 12.5 |
| Flap: the same address | 4,030 | 0 | 0.16 | 1.4 |
| Flap: a new address | 2,382 | 0.07 | 0.80 | 4.3 |
| Flap: the direct route is lost | 1,553 | 0.01 | 4.7 | 6.6 |
| Flap: outside the fault | 29 | 0 | 1.2 | 1.2 |

Every invariant held. Peers' complaints took one relay out of use in the blackout, and two in the flap, although no fault was injected there. In the flap, the freeze grows with a call's dependence on a relay, and almost none of it is a wait for admission.
That fits starved relays, but no run at this size had quiet ones, so a regression is not excluded. In the blackout, 41% of the slowest tenth's frozen time was a wait for admission, behind a queue of standbys that leaves no spare budget.
The older build's freezes of up to 28 s outside the flap are gone.

### Group calls, seeds 604 and 605

`group-blackout` at a twentieth of its size had 3 signaling nodes, 3 relays, 5 SFUs and 8 generators, each on its own machine. **Neither attempt reached the fault,** for 36 core-hours.

- At the scenario's own rate, 20 admissions a second at this scale, 1,369 of 1,952 calls had a picture after 8 minutes, when the attempt was stopped. Every leg and every standby takes an admission. The rate scales with the calls, so a cold start at full size would also exceed the generator's limit of 10 minutes.
- At ten times the rate, 1,946 had one after about 90 s. The last calls did not, and the run then ended because an SFU's control connection had closed. The hypervisors took up to 60% of a machine's time, and the first attempt's SFU logged thousands of late pictures.
  The cause of that SFU's end is unknown; the second attempt kept no log.

### Blackout, seed 606

The question: does the blackout meet its goals when the relays are not starved? The run starts 38 relay machines, loads each for a few seconds, and uses the 30 that lose the least time.

**Invalid, and the question stays open,** for 106 core-hours. Choosing failed: the 30 relays had lost 1 to 26% of their time in the probe, and lost 9 to 61% in the run. 27 workers on five machines lagged, by up to 126 ms.
The p99 excess freeze was 2.7 s terrestrial and 3.8 s on ferries, and the median 0.24 s. One call froze for 48 s, and 19 were in a stall at the end; neither was traced. 254 calls of other regions stalled, for up to 12.6 s. Joins took 4.5 s, and every invariant held.

The last four blackouts all had starved relays, a p99 of 2.4 to 3.5 s, and 187 to 323 stalls in the other regions; the one before them had 0.49 s and 56. So either a slow relay during a blackout costs that much, or a change since then does. With 2,000 sessions on a quiet machine
neither shows. The next step is cheap: add `gray-failures.yaml`'s lossy relay to the blackout at that size.
