# The cold start and the placement of group calls

## Problem

On several machines `group-blackout` never reached its fault ([full-scale-runs.md](full-scale-runs.md#group-calls-seeds-604-and-605)). At its own admission rate the cold start
outlasted the generator's 10 minutes. At ten times the rate six calls never got a picture, and then an SFU's connection to the coordinator closed.

The runs below use copies of the scenarios with a half or a quarter of their sessions, admission rate and capacities, at `--scale 0.01 --byte-scale 0.01`, on four cores. That gives 202 or 101 calls,
2 or 1 admissions a second, and one node of each kind in each region. The hypervisor took up to 90% of the time in bursts, so most runs are invalid as measurements. They still showed the faults.

## Faults and decisions

| Fault | Evidence | Fix |
|---|---|---|
| A standby leg's join had the class of a first picture, and the generator spaced its joins by primary legs alone | 142 of the first 434 admissions were standby legs | A leg that no picture waits for has the class standby. The generator counts both legs. The cold start takes 390 to 440 s at the scenarios' own rates |
| Idle standby legs filled the SFUs, and a call found no room | The failed runs needed 6,484 and 6,554 legs of 6,600. Locally, a call that joined during the blackout waited 15 s, until the region returned | Only primary legs count against a primary placement |
| Every call started in the region of its shard's leader | 30 of 30 first placements in the nodes' logs. No device has measured its regions at its first join | The technician's gateway gives the region. The placer waits 1 s for a technician who follows an expert |
| A standby on the SFU that had become the primary one moved after 30 s, even if it still carried the call | On virtual time, the picture stopped until the rejoins were admitted | The SFU reports its active standbys, and they stay |

**Primary legs can now overcommit an SFU,** to at most twice `max-legs`, of which half are idle. The alternative, a reserve of 10% for primary legs, still refuses calls while idle legs hold their room.

**The region comes from the gateway, not from a measurement.** Waiting for that would add four round trips to each call's start. With plain URLs the gateway is random, as the placement was before.

**The wait of a standby leg's join counts as a long join queue,** so new sessions then take their remote relay first. Otherwise each would spend a second admission, ahead of the standby legs.

## Results

| Run, at the scenario's own rate | Valid | p99 excess freeze: affected calls; other calls; affected pairs | p99 join of a new call |
|---|---|---|---|
| Blackout, 202 calls, seed 605, before the last rule for spare legs | Yes | 10.0 s; 0; 0.34 s | 10.3 s |
| Blackout, 202 calls, seed 801 | No: a p99 lag of 58 ms | 34 s; 31 s; 0.28 s | 11.1 s |
| The same, with initial joins spaced by 2.5 admissions for each participant. **Not adopted** | Yes | 0.27 s; 1.10 s; 0.33 s | 9.4 s |
| Flap, 202 calls, seed 802 | No: pauses of up to 1.8 s | 0.69 s; 9.8 s; 0.92 s | |
| Flap, 102 calls, seed 803 | Yes | 0.30 s; 0; 0.215 s | |

The three affected calls with the longest freezes had joined in the last minute before time 0, and their frozen viewers had no standby leg to switch to. Such legs then wait over a minute, behind joins and second relay paths.
Slower initial joins remove that backlog, but they change the workload until the figure passes, so the miss stands as a known issue. A new call's join is slow because up to eight legs share one admission a second.
In the second run 57 of 59 calls started in a region of their technician's group.

## Failures and wrong guesses

- The first rule made any primary leg spare while its own standby was healthy. In a blackout the technician rejoined during an outage, returned to the primary SFU 15 s later, and experts whose rejoins still waited froze for up to 4.6 s.
  A primary leg is now spare only while every standby leg is healthy and the technician's rejoin waits too.
- A starved SFU was expected to grow until the kernel ended it. One with about 110 legs ran for 45 s on 5% of the time, then each of three was stopped three times for 1.6 s, and one ran for 20 s on a fifth of the time.
  None exited, the largest grew from 67 to 107 MB, an SFU without calls was back at 14 descriptors, and all 134 viewers were healthy within seconds of the end.

## Why the SFU ended

It is still unknown, but probably the SFU's process did not end by itself. In a load test it has no exit besides a panic and the end of its supervisor's pipe, and in production it also exits for a wrong storage.
After a panic or a kill the supervisor answers "the process exited unexpectedly", which now names the code or signal. A closed connection means that the supervisor, its machine or its network ended.
A machine that hung would also explain the six calls, since the other four SFUs had no room.

## An SFU's death on a satellite link

One seed of 30 had a gap of 1.48 s. In the worst 15 of 300 seeds, as in the median one, the first picture of the standby leg was captured 0.56 to 0.73 s after the kill and took 0.37 s. The three gaps over 1.3 s had begun 0.38 to 0.51 s
**before** the kill: a loss was waiting for its repair, which takes 0.6 s there. The failover itself needs 0.3 s for the silence to arrive, 0.25 s to believe it, and 0.3 s for the picture. It would have to believe a silence of 70 ms, so nothing changed.

## The closing call

`web/test/browser/group-survey.test.ts` has a technician with two cameras and experts in Chromium, Firefox and Go, through an outage with a new address, an SFU's death and a change of shift. Its first run showed the newcomer the chat in the wrong order:
a new SFU gets new messages before the pages' repetitions, and those arrive by author. Message IDs now carry a hybrid logical clock in a version 7 UUID, which earlier pages and SFUs take as any other.
Sorting at the SFU would not help a newcomer who is there before the repetitions. A page moves a message only past unread ones, so nothing appears above what the user has read.

**A track's ID** is reserved at the SFU for its first publisher until they leave. A new SFU cannot know that, so a viewer's subscription also stays with its publisher. IDs that prove their owner would have needed a translation for deployed clients, pointers and recordings.

## Four people against LiveKit

[The benchmark](../docs/browser-benchmark.md#four-people) ran once, and nine of ten cases took at most half of LiveKit's time. After a blackout on a 600 ms link, the first picture takes 1.6 to 1.7 s, where two people need 1.0 to 1.1 s.
The browser's ICE was connected again after 0.63 s, but the first picture that an expert showed was captured a round trip later, at 1.3 to 1.4 s. Why the pictures in between are lost or not sent was not found.
