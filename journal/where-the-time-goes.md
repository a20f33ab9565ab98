# Where the time goes in a region's blackout

## The question for separate machines

On one machine of 32 cores, `region-blackout.yaml` runs with 4,000 sessions and three signaling nodes that share their cores with the
generator. That cannot show whether, with 40,000 sessions, the freeze is spent waiting for the registry or for nodes that are short of CPU, nor whether
a reconnection storm reaches the other regions. The two earlier attempts at that size were invalid, because 8 and 16 of 64 generator machines lagged.

The smallest cluster that answers it has the design's 12 signaling nodes and 30 relays, and enough generator cores for 40,000 sessions.

## Before any change to recovery

One run of 591d003c, whose recovery, placement and replication are those of cea17701:

    galewright loadtest scenarios/region-blackout.yaml --seed 301 --byte-scale 0.01 --webrtc-share 0.05 --tls --skip-peer-sync --listen :7500 --workers 490

It had 40,000 sessions on 12 signaling nodes of 4 cores, 30 relays of 3 cores and 70 generators of 8 cores. They were virtual machines on shared hosts, whose
speeds differ by up to a factor of 2, joined by a user-space tunnel with an MTU of 1,500. The run cost 72 core-hours.

**The run is invalid, narrowly.** Nine of 490 workers, on 3 of the 70 machines, had a p99 lag of 52-72 ms against the limit of 50; no pause passed 500 ms.
The effects below are a thousand times longer than that lag, so they stand as a diagnosis, but not as a result.

Times are in seconds from when a stalled session's network could carry video again, for 12,010 sessions. The region returned 33-55 s after their links.
The run ended about 72 s after the first link, which cuts off every value near 70: 3,323 sessions were still frozen then.

| | Limit | Half | 90% | 99% | Last |
|---|---|---|---|---|---|
| Picture: the floor itself | | 0.12 | 0.33 | 0.44 | 0.44 |
| First fresh frame | The floor | 13.1 | 65.2 | 70.8 | 72.9 |
| Sustained video | The floor | 13.0 | 65.3 | 70.8 | 72.9 |
| Status `healthy` | The floor, and one commit of about 0.2 | 46.8 | 67.0 | 71.2 | 82.0 |
| One signaling socket (22,469) | 3 round trips: 0.25-1.1 | 0.47 | 2.2 | 6.3 | 17.3 |
| One request for an attempt or path (35,901) | A round trip and a commit: 0.2-0.5 | 6.2 | 61.4 | 69.7 | 72.8 |

The floor is a round trip, a frame interval and a keyframe at the minimum bitrate, on the best route that exists. It is reachable if a standby outside
the region exists before the fault. Without one, the 400 admissions a second would limit the 8,000 or so direct calls that need a relay to 20 s.

| Frozen time beyond the floor, by what the session awaited | Fastest 90% (257,000 s) | Slowest 10% (82,000 s) |
|---|---|---|
| The registry's reply to a request | 68% | 80% |
| An admission | 19% | 12% |
| A signaling socket | 5% | 4% |
| None of these: the peers' timers and route checks | 7% | 5% |

| Machines, from 40 s to 70 s | Computing | In the kernel, mostly sending | Runnable without a CPU | In log writes and syncs | Busiest machine: busy; stolen |
|---|---|---|---|---|---|
| Signaling, 32-36 cores alive | 10.8 cores | 3.3 cores | 21 threads | 1.5 s a second, over all nodes | 80%; 30% |
| The same before the fault, 48 cores | 6.2 | 2.9 | 12 | 3.9 | 57%; 47% |
| Relays, 66 cores alive | 2.8 | 6.4 | 17 | | 70%; 58% |
| Generators, 560 cores | 215 | 74 | 97 | | 79%; 61% |

### What it shows

- **The sessions waited, and the machines were not the limit.** Seven tenths of the frozen time had a request at the registry without any reply. Commits fell from
  43,700 to 19,600 applied commands a second, and saves from 7,900 to 1,500. So the first lever is coordination: a standby that survives the region, and shards that survive the next reboot.
- **The last ones are the direct calls with a new address or a blocked route,** whose only standby died with the region: medians of 41 and 51 s. Relayed calls, which keep a
  second relay in another zone, had a p99 of 0.5 s in the same run. That is the design to copy.
- **Admission stopped** from 44 s to 64 s, and ran at the budget from 82 s with up to 3,700 waiting.
- **The storm is real, and uneven.** The nodes accepted 2,800 sockets a second from 40 s to 55 s and refused 3,500 more, to replace the region's 24,000 and those of the rebooted node. Handshakes took 41% of the nodes' CPU, half
  of that in the hybrid key exchange. Two nodes that were sampled had at most 2,900 goroutines, while a third had 16,000, nearly all queued in `acquireThread`. One node could not open `/proc` for a second,
  probably at its descriptor limit. Sessions of the other regions had save gaps of 79 s, and 103 of them stalled, for at most 5.6 s.
- **The busiest node averaged 2.2 of its 4 cores** from 28 s to 55 s, while its machine was 80% busy and up to 30% stolen. The tunnel and the hypervisor take the rest, and its threads waited for a CPU
  longer than they ran. Saturation measured as CPU received cannot see that.
- Invariant 5 had one violation, before time 0: a field peer stayed `healthy` 18 ms beyond the 2 s. Its timer is set to 1.95 s, and the generators' longest lag was about 100 ms in each second. That is inferred, not traced.

### Why generators lag

The guess had been saturation. In each lagging worker's worst second it used 0.36-0.80 core, while its hypervisor stole 18-59% of the machine's time. Neither CPU time nor the run queue shows that.
The balancer of this run counted CPU time, the run queue and pauses, and 3 machines lagged, against 8 and 16 of 64 with CPU time alone; the six further machines may account for part of that.
It now counts stolen time too. That is tested only in the balancer's model. A machine that becomes slow after the joins cannot be helped, because a running site cannot move.

## With the standby, the healing registry and shedding

The question for the same machines: do the three changes, each measured with at most 4,000 sessions, hold the freeze under 1 s when 24,000 sockets move
at once to nodes that have their own cores, and do saves, joins and the other regions meet their goals? One machine cannot run both that storm and its generator.

### A run of 4f82e692 without a report

Seed 302, with 78 generators, and relays of 2 cores instead of 3. It cost 90 core-hours. **It is invalid, and two of its faults were in the setup:**

- `--history` made 546 workers send 10 MB each at once. A ping waited 15 s behind that, and the coordinator aborted the evaluation. It now has at most eight such replies in flight.
- The smaller relays were probably short of CPU for their tunnel. The nodes logged a relay as dead 1,770 times, three of them before the fault, and all nodes agreed. One signaling machine also timed out on all its mesh connections.

17 workers lagged as well. Only the progress lines, the nodes' logs and their profiles remain, so no freeze is known. They still show what flapping relays and a slow node do to the product:

| Observation | Figure |
|---|---|
| Sessions that were `degraded` from 48 s to 92 s | 7,400-10,500 of the 12,000 affected |
| The admission queue, at the fault and at the end | 6,300; 33,000 |
| No admission at all | From 72 s to 104 s |
| Leader changes | About 170 after the fault, with a scheduling lag of up to 480 ms |
| A signaling node's CPU in the storm | 1.2-1.7 of 4 cores: 26% in the replication goroutine, 14% in handshakes (41% before), 12% in the collector |

### After the fixes for that run

The question is the same, now with tickets, with admissions that move off a slow node, and with slower election timers under load. So that the tunnel does not decide
the answer again, relays have 4 cores, a signaling node's 4 threads have a machine of 6, and the MTU is the tunnel's own.

One run of 25db00e4 with seed 303 and 546 workers on 78 generators, which cost 96 core-hours. **It is invalid, narrowly:** 12 workers on 2 machines had a p99 lag of up to 68 ms against the limit of 50, while
their hypervisors stole 40% or more. Lag can only lengthen a freeze. Every invariant held, and every goal but that of joins. The machines differ from the first run's, so this is no side-by-side comparison.

| Seconds from when the network could carry video, of 12,000 sessions | Limit | Half | 90% | 99% | Last |
|---|---|---|---|---|---|
| Picture: the floor itself | | 0.12 | 0.33 | 0.44 | 0.44 |
| Sustained video | The floor | 0.34 | 0.49 | 0.78 | 2.6 |
| Excess freeze | 0 | 0.21 | 0.36 | 0.55 | 2.3 |
| Status `healthy` | The floor, and one commit of about 0.2 | 0.85 | 1.7 | 2.5 | 7.6 |
| One signaling socket (8,281) | 3 round trips: 0.25-1.1 | 0.17 | 0.40 | 1.7 | 20 |
| One request for an attempt or path (10,294) | A round trip and a commit: 0.2-0.5 | 1.1 | 62 | 70 | 73 |

| Frozen time beyond the floor, by what the session awaited | Fastest 90% (1,760 s) | Slowest 10% (530 s) |
|---|---|---|
| The peers' timers and route checks, and the detour through another region | 93% | 85% |
| A signaling socket | 4% | 7% |
| The registry's reply to a request | 2% | 7% |
| An admission | 1% | 1% |

| Machines, from 40 s to 70 s | Computing | In the kernel, mostly sending | Runnable without a CPU | In log writes and syncs | Busiest machine: busy; stolen |
|---|---|---|---|---|---|
| Signaling, 32-36 threads alive | 8.9 cores | 3.3 cores | 6 threads | 1.9 s a second, over all nodes | 58%; 35% |
| The same before the fault, 48 threads | 7.2 | 3.8 | 5 | 2.7 | 42%; 34% |
| Relays, 88 cores alive | 3.8 | 8.0 | 13 | | 60%; 38% |
| Generators, 624 cores | 233 | 68 | 85 | | 85%; 57% |

- **The picture no longer waits for servers.** The frozen time fell from 339,000 s to 2,300 s, and the p99 of sustained video is 1.8 times its floor. The floor counts the nearest route, while a call heals through another region.
- **The storm is gone.** The nodes accepted 970 sockets a second and refused 66. No session of the other regions had an excess freeze, and the p99 save gap was 8.3 s.
- **The slow requests are paths, not pictures.** 20,000 standbys waited for the budget, of which the leader spent 300 a second while it set aside the share of the eight dead relays. 9,300 still waited at the end. A second failure in that minute would
  meet calls with one path, and would need tickets; this run opened no ticket path.
- **Joins missed their goal:** 7.7 s at p99 against 4.
- The last sessions were not traced, since the run kept no history.

### With more room for the generator

Two questions remain that one machine cannot answer. Do the changes to joins meet their goal with 40,000 sessions? And is a run valid when each worker needs 0.4 core instead of 0.55,
so that it keeps up while half of its time is stolen? That takes 108 generator machines instead of 78, and the same servers.

One run of 9f8ea3ab with seed 304, which cost 146 core-hours. All machines first spun five cores for 10 s, and the twelve that lost 12% or more to their hypervisor got no workers. That left 672 workers on 96 machines.
**It is invalid too, and the guess was wrong:** nine workers on two machines had a p99 lag of 50-92 ms, although they used only 0.4 core. Those machines had lost 1% and 0% in the screening, and lost 60-68% for
about 10 s each of the run. A stopped virtual core delays its worker however little that has to do, so neither room nor screening helps. Two or three machines in a hundred meet such a burst in each run, so about one run in ten would be valid.

| Seconds from when the network could carry video, of 12,016 sessions | Limit | Half | 90% | 99% | Last |
|---|---|---|---|---|---|
| Sustained video | 0.12; 0.33; 0.44 | 0.34 | 0.48 | 0.76 | 8.6 |
| Excess freeze | 0 | 0.21 | 0.34 | 0.50 | 8.2 |
| Status `healthy` | The floor, and one commit | 0.86 | 1.9 | 3.8 | 8.6 |

Every invariant held. The frozen time beyond the floor was 2,330 s, of which the peers' timers and the detour took 90%, sockets 5% and the registry 5%. Of the other regions' 27,000 sessions, 56 stalled, for at most 5.5 s. About 30 of those did so
at 86-90 s, during the burst on one generator machine; the run kept no history that could prove the connection.

Joins still missed, with 6.7 s at p99, for two causes that the series and logs show. Admissions stopped from 49 s to 53 s, because a re-elected admission leader [waited for its own lease](admission-without-shard-0.md#wrong-guesses).
And from 48 s to 90 s the nodes refused 50-200 sockets a second while they had CPU to spare, probably because reservations for flapped peers counted against their limit. Both are fixed, and not yet measured at this size.

### After the fixes for joins

The question: do those two fixes bring joins under 4 s, and do the changes for starved nodes, the partial loans of the budget and the new rate control leave the freeze as it is? The refusals were only
inferred, and need 51,000 sockets in one region to recur. More generators gave no valid run, so this one has 74. Its report separates the sessions of late workers.

One run of 18ba8633 with seed 305, which cost 89 core-hours. **It is invalid, and much worse than the last two:** 29 workers on five machines lagged, but the sessions of the other workers did as badly.

| Excess freeze of the stalled sessions, s | Sessions | Half | 99% | Last |
|---|---|---|---|---|
| In the failed region | 12,000 | 0.24 | 3.2 | 11.5 |
| In the other regions | 323 | 3.7 | 11.5 | 16.5 |
| On workers that lagged; on the others | 1,217; 11,106 | 0.34; 0.23 | 5.6; 4.4 | 13.6; 16.5 |

The servers' machines were the difference that the logs show. In every second, some relay lost 45-70% of its time to its hypervisor, and some signaling node about 55%. Calls began to stall at 8 s, twenty seconds before the first injected fault,
and their peers' complaints took relays 6 and 11 of region 1 out of use before the blackout, and relay 1 during it. A call whose only surviving standby is on such a relay needs an admission, and that wait was a third of the slowest tenth's frozen time.
So this run measured a blackout together with gray failures of a quarter of the nearest region's relays. **It does not rule out a regression since 9f8ea3ab.** The [valid comparison on one machine](#a-valid-comparison) found none in the terrestrial freeze, with 2,000 sessions.

Every invariant held. Joins took 16 s at p99, and the question stays open. The refusals continued, so reservations were not their only cause: three nodes of 18,700 sockets each are nearly full with that region's and the failed one's peers.
Admissions stopped for 3 s when a starved node handed their shard on, which is the long lease's price. That node also ran out of descriptors, and its log could not open its tables for half a second. Only the production command had kept a reserve; now every node does.

### Both commits on one machine

9f8ea3ab alternated with c5338e0e, which is 13 commits after 18ba8633, on one 32-core AMD EPYC virtual machine. All runs had `--byte-scale 0.01 --skip-peer-sync`, and cells list seeds 501, 502 and 503.
To save time, each blackout had 16 cores: 501 ran beside 502, and 503 beside the flaps, which had 8 cores each. That was a mistake, or the host was too busy: the virtual cores waited for 3.6 to 6.1 cores of the host on average.
**All six blackouts are invalid,** as are the first two flaps of 9f8ea3ab. No run violated an invariant.

| `region-blackout.yaml --scale 0.05 --tls`: 2,000 sessions | 9f8ea3ab | c5338e0e |
|---|---|---|
| p99 lag of the generator, ms (limit 50) | 99, 106, 89 | 141, 180, 62 |
| p99 excess freeze, terrestrial, s (goal 1) | 0.75, 1.06, 2.52 | 0.90, 1.32, 0.54 |
| The same for relayed calls (1) | 0.72, 1.30, 0.83 | 1.41, 1.85, 0.43 |
| The same for ferries (2.1) | 0.77, 0.74, 1.47 | 0.66, 0.94, 0.56 |
| Longest excess freeze in the other regions, s | 2.1, 2.7, 0 | 4.3, 5.6, 0 |
| p99.9 stall there, s (0) | 0, 0, 0 | 3.8, 5.6, 0 |
| p99.9 stall of the affected sessions after 92 s, s (0) | 0, 1.0, 0 | 4.7, 8.6, 0 |
| p99 join, s (4) | 4.2, 5.1, 4.4 | 3.7, 4.5, 3.0 |
| p99 save gap, s (12) | 16, 17, 23 | 23, 23, 15 |

| `regional-flap.yaml --scale 0.02 --webrtc-share 0.05 --admission-per-s 4000`: 800 sessions | 9f8ea3ab | c5338e0e |
|---|---|---|
| p99 lag of the generator, ms (limit 50) | 74, 67, 44 | 43, 47, 24 |
| p99 excess freeze, s (goal 0.2) | 1.17, 0.18, 0.29 | 0.29, 0.31, 0.16 |
| Same address (0.15) | 1.17, 0.12, 0.19 | 0.16, 0.17, 0.06 |
| New address (0.25) | 1.86, 0.18, 0.40 | 0.44, 0.39, 0.18 |
| Direct route lost (0.2) | 0.11, 3.08, 0.07 | 0.10, 0.20, 0.06 |
| Longest (1.5) | 1.86, 3.08, 0.40 | 0.44, 0.39, 0.18 |

No session outside the flap stalled.

**These runs show no regression, but could not exclude one.** In each pair of blackouts, the commit with more lag has the longer terrestrial freeze: c5338e0e twice, and 9f8ea3ab once. Starvation alone took 9f8ea3ab to 2.5 s,
and c5338e0e reached 0.54 s in the run with the least lag. Both commits used the same CPU time within 4%. But c5338e0e had more and longer stalls outside the fault in its two most starved runs,
so it may tolerate starvation less well. A valid comparison needs one run at a time, and about 30 minutes for three seeds.

### A valid comparison

The later build alternated with the one before the [third relay path](third-relay-path.md) and the [storm priorities](storm-priorities.md), on an otherwise idle machine. Cells list seeds 511, 512 and 513. All three runs of the later build are valid.

    galewright loadtest scenarios/region-blackout.yaml --scale 0.05 --tls --byte-scale 0.01 --skip-peer-sync --seed SEED

| 2,000 sessions, in seconds | Later build | Earlier build | Goal |
|---|---|---|---|
| p99 excess freeze, terrestrial | 0.40, 0.39, 0.49 | 0.41, 0.39, 0.38 | 1 |
| The same for relayed calls | 0.30, 0.28, 0.74 | | 1 |
| The same for ferries | 0.48, 0.33, 0.49 | | 2.1 |
| Stalls in the other regions | None | | 0 |
| p99 join | 2.2, 3.5, **4.5** | | 4 |
| p99 save gap | **16.6, 14.4, 14.2** | | 12 |

The terrestrial freeze is the same in two pairs and 0.11 s longer in the third, so those changes did not cause the 3.2 s of the starved run, as far as this size can show. Joins missed their goal once, and the save gap in every run.
