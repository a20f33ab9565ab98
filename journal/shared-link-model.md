# One link model, and scenarios on virtual time

## Problem

There were four link models and three event queues. They differed in ways that change results: the simulation had no
burst loss and no traces, the data plane's tests kept the old rate for packets already queued, and only the load generator
dropped a queue when its link went down. A figure from a test therefore did not predict a load test, and a load test
needs an idle machine and runs in real time.

## Options

| Option | Result |
|---|---|
| Run the link shaper itself under `testing/synctest` | Not built. It needs goroutines and a mutex, so the order of simultaneous events, and with it a seed, would not replay |
| A model that returns each packet's arrival time at once | Not built. A later change of capacity or an outage must affect queued packets, which is the case that matters most |
| The shaper's queue, made generic and given its timers from outside | Chosen: `linkmodel.Pipe`, on `virtualtime.Queue`. All tests of the shaper passed unchanged |

The simulation's own faults remain a thin layer in front of the model, because they apply to one kind of traffic and must
let the other kinds overtake.

## Scenarios on virtual time

`loadtest --virtual-time` gives each site its own simulated cluster, so sites run in parallel and the result does not
depend on their order. The price is that admission and relay capacity are not shared. It simulates about 120 seconds of a
session in one second of CPU time. That is no cheaper than a real run at `--byte-scale 0.01` (190), because it handles every
nominal packet alone; the gain is exact repetition on a busy machine. We had expected it to be faster.

The same 12 offsets of AT&T and Verizon, at most 1,300 kbit/s, means over 230 s:

| Run | Stall (s) | Gaps over 300 ms (s) | p95 delay (ms) | kbit/s | Overhead |
|---|---|---|---|---|---|
| Virtual time | 0.29 | 3.4 | 159 | 1,278 | 1.119 |
| Real WebRTC at full bytes | 0.32 | 3.8 | 155 | 1,276 | 1.119 |

They do not always agree. After a new address, real sessions used a relay for 10 s and one admission, because the dead
signaling socket was replaced late; the model transport returned within 3 s. The first version also granted every relay
path 2 Mbit/s, which alone explained three missed goals for relayed files.

## What several routes and the new faults found

| Finding | Share of seeds | Whose fault |
|---|---|---|
| With a hung camera on a slow link, acknowledgements of repeated pictures kept the field peer healthy for 2.6 s | 0.2% | Engine |
| Hung pictures still inside a slow encoder counted as new once the camera moved | 1 in about 6,000 | Engine |
| A standby that never connected was replaced only after 5 minutes | 0.3% | Engine |
| A retired relay path stayed in use beside a silent standby | 1 in 12,000 | Engine |
| Without video, every answered probe changed the session's path, so a retired relay was never left | 0.06% | Engine |
| A replaced instance took the refusal of its request for the failure of a transfer, which its successor completed | 1 in about 60,000 | Shard leader |
| A permanently late session never replaced a relay path that had not connected | 0.02% | Engine |
| Video alternated for ever between a late unmetered route and a timely metered one | 0.05% | Data plane |
| After that fix, a file waited for ever, because the best route of its uplink was the metered one | 0.7% | Data plane |
| Saved chunks vanished at a second instance | 1.5% | The model: simulated files had no modification time, so the store expired them |

Two checks had become unable to fail:

- The receiver now labels a frame with its own epoch, so a missing fence would not show in the decoded frames. The checker
  now compares them with the epochs of the datagrams that arrived.
- The simulation's mutation test counted any failing seed as a caught mutant, and one was "caught" by the stuck file above.
  The failing seed must now pass without the mutation.

Two floors on `relayed_ratio` failed by the generator's fault. Counters were sampled at an arbitrary phase, so the faster
return to a direct route leaked up to 2% of its bytes into the preceding window, and rounding gave 0.9999 for 1. Samples
now fall on whole seconds, and interpolation gives whole bytes.

## Cost of the generator

80 sessions at `--byte-scale 0.01`, one simultaneous run each on a busy machine, in ms of CPU time per session and second:
4.4 before the redesign, 5.2 after it, and 7.1 with two uplinks. System calls and `Engine.Advance` take 23% each, and
ranking 4%, so there is no single place to optimize.
