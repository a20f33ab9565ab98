# Group calls in scenarios, the simulation and the checker

## Problem

Group calls had six acceptance tests with one call each. No scenario had a participant or an SFU, so nothing measured a viewer's freeze in a flap, and no checker held the promises for each viewer.

## Decisions

**A call is one session of the plan, and one line of the history.** The other option made each viewer a session that shares a technician. Sets and metrics would have needed no change, but
the rule "the technician is healthy only while a viewer is" needs all viewers, and each line would have repeated the technician's records. With one line, the balancer, the workers' batches and the file format stay as they were. `analysis.AnalyzeLegs` turns it into one measurement for each viewer.

**The oracle chooses the best running SFU**, as it chooses the best relay. A call on a worse SFU therefore pays for its placement in excess freeze.

**The simulation runs the real SFU.** `sfu.Driver` holds the timers and starts the legs, and the pool's connection logic is callable without sockets. A model of the SFU would have missed the fault below, which lies between its padding and the real estimator.

**The history keeps only the primary leg's protocol records.** A device with a standby leg reports epochs of its own after a switch. Recording each leg as a session would check the fence on standby legs too. That is open: they run the same engine, and the rules on the screen cover all legs.

**A pause excuses a stall, so the checker also limits pauses.** The mutant that shows a technician's outage as a pause passes every rule on health and on recorded freezes by construction. It needed the rule that a viewer is told only of a pause that the technician chose.

## Wrong guesses

- The first rule on recorded freezes used the gaps between fresh frames, and failed four viewers whose picture moved 1.2 s late. The product defines a freeze by any picture, so the rule now does too.
- A mutant whose technician ignores the pause leaked nothing, because the SFU and the viewer each drop those frames too. The mutant has to remove all three.
- Duplicates of old packets did not expose a viewer that accepts older epochs, since fragment numbers already discard them. Reordered packets during a decoder's failure do.

## What the runs showed

All figures are from three cores of a busy machine. The variants of `group-flap` and `group-blackout` have only their group calls, and in the flap every site is affected.

| Fault found | Fix | Without | With |
|---|---|---|---|
| The estimate of an idle viewer's link drifts to 1.8 times its capacity, and each probe began at that rate | Later probes start at half the last tested rate, and double each second (`forwarding/probe.go`) | Gaps over 300 ms in a minute, on 600 and 400 kbit/s: 7.8 s and 7.8 s. p95 delay 447 and 403 ms | 1.6 s and 0.6 s; 222 and 185 ms. After the link heals, 2% less video in the next 25 s |
| A minimum spacing of 95 ms gave 7.5 thumbnails a second at 15 frames a second | The spacing is an average, so 10.5 | p99 excess freeze of 82 viewers on 600 kbit/s: 12.1 s | 0.38 s, for about 10 kbit/s more from the technician |
| A switch of legs during an outage restarted the 15 s until `degraded` | The device keeps the earliest deadline | 4 violations of invariant 5 among 57 viewers | None |

The first two are on virtual time, and the third is from real processes. Most of the second gain is a threshold: those viewers had moving thumbnails, at exactly the half frame rate that ends a stall. Above 21 frames a second, a viewer on thumbnails still counts as stalled.

| p99 excess freeze for each viewer | Viewers | Result | Target |
|---|---|---|---|
| Flap, virtual time, no regions: at first; with all fixes and standby legs, on a new seed | 547 | 0.72 s; 0.18 s | 0.4 s |
| Flap, real processes in three regions, two seeds | 36; 39 | 0.14 s; 0.28 s | 0.4 s |
| Blackout, real processes, two runs of one seed | 41 | 0.23 s; 0.29 s | 1.2 s |

With so few viewers the p99 is the maximum. Flaps with 57 and 142 viewers overloaded the generator and are invalid; they gave 1.6 and 6.6 s.
The real runs kept their budgets of 40 and 15 admissions a second, which are larger for each leg than 400 is at full size.

## What remains

- Neither scenario has run at full size, or on several machines. The blackout then needs an admission for each of about 20,000 legs that lose an SFU, which takes 50 s. The standby legs must carry those calls meanwhile.
- A technician on a geostationary satellite and a viewer on a bad link have a round trip of 720 to 800 ms. The age bound is then near its limit, so the viewer is often not `healthy` (reason `video_late`) with pictures that are 500 to 800 ms old. In the real flaps, one or two of about 38 viewers missed the goal for `healthy_ratio`.
- A viewer on 600 kbit/s gets 40 kbit/s of thumbnails, because there is no encoding in between.
- Virtual time has no regions, and scenarios have no topology `auto` and no further tracks.
