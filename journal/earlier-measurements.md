# Earlier measurements

[Performance](../docs/performance.md) has the current figures. All sections but the first three predate the route redesign;
`git show c525ea2:docs/performance.md` prints the whole page that they come from.

## a61fec7 against c525ea2

a61fec7 alternated with the release c525ea2 over loopback on a 32-core AMD EPYC machine, on the `udp` transport with seeds 201 to 203: 1,600 sessions on 18
cores for the flap, and 386 for the degraded uplinks. Every run was valid, and none violated an invariant.
A cell is the median (range) of three runs, and the targets are those of that time.

    galewright loadtest scenarios/regional-flap.yaml --scale 0.04 --byte-scale 0.01 --skip-peer-sync --admission-per-s 4000

| Measure | c525ea2 | a61fec7 | Target |
|---|---|---|---|
| p99 excess freeze, ms | 685 (668-750) | 335 (320-390) | 400 |
| Same address | 185 (178-204) | 149 (124-187) | 200 |
| New address | 704 (685-755) | 409 (340-452) | 500 |
| Direct route lost | 776 (668-805) | 191 (120-199) | 400 |
| p99 join over GEO, s | 6.3 (5.9-6.7) | 3.7 (3.6-4.9) | 4: **missed** in one run |
| p99 save gap of affected sessions from the fault on, s | 6.3 (5.6-6.7) | 4.4 (4.3-5.2) | 8 |
| The same, all sessions and the whole run | 6.1 (5.7-6.1) | 4.8 (4.7-5.2) | |
| Median overhead ratio, unaffected sessions | 1.066 | 1.086 | 1.2 |

One run with 400 WebRTC sessions **missed** the first and third targets with 520 ms. Its p99 is its worst session.

In the second scenario, each session has two uplinks, and the first one is impaired.

    galewright loadtest scenarios/degraded-uplink.yaml --byte-scale 0.01 --skip-peer-sync

| p95 excess freeze, s, when the first uplink | c525ea2 | a61fec7 | Target |
|---|---|---|---|
| Goes silent; in one direction | 0; 2.6 | 0; 0 | 0.5 |
| Goes silent, and the second is GEO | 1.7 | 0 | 0.5 |
| Flaps | 1.1 | 0 | 0.5 |
| Falls to 100 kbit/s | 12 | 0 | 0.5 |
| Loses 40% of its packets | 42 | 0 | 0.5 |
| Has an MTU of 600 | 61 | 0 | 0.5 |
| Has a round trip of 3 s | 58 | 0 | 0.5 |
| Fails on a ship, whose 12 sessions share a GEO link | No recovery | 0.45 (0.37-0.74) | 3 |
| Goals met, of 15 | 4 | 15 | 15 |

## The flap at 86a9c3f

40,000 sessions on the machines that the run of a61fec7 used, but with 624 workers on 104 generator machines.

| `regional-flap.yaml`, 8,000 affected sessions | Three seeds | Target |
|---|---|---|
| **p99 excess freeze, ms** | **442** (440-442) | 400: **missed** |
| Same address | 181 (174-184) | 200 |
| New address | 506 (505-508) | 500: **missed** |
| Direct route lost | 199 (192-225) | 400 |
| Longest excess freeze, s | 0.66 (0.61-3.1) | 2: **missed** in one run |
| p99 save gap, s | 10.0 (8.6-10.6) | 8: **missed** |
| Median rate of video; of saved file data, kbit/s | 1,492; 1,904 (1,480-1,928) | |
| Median overhead ratio, unaffected sessions | 1.086 | 1.2 |

A signaling node used 0.85 to 0.90 core and at most 462 MB. The flap with two uplinks was invalid, because 21 workers lagged. It showed a p99
excess freeze of 0.92 s and a p95 longest gap of 833 ms, as did a valid run at scale 0.02.

## Figures that the route redesign made worse

The first column is quoted from that page, not rerun.

| Measure | Before | After |
|---|---|---|
| New file data after a blackout, p99, at 60 and 600 ms | 0.18 s, 0.72 s | 0.47 s, 1.48 s (37114b7) |
| File goodput on the Starlink trace | 84% | 56-62% in four runs; 2ff5de6 fixed it |
| `relays-nearly-full.yaml`, residents' p99 stall | 0 | 2.1 s at 37114b7, 1.1 s at 2135a77 ([cause](relay-queue.md)) |

`recorded-uplinks.yaml` varies with the seed, which draws the trace offsets. Seeds 13, 14 and 15 at 37114b7, in seconds:

| Measure | `udp`, 60 sessions a row | WebRTC, 12 sessions a row |
|---|---|---|
| Excess freeze, AT&T | 5.1, 4.9, 5.0 | 5.2, 5.5, 5.8 |
| UMTS | 2.9, 2.0, 3.1 | 1.2, 2.2, 2.9 |
| Verizon | 0.39, 0.40, 0.39 | 0.89, 0.74, 0.63 |
| Stall, UMTS and AT&T | 3.7, 4.9, 5.3 | 1.3, 6.9, 5.0 |
| AT&T and GEO | 1.3, 1.5, 1.4 | 0.80, 1.6, 1.7 |

## Recovery at 40,000 sessions

12 signaling machines (4 cores), 30 relay machines (2 or 3) and 56 generator machines (8), at MTU 1500. 38,000 sessions
use the `udp` transport at byte scale 0.01, and 2,000 use WebRTC at full bytes. Peers skip the device fsync. A new
address is a new port there, so relay migration is exercised only by the runs on one machine below.

    galewright loadtest scenarios/NAME.yaml --byte-scale 0.01 --webrtc-share 0.05 --skip-peer-sync --listen :7500 --workers 448

No run violated an invariant or exceeded its admission budget. A run marked † is formally invalid, because the
slowest worker's p99 lag exceeded 50 ms.

| Scenario | p99 excess freeze, s, by seed | Target |
|---|---|---|
| `regional-flap`, all 8,000 affected | 0.87, 0.84†, 0.81 | 2 |
| Same address | 0.21, 0.20†, 0.20 | 1 |
| New address | 0.96, 0.95†, 0.90 | 3 |
| Direct route lost | 0.94, 0.87†, 0.83 | 2 |
| `rejoin-storm` | 19.85, 20.4†, 21.4† | 20: **missed in two of three runs**. The budget alone forces about 18 |
| `rejoin-storm-4000` | 2.87 | 4 |
| `regional-flap-node-failure` | 1.64 | 1 s above the plain flap |
| `regional-flap-30s` | 5.82 | 1.1 times the floor: **missed**. A satellite's signaling and handshake round trips force about 4 s, and admission about 1 s more (calculated) |
| `rejoin-storm-node-failure`, three crashes | 21.9, with 98% of the budget used | 95% used |

All three flaps met every goal of the scenario. The cohorts of seed 1, over the whole run:

| Cohort | Excess freeze p50, p99, max | Video p50, kbit/s | Restarts a session | Relayed share | Overhead | Join p99 | Save gap p99 |
|---|---|---|---|---|---|---|---|
| Cellular | 0.11, 0.75, 1.17 s | 1,429 | 0.12 | 0.28 | 1.07 | 3.3 s | 4.4 s |
| LEO | 0.08, 0.65, 1.11 s | 1,498 | 0.13 | 0.28 | 1.07 | 3.1 s | 2.3 s |
| GEO | 0.16, 1.07, 1.65 s | 979 | 0.13 | 0.28 | 1.15 | 6.8 s | 6.9 s |
| `udp` | 0.11, 0.87, 1.65 s | 1,456 | 0.12 | 0.28 | 1.07 | 6.1 s | 6.3 s |
| WebRTC | 0.13, 0.87, 1.46 s | 1,446 | 0.12 | 0.28 | 1.08 | 6.1 s | 6.7 s |

These runs are of 6b4668c.

### Machine faults during the flap

12 production signaling nodes with TLS on machines of 3 cores, in three zones 2 to 3 ms apart, and 30 relays on 6
machines. They carry 40,000 sessions: 1,500 full ones (`loadtest --cluster`: `udp` at byte scale 0.01, and 5% WebRTC at full bytes), of which a fifth flap every
35 s, and 38,500 at the protocol level (`bench/signaling`), which do not flap. Each fault was injected once: the returning disks and the first partition at ca8620f, the others at d403df2. All runs
were valid, and every history of the full sessions passed `galewright check`.

| Fault | p99 excess freeze, s |
|---|---|
| None, three flaps | 0.66-0.77 |
| Power loss on two signaling nodes | 0.75 |
| A node returns with an empty disk; with an old disk | 0.90; 0.77 |
| A leader paused for 10 s † | 0.69 |
| One disk limited to 20 operations/s † | 0.72 |
| Two sites 40 ms apart † | 0.80 |
| One zone cut off from the others for 15 s | 3.9 |
| The same †, so that some shards have no majority | 14.5 |
| A third of the relays lost † | 5.3 |
| Power loss on all signaling nodes for 5 s, after which one disk is empty and one old | 6.8 |

† Two other signaling nodes were down. After the partitions and the total power loss, the protocol-level drivers were
overloaded by their own reconnections, so real peers would load the nodes more.

After startup, elections occurred only when a leader was lost, paused or cut off: none at any other time in 10
minutes, which include the slow disk and the two sites.

| Role, at 40,000 sessions | Steady cores a node | Memory a node, mean and peak | Target |
|---|---|---|---|
| Signaling, in these runs | 0.66 | 380, 450 MB | 0.5 core: **missed**. 500 MB: met |
| Relay, in the runs with 40,000 full sessions | 0.32 | 43, 56 MB | |

On one machine, a signaling node needs 0.45 core and 344 MB for the same sessions, and the flap's p99 is 0.77 s at
scale 0.04. The separate machines add a user-space tunnel of 2 to 3 ms, and lose up to a quarter of their CPU time to
other tenants; the share of each cause was not measured.

## Capacity

`bench/signaling -cluster` drives production nodes with TLS at the protocol level, without media or relays. A fifth of
the sessions flap. One run each; ranges are over the drivers.

| Nodes | Machines | Sessions offered; healthy | Steady cores a machine | Peak memory a node | p99 from the link's return to the committed recovery |
|---|---|---|---|---|---|
| 12 | 12 of 4 cores | 100,000; all | 0.90 | 780 MB | 0.41-0.63 s |
| 12, at `max-sockets` | The same | 115,000; about 103,000 fit | | | 0.76-0.94 s |
| 24 | The same | 160,000; 113,000 | 1.40 | 520 MB | 1.8-2.2 s |
| 6 | 6 of 2 cores | 20,000; 15,900 | 0.51 | 290 MB | 0.38-0.52 s |
| 24 | 24 of 2 cores | 80,000; 60,400 | 0.54 | 330 MB | 0.86-0.94 s |

160,000 sessions on 12 machines is **missed**. One process could open only 20,000 files there, of the 26,700 needed.
With two processes a machine, the network tunnel saturates. The first two rows are of commit d403df2, which has no
[overload shedding](../docs/operations.md#overload). In the others, nodes shed the excess with a retry-after. Shedding is
cautious while fast joins load a node, so the last two rows are not limits.

From 6 to 24 nodes, 1,000 healthy sessions cost 0.19 and 0.21 core, and 104 and 116 MB. Three relay machines carried
425 Mbit/s each at full bytes without a stall, the most that was tried.

## Soak

In 30 minutes of churn (73,000 protocol-level sessions at d403df2, expiry shortened to 30 s), a node stayed at 173 MB resident, or 137 MB with cgo,
and 66 MB of disk. Neither grew by more than 0.9% from the second third to the last.

    go run ./bench/signaling -soak 30m -sessions 2000 -file-share 1
