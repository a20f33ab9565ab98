# Scheduling over several routes

## Problem

Beside a perfect second uplink, a throttled, lossy, delayed or small-MTU one froze the picture for 12 to 61 s. The ICE
agent chose the link by silence, data used one route at a time, and reassembly belonged to a path. We replaced that with
one ranking and one scheduler ([data-plane.md](../docs/data-plane.md)).

Figures are means of 8 seeds of the virtual-time benchmarks in `internal/peer/engine/dataplane`, unless a scenario is named.
One session in four also sends a file. The traces were used for tuning.

## Resending against duplicating

Cells give the stall time and the byte overhead. Recorded links run for 230 s, the others for 30 s.

| Links | Resend overdue packets (chosen) | Only move new packets | Duplicate on every uplink that answers |
|---|---|---|---|
| AT&T and Verizon | 0.8 s, 1.13 | 11.9 s, 1.09 | 10.4 s, 2.32 |
| UMTS and AT&T | 7.0 s, 1.32 | 40.5 s, 1.16 | 35.0 s, 2.34 |
| LEO dies beside cellular | 0, 1.09 | 13.7 s, 1.87 | 0, 1.12 |
| LEO and cellular, no fault | 0, 1.09 | 0, 1.08 | 0, 1.95 |

Duplicating lowers the p95 frame delay on two good links from 114 to 43 ms. Our version kept the bitrate of the better
link and so overloaded the weaker one; a duplicating sender at the weaker link's bitrate would stall less than shown.
The variants were temporary one-line edits of `Table.Rank` and `Plane.sendVideo`, and have no commit.

## Each mechanism alone

| Mechanism | Case | With | Without |
|---|---|---|---|
| Resume on the first packet heard | Excess freeze after a 5 s outage, worst seed: cellular; GEO | 0.06; 0.06 s | 0.31; 0.62 s |
| Parity | GEO at 0.5% loss: p95 delay; overhead | 88 ms; 1.12 | 716 ms; 1.08 |
| | GEO at 5% and 9.5% burst loss: stall | 0; 0.7 s | 4.0; 7.6 s |
| Skipping frames | Fall to 500 kbit/s: stall on cellular; GEO | 0.2; 1.6 s | 0.6; 3.9 s |
| | AT&T: p95 delay | 302 ms | 476 ms |
| MTU search | MTU falls to 1,100: stall | 0 | Never ends |
| Routes of one uplink share its wait | Fall to 100 kbit/s: video; overhead | 72 kbit/s; 1.33 | 45 kbit/s; 2.26 |

## Parity

We did not look for a sliding-window library beyond the two Reed-Solomon ones known to us, which are block codes. The field
arithmetic of `klauspost/reedsolomon` alone adds 123 kB to a gzipped WebAssembly module, against 40 lines of our own. At first
every keyframe had 25% parity. The traces lose nothing, so there it only lengthened the frame that ends a freeze.

## What failed

- **A report ended the outage before the route was revived.** The first packet after an outage acknowledges old packets.
  Applied first, that made the route look slow instead of new: 32 kbit/s, a false MTU fall, and 0.3 s of excess freeze on
  cellular. The fault returned in a second form at 10,000 sessions, where the report of *another* route came first.
- **Reviving only after 500 ms** left every GEO outage of 0.3-0.6 s a stall: p99 4.6 s in `short-outages.yaml`, against
  0.3 s at 300 ms. The shorter timeout needs a test for links that have only paused or lost reports.
- **Any packet on a standby counted as proof** that it avoids the fault. On a slow link, answers to our own probes moved
  video to the relay at the start rate and refilled the queue. Only probes sent on all routes at once count now.
- **Traffic returned to the dead route.** The burst of resent frames raised the new route's score above that of the old
  one. A route whose payload was recalled now waits for a report.
- **Small frames hid a small MTU.** At the minimum bitrate, fragments of 860 bytes passed an MTU of 1,100 and reset the loss
  count, while no keyframe did. Only an arrival as large as the lost packets resets it now.
- **Files that get only what video leaves** had 1% of a 150 kbit/s link. A pacer of their own gives 13%.
- **An unmeasured route assumed a round trip of 300 ms.** On GEO, the expert then adopted a new epoch too early and rejected
  the frames in flight: 1.3 s of mean excess freeze after a new address, against 1.0 s with the best route's round trip.

## Not solved

- On one recorded link, the queue holds the frames of a stall, and the attempt's new epoch rejects them. A keyframe must
  then cross a link that has barely returned. Letting the expert defer the epoch lowered the excess freeze on AT&T from
  3.3 to 2.6 s in 130 s. We kept the prompt fence, because it is a promise. Shorter timeouts, a shorter capacity period
  and a later keyframe did not help.
- When one of two uplinks dies, the p95 gap is about 420 ms, and 400-600 ms toward a backup, against a goal of 350.
  A new route starts at 400 kbit/s,
  and its first burst often begins with a frame that had arrived but was not yet reported. [Later work](uplink-failover.md) shortened it.
