# Acceptance tests

## Problem

Load tests inject faults at planned instants and judge statistics. Several promises concern an exact order of events,
such as an old frame that arrives during a rejoin, and a scenario produces that order only by chance.

## Design

Each test has one call with its own link shaper, and injects a fault when a condition holds. Wrappers around the public
`Transport` and `Dialer` record, withhold and replay real messages, so the product needs no test hook. Tests mostly wait,
so 12 run at once whatever the core count.

Replaying messages that were already delivered would prove little, because duplicate detection rejects them without any
epoch. `TestOldEpochChangesNothing` therefore withholds the originals, and wraps old heartbeats and grants in a new
probe. It failed, as it should, against each of four broken builds: no epoch check, none for heartbeats, none for
segments, and no check of the grant version.

## What the first run found

| Finding | Cause | Change |
|---|---|---|
| With segments dropped for 30 s and video flowing, the sender showed `healthy` twice and never `degraded` | After an epoch change the sender rereads its source. For that moment no progress was expected, which cleared the stall. A frame then completed the attempt | A short wait no longer clears a stall; a file stall needs file progress |
| A 1 s freeze cost two wait attempts | The field peer first saw unsustained video after the expert's attempt had recovered | The field peer counts the expert's attempt as its own |
| A sender with every byte acknowledged gave no reason for a full disk or a missing majority | Backpressure reached it only through the window | The tests read the reason at the receiver |

## 2 GiB with three crashes

`send` and `receive` ran as processes over WebRTC on loopback, with two threads each, on 32 cores at a load average of 60.
The file took 152 s. Peak resident memory was 81 MB at the sender and 60 MB at the receiver; at 64 MiB, 71 and 52 MB.

The first run delivered the right bytes but failed its own bound by 536,311 bytes. The test killed the sender first and
allowed its successor the unsaved remainder, but the later crash of the receiver lost acknowledged, unsaved bytes, which
were rightly sent again. With the receiver killed first, the same bound is exact.

## Open

Pinned to two of those overloaded cores, all processes together got about a quarter of a core, and goodput on loopback
fell mostly to between 0.04 and 2 Mbit/s while the peers used 1-3% of a core each. The likely cause, not confirmed, is that the
estimator takes scheduling delay for a queue: with a round trip near zero, each late report halves the rate.

## After routes

Three faults no longer stall a call, so each test was split: one asserts that the fault is hidden, and one uses a harder
fault to reach the old step.

| Hidden fault | Harder fault |
|---|---|
| A new address | A path that delivers nothing on any route |
| An MTU of 600 bytes | Every datagram above 200 bytes is dropped |
| A dead direct route beside a standby | The same without a standby |

The first run found two faults of the data plane. A direct route that passed only packets up to 300 bytes kept the first
rank beside a perfect relay, which froze the picture for the test's 45 s. After a change of address a call stayed on its
standby for 6 s, which cost two attempts.
