# Links that the data plane was not tuned on

## Method

About 260 written cases (5 to 60 frames/s, policers, jitter, reordering, slow downlinks, faults at the expert, up to
three uplinks, outages of up to 10 minutes, calls of 30 minutes, files at up to 300 Mbit/s) and 400 seeded random
combinations of links and faults ran in virtual time, mostly with 1 to 3 sessions each. None violated an invariant.
Outliers were repeated in real time and on the previous release. Unless stated, figures are mean excess freeze in
virtual time at 30 frames/s; those of the release are from real time.

## Feedback filled slow downlinks

A report for each frame took 28 kbit/s. Behind a slower downlink the reports were late, which caused probes, whose
answers made them later. The sender also raised its rate as if reports were on time: five sessions sent 7.6 Mbit/s
into 4. Each row adds to the one before it, and all were kept.

| Option | Downlink at 24 kbit/s for 30 s | 5 sessions on 128 kbit/s, outage of 5 s: cellular / GEO |
|---|---|---|
| Release | 0 | 1.3 / 0.5 s |
| Before | 24.4 s | never recovers |
| Space reports and probes by their own queue | 0 | 11.0 / 6.9 s |
| Grant at most 25 report requests a second, unless a packet is missing | 0 | 9.1 / 7.0 s |
| Count the reports' queue in the loop delay | not run | 0.1 / 4.9 s |
| Space the sender's probes by that queue too | 0 | 0.7 / 2.8 s |

The simulation had overstated such faults, because its transport sent a check with every probe. It now backs off as
the ICE agent does.

## Jitter counted as busy time

Jitter above the gap between two frames hid that gap, so the measured capacity was the sending rate. Video on GEO:

| Jitter that is not busy time | kbit/s at 50 ms | At 100 ms | Freeze after a fall to 600 kbit/s |
|---|---|---|---|
| (Release) | 1,715 | 1,650 | not run |
| After an idle link only (before) | 970 | 740 | 0 |
| Of every packet | 1,680 | 1,670 | 11 to 14 s |
| Of the first packet of each burst | 1,660 | 1,690 | 1.1 to 1.8 s |
| The same, less 25 ms (kept) | 1,270 | 1,290 | 0 |

## An MTU black hole counted as congestion

Its losses lowered the rate and raised parity to its maximum, and each route of the uplink then found the same MTU
again. Over the 60 cases with an MTU fault, ignoring those losses and inheriting the MTU took the mean from 0.62 to
0.35 s. Recalling what the previous route has in flight took it to 0.29 s. Recalling the route's own packets as well
gained nothing (0.33 s) and was dropped.

## Result in real time

    galewright loadtest scenarios/unusual-links.yaml [--webrtc-share 1]

Medians of one run each, `udp` / WebRTC:

| Group | Release | Now | Goal |
|---|---|---|---|
| `downlink_falls` | 0 / 0 | 0 / 0 | 1 s |
| `shared_downlink` | 47 s / never recovers | 4.9 / 3.1 s (an earlier run: 0.1 / 4.9 s) | 2 s, missed |
| `jitter`, kbit/s | 1,716 / 1,709 | 1,091 / 1,238 | 1,000 |
| `mtu_falls` | 30 / 29 s | 0.8 / 0.8 s | 1 s |
| `policer` | 21 / 16 s | 1.1 / 0.1 s | 1 s, missed once |
| `link_pauses` | 2.5 / 2.9 s | 3.1 / 3.1 s | 2.5 s, missed |

The goals were chosen after the first measurements. `shared_downlink` varies widely in both builds: the release took
1.3 s on the same link in the first table.

## Not solved

- A link that holds its packets for 30 s also holds 120 kB of probes, which delay the picture by 1.6 s at 600 kbit/s.
  Fewer probes would lengthen every ordinary outage.
- Three sessions behind a queue of 20 kB do not converge: one had 100 kbit/s beside another's 1,300. Such GEO sites
  froze for 13 to 14 s a session, and for 11 to 16 s on the release.
- A queue of 4 kB carries 700 kbit/s of video on a link of 4 Mbit/s (release: 600).
- On GEO, 15 outages of 0.3 s in 30 s cost 3.8 s (release: 6.6 s).
