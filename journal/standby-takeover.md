# A standby that takes over by satellite

`new_address_geo` had a p90 excess freeze of 1.5 s. Its median of 0.8 s is the detection and one round trip, in which
the check reaches the relay and its answer returns. The tail had another cause. The standby's probes had waited behind
the dead route's packets, and their reports arrived just after the keyframe had left. The estimator took 120 bytes in
60 ms for the capacity, and video paused for 0.7 to 4 s.

| Option | p90 of three seeds, virtual time | One real run |
|---|---|---|
| Before | 1.47, 1.46, 1.43 | 1.56 |
| Restart the estimator on those reports | 0.88, 0.93, 0.87 | 0.90, together with other changes of the data plane |
| Ignore them for the capacity (built: a restart would undo the lower rate that a slow uplink's routes share) | 0.83, 0.85, 0.86, on a later data plane | |

Not built: video that follows the check at once. It would save the remaining round trip, but each burst of lost reports
would then cost a keyframe.

Eight of 216 sessions still had 1.7 s. The packet behind a frame brought the attempt's epoch, the frame was dropped on its
way to the decoder, and a keyframe took another round trip. A frame that finds the decoder idle is now fenced only at
its arrival. The worst of the same 216 sessions is then 0.92 s.
