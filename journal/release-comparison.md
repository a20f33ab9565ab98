# c73f477e and 17872b58 against release cea17701

The published comparison came from several development builds, with scenarios that ran at once and mostly one seed. This series repeats it for one build, with seeds 701-703, which were not used for tuning.
The Go changes between c73f477e and release 978e3fca concern the object store and the status text of a recording's upload, which these scenarios do not use. [Performance](../docs/performance.md#against-the-previous-release) has the ranges.
[The last section](#the-blackout-with-17872b58) repeats the blackout with a later build.

## Method

cea17701 and c73f477e alternated on a 32-core AMD EPYC virtual machine, one load test at a time. Both read the scenario files of c73f477e, and each used its own load generator.
`signaling-outage` was a second series, on a new machine of the same kind. Every command also has `--seed SEED --byte-scale 0.01 --report FILE`.

    galewright loadtest scenarios/regional-flap.yaml --scale 0.02 --webrtc-share 0.05 --skip-peer-sync --admission-per-s 4000
    galewright loadtest scenarios/region-blackout.yaml --scale 0.05 --tls --skip-peer-sync
    galewright loadtest scenarios/everyday-links.yaml --scale 0.01 --virtual-time --traces DIR
    galewright loadtest scenarios/narrow-backup.yaml --scale 0.01 --virtual-time --traces DIR
    galewright loadtest scenarios/signaling-outage.yaml --scale 0.01 --tls --skip-peer-sync --admission-per-s 4000

Cells list seeds 701, 702 and 703. A figure in parentheses is of an invalid run, and a bold one misses its goal. No valid run violated an invariant.

## The flap

| Measure | c73f477e | cea17701 | Goal |
|---|---|---|---|
| Generator's p99 lag, ms | 18, 3, 3 | (52), 3, 3 | 50 |
| p99 excess freeze, ms | 145, 146, 154 | (477), 147, 120 | 200 |
| Same address | 87, 97, **154** | (1,108), **157**, 85 | 150 |
| New address | 234, **279**, 121 | (477), 147, 126 | 250 |
| Direct route lost | 93, 103, 179 | (87), 133, 85 | 200 |
| p99 save gap, s | 4.6, 4.1, 5.5 | (4.4), 4.4, 5.8 | 8 |
| Stalled sessions outside the fault | 0, 0, 0 | (1), 0, 0 | 0 |
| Mean cores of all signaling nodes | 0.612, 0.365, 0.378 | (0.451), 0.338, 0.344 | |
| Of all relays | 0.580, 0.467, 0.492 | (0.492), 0.437, 0.451 | |
| Of all workers | 7.10, 5.43, 5.72 | (5.42), 4.75, 4.90 | |
| Peak memory of a signaling node, MB | 76, 74, 74 | (57), 64, 65 | |
| Of a relay | 60, 59, 59 | (49), 41, 41 | |

The hypervisor stole 31% of the time in the first flap of c73f477e, and under 0.1% in the others. cea17701 does not report that share.
The new build costs more CPU time and memory in both valid pairs; it was not profiled. The workers' figure includes the two load generators, which differ.
The longest freeze is also longer in both pairs: 279 against 157 ms, and 179 against 126 ms. Two pairs cannot separate that from noise.

## The blackout

| Measure, in seconds | c73f477e | cea17701 | Goal |
|---|---|---|---|
| Generator's p99 lag, ms | 10, 6, 5 | (284), 4, 4.5 | 50 |
| p99 excess freeze: terrestrial | 0.40, 0.38, 0.38 | (unrecovered), **55.5, 55.7** | 1 |
| Its relayed calls | 0.32, 0.28, 0.34 | (11.8), 0.36, 0.26 | 1 |
| Ferries | 0.50, 0.42, 0.47 | (unrecovered), **58.2, 57.2** | 2.1 |
| p99 save gap | **15.9, 13.4, 14.0** | (83), **60.4, 62.1** | 12 |
| p99 join | **4.7, 6.3**, 3.1 | (no value), **48.1, 47.3** | 4 |
| p99.9 stall of other regions | 0, 0, 0 | (15.3), 0, 0 | 0 |
| Stalled sessions of other regions, of 1,350, in the cohort table | 24, 0, 0 | (1,057), 0, 0 | |
| Mean cores: signaling nodes | 1.07, 1.09, 1.10 | (0.94), 0.86, 0.92 | |
| Relays | 0.81, 0.85, 0.84 | (0.63), 0.67, 0.70 | |
| Workers | 19.1, 19.9, 20.0 | (10.7), 14.7, 15.6 | |
| Peak memory of a signaling node, MB | 170, 173, 162 | (358), 284, 316 | |

The invalid run left 352 sessions unrecovered and had 76 violations of invariant 5, the first reported one during the initial joins.
The 24 stalled sessions of c73f477e had no excess freeze, and the goal for the scenario's 110 s held. They probably stalled during the initial joins, on the contended host; that was not traced.
CPU time is not comparable here, because calls of cea17701 stay frozen for a minute.

## No signaling node

All six runs were valid, with a p99 lag of at most 8.3 ms. They had 40 admissions a second, to shorten the initial joins. [The earlier series](earlier-measurements.md#no-signaling-node) had 4 and missed the goal for new addresses once,
so these runs do not show that the miss is fixed.

| Measure, in seconds | c73f477e | cea17701 | Goal |
|---|---|---|---|
| p99 excess freeze of relayed calls | 0, 0, 0 | **39.8, 39.8, 39.9** | 2.8 |
| Of direct calls with a new address: median | 0, 0, 0 | **19.6, 20.9, 20.6** | 1.1 |
| Their p99 | 1.19, 0, 0 | **29.0, 29.0, 29.1** | 2.2 |
| p99 save gap after the nodes return | 2.2, 2.1, 1.9 | 2.1, 2.0, 2.2 | 7 |

## Virtual time

c73f477e meets 17, 18 and 14 of the 21 goals of `everyday-links`, and cea17701 meets 8, 10 and 8. It meets 7 of the 8 goals of `narrow-backup` with each seed, and cea17701 meets 2, 3 and 2.
These are the goals that c73f477e misses with any seed. The earlier single seed hid the gaps on a short queue, where it gave 0.39 s.

| p99, in seconds | c73f477e | cea17701 | Goal |
|---|---|---|---|
| Excess freeze: UMTS | **4.78**, 3.19, **4.28** | **10.8, 8.79, 11.7** | 3.4 |
| AT&T | 3.98, **4.77, 4.50** | **6.27, 6.06, 6.01** | 4.1 |
| Verizon | **3.12, 2.75, 2.94** | **3.88, 3.44, 4.09** | 1.5 |
| Stall: UMTS | **32.9, 33.4, 38.9** | **40.6, 39.7, 44.7** | 27 |
| AT&T | 17.1, 17.2, **18.1** | **19.7, 19.5, 19.1** | 18 |
| Time in gaps: policer | **2.36**, 1.86, **2.26** | **6.74, 6.23, 4.38** | 2 |
| Short queue | 0, 0.33, **9.64** | **48.3, 37.9, 23.4** | 2 |
| Excess freeze in the second failure of `narrow-backup` | **1.82, 1.70, 1.50** | **4.65, 5.30, 6.93** | 1 |

The median video rate behind the policer is lower with each seed: 367, 423 and 466 against 399, 519 and 477 kbit/s.

## The blackout with 17872b58

The method and the command are the same, on a new machine, with seeds 804, 805 and 806 and the scenario file of 17872b58. All six runs were valid, and none violated an invariant or left a session unrecovered.
The hypervisor stole at most 0.3% of the time in a run of 17872b58. The flap and the signaling outage were not repeated, for lack of time.

| Measure, in seconds | 17872b58 | cea17701 | Goal |
|---|---|---|---|
| Generator's p99 lag, ms | 5, 4.75, 5 | 4, 3.75, 4 | 50 |
| p99 excess freeze: terrestrial | 0.38, 0.37, 0.38 | **55.1, 54.7, 55.7** | 1 |
| Its relayed calls | 0.42, 0.26, 0.26 | 0.25, 0.25, 0.24 | 1 |
| Ferries | 1.22, 0.42, 0.44 | **57.5, 57.4, 57.8** | 2.1 |
| Longest excess freeze | 1.22, 0.50, 1.56 | **57.5, 57.4, 57.8** | 12 |
| p99 save gap | **14.3, 13.3, 15.3** | **60.9, 59.4, 60.6** | 12 |
| p99 join | 1.7, 2.8, 1.8 | **45.8, 46.4, 44.4** | 4 |
| p1 of healthy time from 70 to 90 s, % | 100, 100, 100 | **0, 0, 0** | 90 |
| p99.9 stall of the failed region after its servers return | 0, 0, 0 | **7.0, 6.7, 7.7** | 0 |
| Stalled sessions of other regions, of 1,350 | 0, 0, 0 | 0, 0, 0 | |
| Mean cores: signaling nodes | 1.10, 1.10, 1.06 | 0.90, 0.85, 0.92 | |
| Relays | 0.83, 0.82, 0.81 | 0.69, 0.64, 0.71 | |
| Workers | 20.3, 20.4, 20.0 | 15.2, 14.5, 15.9 | |
| Peak memory of a signaling node, MB | 182, 180, 177 | 306, 275, 307 | |
| Of a relay | 73, 72, 73 | 50, 49, 50 | |
| Wall time of the command | 266, 260, 268 | 217, 217, 217 | |

Joins now meet their goal with each seed, where c73f477e had 3.1-6.3 s. The save gap still misses its goal.
Three figures are worse than those of c73f477e: the longest freeze (0.52-0.59 s), the ferries' p99 in one run (0.42-0.50 s), and the relayed calls' p99 in the same run (0.28-0.34 s).
A signaling node's peak memory is also about 7% higher. The seeds and machines differ, and the slowest sessions were not traced, so the cause is unknown. Neither was the longer wall time traced.
