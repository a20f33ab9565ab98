# Sessions that moved onto a full relay stalled its residents

`relays-nearly-full.yaml` showed it: residents stalled for 1 to 6 s. [relay-queue.md](relay-queue.md) has the earlier attempts, which all changed the senders.

**Cause.** At 0.4 Mbit/s, the least share that a relay guarantees, a sender reacts to a queue of about 75 ms. The relay's queue held 50 ms, so it overflowed before any sender
saw congestion. The data plane's model had hidden that by giving each session 1.16 Mbit/s.

**Fix.** The queue holds 200 ms. The table has 32 sessions on virtual time, and 12 seeds for each cell: those in which a resident's picture stood still for about 1 s or more, and the dropped packets.

| Option | 450 kbit/s a session | 700 | 950 |
|---|---|---|---|
| 50 ms (before) | 12; 10.9% | 7; 2.8% | 2; 0.7% |
| 50 ms, with at least 20% parity on long routes | 11; 11.1% | 2; 2.9% | 0; 0.7% |
| 100 ms | 8; 0.8% | 1; 0.08% | 0; 0 |
| **200 ms** | 0; 0 | 0; 0 | 0; 0 |

With 96 sessions for 70 s at 450 kbit/s, the longest gaps of three seeds fell from 1.6-1.9 s to 0.8-1.0 s, so the margin is small. The frame delay did not rise, since fewer frames wait for a repair.

The scenario ran once with each queue, at `--scale 0.01 --byte-scale 0.01 --admission-per-s 4000` on a busy machine. The residents' p99 stall fell from 1.06 s to 0, which is one session of 98.
Their p1 of fresh frames fell from 96.4% to 94.5%. Larger scales and WebRTC were not measured.

**Cost.** A full relay of 2 Gbit/s holds up to 50 MB of packets instead of 12.5 MB.

**Test.** `TestSessionsThatFillARelayDoNotFreezeItsResidents`, whose model takes the relay's constant. Two tests of the egress state the queue's length, and now state the new one as exactly.

**An earlier test, restored.** `TestFullRelayWithOneQueueDropsLittle` has one FIFO of 50 ms and a bound of 1%. Seed 5 dropped 1.24%.
The guess that 200 ms would cure this model too was wrong: four seeds then drop nothing, but seed 3 drops 2.1%.

## A relay whose link is slower than its limit

**Cause.** The link's one short queue overflowed every few seconds. Each of 40 flows lost too few packets to prove an overflow, so it only lowered its threshold and kept growing.

**Fix.** A relayed flow in a shared queue of under 100 ms lowers its limit by 10% for each loss that the full queue explains, but not below the start rate, and then grows slowly.

| Option | Mean drops, % | Seeds above 1% | Objection |
|---|---|---|---|
| None | 0.82 | 11 of 64 | |
| 3% for each loss, on any route | 0.73 | 6 of 48 | No real gain |
| 10%, on any route | 0.52 | 0 of 48 | Three other tests and the family `batches` became worse |
| 10%, on relayed routes | 0.54 | 1 of 48 | With relayed calls, `batches` used 90% of its link instead of 94% |
| The same, unless bursts arrive whole (kept) | 0.55 | 1 of 64 | |

**Cost.** The corpus has direct calls, so it also ran with every call relayed. No family of 40 held-out cases was significantly worse. Real relays were not measured, and byte-scaled load tests deliver their bursts whole.

**Test.** `TestFullRelayWithOneQueueDropsLittle`, now on all five seeds.
