# A standby outside the region

## The problem

A direct call had one standby, on the nearest relay. When a region lost its servers and its sites their links and addresses, that standby was gone, and a new
one needed the registry and an admission. [At full size](where-the-time-goes.md), direct calls with a new address froze for a median of 41 s. Relayed calls, which kept a second
relay path in another region, had a p99 of 0.5 s in the same run.

## Options

| Option | Commit | Paths of a direct call |
|---|---|---|
| A. One remote standby | 2e1e47c7 | The join's relay path goes to the best region other than the field peer's |
| B. A near and a remote one | 2f547f8d | The second comes from idle budget. While any request waits long, the remote one comes first |
| C. B, with protection before joins (kept) | f5cfb742 | The second path of a new call that one region could strand precedes other joins. Only waiting joins make the remote one come first |
| D. Always near first, and the second before other joins | Not built | It needs no detour and less code, but halves the rate of joins in a burst |

Each figure is one run with TLS and `udp` at a byte scale of 0.01, on an otherwise idle machine of 32 cores, with the two scenarios side by side. A and B alternated
on seeds 401-403, and cea17701 and C on seeds 501-503. The first runs of cea17701, and A's first of `three-regions`, were invalid because the hypervisor delayed
the generator, and are omitted. No valid run violated an invariant. None of these builds has the registry's healing.

| `region-blackout.yaml --scale 0.05`: 2,000 sessions, 3 signaling nodes | cea17701 | A | B | C |
|---|---|---|---|---|
| p99 excess freeze, terrestrial, s (goal 1) | 55.4, 55.9 | 45.1, 2.8, 0.94 | 0.40, 0.39, 0.39 | 0.39, 0.42, 0.37 |
| The same for relayed calls (1) | 0.25, 0.29 | 0.32, 1.7, 0.38 | 0.27, 0.24, 1.6 | 0.31, 0.24, 0.30 |
| The same for ferries (2.1) | 58, 56 | 0.54, 3.0, 46 | 0.34, 0.30, 0.33 | 0.52, 0.44, 0.50 |
| Longest (12) | 58, 59 | 55, 52, 54 | 0.55, 0.43, 1.8 | 0.52, 0.56, 0.50 |
| Stalled sessions of other regions | 0, 0 | 0, 7, 0 | 7, 7, 4 | 0, 0, 0 |
| Mean share of bytes relayed | 0.20 | 0.29 | 0.29 | 0.29 |
| Time to join 1,950 sessions at the admission rate, s | About 100 | About 100 | About 100 | About 160 |

The save gap (60 s), the joins during the fault (47 s) and the status `healthy` are the same in all four, because they wait for the registry. The relayed share
rises because calls that were frozen now carry video through a relay.

| `three-regions.yaml --scale 0.7`: 1,400 sessions | cea17701 | A | B | C |
|---|---|---|---|---|
| p99 excess freeze, s | 0.23, 0.16 | 0.65, 0.58 | 0.21, 0.17, 0.20 | 0.19, 0.19, 0.19 |
| Healthy time of GEO calls (0.995) | 1, 1 | 0.96, 0.97 | 0.99, 0.98, 0.98 | 1, 1, 1 |
| p99 join, s (2) | 1.8, 2.0 | 2.0, 2.3 | 2.1, 2.2, 2.2 | 1.9, 1.6, 1.9 |
| Attempts per unaffected session (0.01) | 0, 0.003 | 0.20, 0.22 | 0.18, 0.18, 0.20 | **0.043, 0.036, 0.033** |
| Reserved relay paths | 1,750 | 1,740 | 2,790 | 2,790 |
| Cores: relays; signaling | 0.80; 1.8 | 0.75; 1.5 | 0.79; 1.6 | 0.80; 1.6 |
| Median overhead ratio | 1.088 | 1.088 | 1.088 | 1.088 |

In one region nothing changes. `regional-flap.yaml --scale 0.03` had a p99 of 0.14 and 0.18 s on cea17701, and 0.16, 0.14 and 0.16 s on C.

## Why C

A loses the flap by 0.4 s, the round trips to the other region. The second standby costs 1.6 times the allocations, but no CPU or bytes that these runs can show.

C has two costs. A burst of joins at the full admission rate takes 1.6 times as long. And a relayed call that joins in such a burst starts on a
detour, so one attempt records its move to the near relay. That stalls nothing, but it is why `three-regions.yaml` misses its goal for attempts: the calls of the last
seconds before time 0 move after it. The goal is unchanged.

## The attempt after a detour

Every relayed call that started on a detour made one attempt about 7 s later. Putting the near path in use when it is added would have been a side effect without an attempt, which the checker rightly rejects. A later
threshold for detours would only have moved the attempts out of the scenario's window. But nothing needs that record: a spare path carries at its granted rate, its relay counts it as active, and a detour in use has no advantage in the ranking. So the expert no longer asks for it, and the
leader retires such a detour only for a field peer of an earlier release. The near path then lacks the 60 ms by which a path in use is preferred.

On three cores, `three-regions.yaml` had 0.076 attempts per unaffected session before, at scale 0.2 in a run that was invalid by lag, and none after, at scale 0.15. That run missed the goal for joins: the slowest of 30 took 2.5 s.

## Wrong guesses

- **A would protect every call.** A few in each run froze for 50 s. The probable cause is a path that was placed before its peers had measured the regions, and so stayed near. That was not traced.
  With two paths it does not matter which comes first.
- **The peers would leave a detour by themselves.** A path in use has an advantage of 90 ms one way over a spare one, so a detour of 110 ms in round trip would have stayed, and retiring
  it would have removed the remote path. `Path.is_detour` removes that advantage. The leader still retires a detour after 15 s, for field peers of earlier releases.
- **A limit of 800 ms would keep GEO calls off a detour.** A peer that has not measured yet counts as 500 ms away, so the expert's measurement alone passed that limit. With
  500 ms, a detour needs both measurements.
- **The second path could wait for idle budget.** In B, relayed calls of other regions stalled for 1.6 s, presumably while their only path was in the failing region.
- The 1.6 for a burst of joins was expected to be 1.2, the share of relayed calls. Calls whose peers have not both measured start near and spend two admissions; their share was not counted.

## Not measured

Browsers, whose paths hold several allocations each, and more than 2,000 sessions. The loss of a region now retires a standby of every call in the region and of every call whose remote
path was there, which is about twice as many commits and admissions as before.
