# A blackout beside starved relays

## Problem

With 40,000 sessions, [four blackouts](full-scale-runs.md#blackout-seed-606) had a p99 excess freeze of 2.4 to 3.5 s, and about 200 calls of other regions froze for up to 13 s. Their hosts had starved some relays.
With 2,000 sessions on a quiet machine neither showed, and a regression was not excluded.

One relay that is stopped for 0.3 to 1.7 s in every 2 s reproduces all of it, with 267 sessions on six cores: freezes of 21 s in the failed region and 12 s outside it. That is now `starved-relay.yaml`.
Calls of other regions suffer because their remote standby died with the region, which leaves them on one relay. The third relay path is not involved, since a cluster with regions has none.
The complaints rule is not the cause either, but it did not help: a complaint needs a second path that works, and a retired path causes none.

## Causes

All but the first were read from the timelines of the worst calls.

| Cause | Change |
|---|---|
| The standby request of any stalled call with a reachable field peer counted as a recovery, with its whole age. That includes each call in the 3 s after its link fails and in the second after it returns: thousands, all older than the request of a call that has just frozen | It counts once the field peer has been heard during the stall, and only if the call has no usable relay or stays stalled for 2 s more. Its age starts then |
| Each report of the relay reinstated its paths, which made the request for a replacement stale. One call asked eight times in 40 s | No reinstatement during a stall |
| Nothing took the relay out of use, since each pause ended | Two pauses of 1.5 s in all, within 10 s, degrade it. They are gaps in the uptime that its reports already carry, so all nodes agree, and a paused node blames no relay |
| The relay whose paths were retired had the most headroom, so it could get their replacements | A replacement avoids it, and any relay whose report is overdue |
| A replacement in the same region as the reinstated path was retired as redundant, 0.5 s after it had opened, with 40 s of queue ahead | No relocation, and no retirement of a working direct call's last standby, while the queue is longer than 1 s |
| A dead path in use beside a lossy spare blocks every new path until a promotion, which needs steady video. The ladder takes no step while pictures arrive | After 1 s of interrupted video on the only relay that answers, the expert drops the dead path and asks for another |
| A call that lost all its relays waited 1 s, and then one poll of 100 ms for each further path | 0.6 s if all of several relays are silent, and the commits follow each other |

The budget and the fence are unchanged.

## Results

[Performance](../docs/performance.md#server-failures) has the ranges of `starved-relay.yaml`. 978e3fca lacks `pick: first`, so its load generator was patched to pause the same relay. Cells list seeds 801, 802 and 803.

| Seconds | With the changes | 978e3fca |
|---|---|---|
| p99 excess freeze, terrestrial | 1.68, 2.88, 2.57 | 5.32, 6.64, 10.23 |
| Longest in the failed region | 2.7, 4.7, 3.0 | 17.1, 20.6, 16.4 |
| Stalled calls of other regions, of 1,350 | 0, 32, 9 | 21, 23, 23 |
| Their longest excess freeze | 0, 3.3, 2.2 | 19.5, 20.7, 24.0 |
| p99 join | 2.2, 3.8, 3.1 | 8.3, 4.9, 21.3 |
| Allocations beyond the reserved paths, at most, sampled every 5 s | 0, 0, 0 | 26, 38, 52 |

The last row is the fallbacks to TCP. They end because the calls leave the relay; the transport is unchanged.

**Each change by itself.** On virtual time, 120 calls on six relays lose two of them and half of their links, and a third relay then pauses, or loses half of its packets and adds 300 ms. The figures are the
time in gaps beyond 300 ms, summed over all calls and six seeds that were also used for tuning, and the worst call. The first two rows are of an earlier commit than the others.

| Seconds | Pauses: sum; worst | Loss: sum; worst |
|---|---|---|
| None of the changes | 182; 8.1 | 238; 9.8 |
| All | 77; 2.7 | 134; 5.5 |
| All | 73; 3.4 | 139; 6.1 |
| Without the rule for recoveries | 96; 4.7 | 213; 10.1 |
| Without the verdict on pauses | 103; 3.6 | 139; 6.1 |
| Without the second relay of an interrupted call | 73; 3.4 | 189; 10.5 |
| Without the early retirement | 93; 3.1 | 146; 5.9 |
| Without any one of the other three | 71-75; 3.0-3.4 | 139; 6.1 |

The last three show no gain there. The simulation has no relocation, and places paths at random instead of by headroom, so they rest on the traces of real runs.

**Without a starved relay.** `region-blackout.yaml --scale 0.05 --admission-per-s 800 --tls` alternated with 978e3fca, with seeds 804-806. The doubled budget only served to fit the runs into the time available, and it favours joins. The later build has other changes to signaling too. All runs were valid.

| Seconds | Later build | 978e3fca |
|---|---|---|
| p99 excess freeze, terrestrial | 0.40, 0.38, 0.38 | 0.40, 0.39, 0.37 |
| Longest | 0.42, 0.43, 1.54 | 1.57, 0.50, 0.44 |
| p99 save gap | 13.8, 13.1, 12.7 | 14.1, 13.2, 15.0 |
| p99 join | 1.9, 2.4, 1.7 | 2.7, 2.4, 1.7 |

That cluster has three signaling nodes, and so no majority during the reboot. With the five of `starved-relay.yaml` the save gap is 7.4 s.
On six cores, `regional-flap.yaml --scale 0.01` had a p99 of 0.17, 0.11 and 0.14 s, and `three-regions.yaml --scale 0.2` of 0.20, 0.38 and 0.21 s, with seeds 801-803. At that size the p99 is the worst call.

## A third of the relays

250 relayed calls lose 6 of 18 relays, with 13 admissions a second, of which the dead relays withhold 6. That leaves each call what it has in `server-loss.yaml`. On virtual time, with six seeds, the p99 of the whole gap
fell from 1.52-1.66 s to 0.92-1.14 s. Real processes with that scenario's links had a p99 excess freeze of 0.89, 0.93 and 0.93 s, and at most 1.4 s. The earlier build was not run that way; [its figure](third-relay-path.md#results) is of 1,000 calls.

## Wrong guesses

- **A direct call should keep its last standby on a degraded relay until it freezes.** A call whose link is down then misses the time in which it could have got a better one. Only working calls keep it.
- **The time on one relay should include four round trips.** A slow relay lengthens the round trip, so the promotion always came first.
- **A narrow link should be spared the second path.** A relay that loses half of the packets makes any link look narrow. The rule now spares only a call that never had two.
- **No new path should go to a relay that has paused.** That was dropped before it was measured: one pause of a machine would shift all placements for 10 s.

## What remains

The p99 of 1 s is missed. A call whose only relay pauses gets that pause, and then waits with the others of that relay: a sixth of the relayed calls is 2 to 3 s of the budget, and the wait for admission is still the largest part in two of three runs.
A replacement that is granted while the field peer's link is down also needs that peer's new socket, which took 1.4 to 2.5 s in two traces. None of this was measured with 40,000 sessions.
