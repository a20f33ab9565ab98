# Earlier measurements

[Performance](../docs/performance.md) and [capacity](../docs/capacity.md) have the current figures. These are the superseded ones, newest first, in the words of their time.
The last three sections predate the route redesign; `git show c525ea2:docs/performance.md` prints the whole page that they come from.

The pages name only the kind of build that a figure measured. These are the commits:

| Figures | Commit |
|---|---|
| Release 978e3fca [against cea17701](release-comparison.md), with everyday links and the narrow backup | c73f477e |
| Pre-release: rate control, files, and speech on virtual time | ca79e2c5, all but files with the [rules for shared policers](crowded-sites.md#unequal-shares-of-a-policer) |
| The recorded link in Firefox | 55c749f6 |
| The browser benchmark under equal load | baa10b06 |
| Leases on starved nodes | f10430f2 |
| Older: the flap with 40,000 sessions, the registry and the relay | e8733bb |
| Speech, fault classes, two uplinks, regions, the rolling restart, the API, a full relay and the browser benchmark | 5d81efa |
| Urgent photos in browsers, loading the SDK, and calls without lanes | Shortly before 75ae0c6 |
| One signaling node's share; listings | 15efd92; ac78ff7 |
| Site networks; transports | 2e8a6bb to ede0a49; ecbd8c9 and 0de41a5 |

## Builds between cea17701 and the next release

Tables of **ad7c54a4 and cea17701** share one method. Three runs of each commit alternated on a 32-core AMD EPYC virtual machine, with `--seed 401 --byte-scale 0.01`.
That seed was not used for tuning. Four scenarios ran at once, on 10 cores each in real time and 6 each on virtual time. Every run was valid, and none violated an invariant.
On virtual time the three runs are identical, so those figures do not show the variation between seeds.

### The regional flap

In `regional-flap.yaml`, a fifth of the sessions lose their link for 3 to 10 s. These runs have 800 sessions (`--scale 0.02 --webrtc-share 0.05 --skip-peer-sync`).

| Measure | ad7c54a4 | cea17701 | Target |
|---|---|---|---|
| p99 excess freeze, ms | 120-176 | 108-132 | 200 |
| Same address | **159-186** | 75-132 | 150 |
| New address | 118-147 | 124-198 | 250 |
| Direct route lost | 92-110 | 85-91 | 200 |
| Longest excess freeze, s | 0.16-0.19 | 0.12-0.20 | 1.5 |
| p99 save gap, s | 4.7-5.0 | 4.6-5.1 | 8 |
| Median video rate afterwards, kbit/s | 1,493-1,494 | 1,493-1,494 | 1,000 |
| Longest stall outside the fault, s | 0 | **0-1.15** | 0 |

At this size the p99 of the calls that keep their address is the worst of 80. With 1,200 such calls and three seeds, it is 105-118 ms against 92-114 ms for cea17701, which meets the goal.
Their p90 is 38-43 ms against 33-37 ms, for an unknown cause.

On 8 cores of a contended host, three valid runs of c5338e0e (seeds 501-503) had a p99 of **161-310** ms. The generator's p99 lag was 24 ms in the best of them, and 43-47 ms in the others.

### A region's blackout

**No run at this size is valid,** because some generator machines always lost most of their time to their hypervisors for a while. These are the two newest; no invariant was violated.
12 signaling nodes with 4 threads on 6 cores, 30 relays of 4 cores and the generators of 8 cores were separate virtual machines on shared hosts, joined by a user-space tunnel.

    galewright loadtest scenarios/region-blackout.yaml --seed 304 --byte-scale 0.01 --webrtc-share 0.05 --tls --skip-peer-sync --listen :7500 --workers 672

| Measure, in seconds | 9f8ea3ab, seed 304 | 18ba8633, seed 305, with three starved relays | Target |
|---|---|---|---|
| Workers that lagged; worst p99 lag, ms | 9 of 672; 92 | 29 of 518; 101 | None; 50 |
| Excess freeze of the 12,000: median; p99 | 0.21; 0.49 | 0.24; **3.2** | p99 of 1, or 2.1 on ferries |
| Their longest excess freeze | 8.2 | 11.5 | 12 |
| From a usable network to `healthy`: median; p99 | 0.86; 3.8 | 1.0; 5.4 | |
| Other regions: stalled sessions; longest excess freeze | 56; 5.5 | **323**; 16.5 | p99.9 stall of 0 |
| p99 save gap | 8.5 | 9.7 | 12 |
| p99 join | **6.7** | **16** | 4 |

In the second run, calls stalled on those relays before any fault was injected. Joins are slow partly because the nearest region's nodes are almost at `max-sockets`.
Neither run opened a ticket path. [The journal](where-the-time-goes.md) shows where the time went.

The valid runs have 2,000 sessions (`--scale 0.05 --tls`, seeds 501-503). Three of f5cfb742 alternated with three of cea17701, whose first was invalid. With three signaling
nodes, the reboot stops every shard of these builds, so the picture returns without the registry. [The journal](remote-standby.md) has the other designs.

| Measure | f5cfb742 | cea17701 | Target |
|---|---|---|---|
| p99 excess freeze, s: terrestrial; ferries | 0.37-0.42; 0.44-0.52 | 55-56; 56-58 | 1; 2.1 |
| Stalled sessions of other regions | 0 | 0 | 0.1% |

c5338e0e has only [invalid runs](where-the-time-goes.md#both-commits-on-one-machine) at this size, on a contended host.
[Three valid runs of a later build](where-the-time-goes.md#a-valid-comparison) had a terrestrial p99 of 0.39-0.49 s, a p99 join of **2.2-4.5** s and a p99 save gap of **14.2-16.6** s.

### No signaling node

In `signaling-outage.yaml`, all signaling nodes are down for 75 s while relays fail and addresses change. These runs have 400 sessions and three relays (`--scale 0.01 --tls --skip-peer-sync`).

| Measure, in seconds | ad7c54a4 | cea17701 | Target |
|---|---|---|---|
| p99 excess freeze of relayed calls | 0 | **39.8-40.1** | 2.8 |
| Excess freeze of direct calls with a new address: median | 0 | **20.3-22.1** | 1.1 |
| Their p99 | **0.93-2.34** | **28.9-29.3** | 2.2 |
| p99.9 stall of the other direct calls | 0 | 0 | 0 |
| p99 save gap after the nodes return | 2.0-2.5 | 2.3-2.9 | 7 |

One run of ad7c54a4 misses one goal. Three seeds of fb0c8d05 meet all goals, with a p99 of 0-1.55 s for the new addresses. At this size no call loses both relays at once, so the queue for ticket paths is not measured.
[The journal](relay-tickets.md#results) lists earlier runs, and [the browser SDK](../docs/browser.md#without-signaling-nodes) has the figures of browsers.

### Everyday links

`everyday-links.yaml` has no incident: its calls carry speech and files on recorded links, a downlink that pauses, crowded sites and a narrow satellite link. These are 400 sessions (`--scale 0.01 --virtual-time --traces DIR`).
The column *ca79e2c5+* is one run with seed 401 of that commit with the [rules for shared policers](crowded-sites.md#unequal-shares-of-a-policer), before the later rules for fades.

| Measure | Group | ca79e2c5+ | cea17701 | Target |
|---|---|---|---|---|
| p99 excess freeze, s | UMTS | **7.11** | **9.93** | 3.4 |
| | AT&T | **5.24** | **5.60** | 4.1 |
| | Verizon | **3.77** | **3.78** | 1.5 |
| | Crowded sites | 0 | **17.0** | 0 |
| | Narrow satellite link | 0 | 0.92 | 1.5 |
| p99 stall, s | Pausing downlink | 0 | **17.8** | 1 |
| | UMTS | **35.9** | **42.1** | 27 |
| | AT&T | **18.7** | **19.1** | 18 |
| p99 time in gaps, s | Policer; short queue | **2.39**; 0.39 | **3.57; 42.6** | 2 |
| p1 of healthy time, % | Crowded sites | 100 | **83** | 95 |
| Median video rate, kbit/s | UMTS; AT&T | 648; 857 | 647; 866 | 540; 700 |
| | Policer | 429 | 542 | 350 |
| | Short queue | **149** | **129** | 150 |
| | Narrow satellite link | 99 | **89** | 90 |
| p5 of saved file data, kbit/s | Crowded sites | 105 | 43 | 30 |
| Median overhead ratio | Policer | 1.25 | **1.31** | 1.3 |

That run meets **14** of the 21 goals, and cea17701 meets **8**. A p99 is the worst session of a group, so one site decides it: another draw of the Verizon sites gives 1.31 s.
A [thumbnail](thumbnail.md) counts as a frame. The mean time on thumbnails is 11.0 s of 115
on the pausing downlink, 2.8 s on UMTS, 0.7 s on AT&T, 0.5 s on the satellite link, 0.2 s on Verizon and 0 at crowded sites.
The journal has what the rules for [crowded sites](crowded-sites.md) and for [fades](fading-links.md) gain by themselves.

With the later rules for fades, the same run at 55c749f6 has these figures. Its video rates are 656 and 857 kbit/s, and the p1 of words heard is 100%.

| Group | p99 excess freeze, s | p99 stall, s | Mean time on thumbnails, s |
|---|---|---|---|
| UMTS | **4.78** | **33.7** | 2.6 |
| AT&T | **5.25** | **18.7** | 0.7 |
| Verizon | **3.03** | | 0.2 |

### A narrow backup

These are one run each of `narrow-backup.yaml`, of ca79e2c5+ and cea17701, with the method of the everyday links.

| Measure | ca79e2c5+ | cea17701 | Target |
|---|---|---|---|
| Excess freeze in the first failure, s: p99; longest | 0; 0.36 | **17.0; 21.4** | 1; 4 |
| p99 in the second, seconds after the link's return | **1.99** | **5.76** | 1 |
| p99 of sites without a backup | 0.49 | **19.2** | 1 |
| p1 of fresh frames on the backup, % | 94 | **53** | 85 |
| Median video rate on the backup, kbit/s | 131 | **113** | 130 |

The mean time on thumbnails is under 0.05 s. At the second failure, at least five of 200 calls exceed 1 s. In the timelines of another draw, an epoch that began just as the uplink died cost such calls a second keyframe.

### Recorded links in browsers, at 55c749f6

The [browser benchmark](../docs/browser-benchmark.md) ran a pre-release on such links in Chromium, on a machine that was 37 to 75% busy. Times are seconds of 75, and targets are in parentheses.

| Link | Runs | Picture over 1 s old | In gaps over 1 s | On thumbnails | The field user's words, % (95) |
|---|---|---|---|---|---|
| UMTS | 1 | **28.9** (22) | **24.3** (24) | 33.5 | **92** |
| UMTS, in Firefox | 1 | **35.2** | **25.4** | 32.5 | 98 |
| AT&T | 1 | **6.6** (6) | **6.0** (5.5) | 1.8 | 99 |
| 64 kbit/s, from the call's 20th second | 5 | 0-0.3 (4) | 0 | All | 96-100 |

Runs on UMTS [vary widely](fading-links.md#what-is-left-in-a-browser): one of a similar build had 42 s.

## Builds between bfc521f and cea17701

### The regional flap with 4,000 sessions

The larger runs are of earlier commits, with 4,000 sessions on 32 cores
(`--scale 0.1 --webrtc-share 0.05`). Three runs of 91b3a7d alternated with three of bfc521f, all with seed 201.

| Measure | 91b3a7d | bfc521f | Target |
|---|---|---|---|
| p99 excess freeze, ms | 125-135 | 147-168 | 200 |
| Same address | 96-125 | **152-159** | 150 |
| New address | 130-199 | **181-299** | 250 |
| Direct route lost | 94-108 | 90-160 | 200 |
| Longest excess freeze, s | 0.24-1.18 | 1.14-1.21 | 1.5 |
| p99 save gap, s | 4.9-5.2 | 4.7-5.0 | 8 |
| Median video rate afterwards, kbit/s | 1,492-1,493 | 1,494 | 1,000 |
| Median rate of saved file data, kbit/s | 1,666-1,841 | 1,748-1,780 | 1,000 |
| The other 3,200 sessions: median overhead ratio | 1.09 | 1.09 | 1.2 |
| How many of them stall | 0 | Not reported | 1 in 10,000 |
| CPU time of all processes, s | 2,460-2,554 | 2,201-2,343 | |

With `--tls`, which bfc521f lacks, three runs on a busier host had a p99 of **130-230** ms. These runs omit the peers' syncs. With them,
`TestCommandsSurviveCrashesAt2GiB` takes 40-41 s, against 38-45 s at bfc521f (three alternating runs).

### 40,000 sessions

**The rest of this section measured e8733bb; no later commit has run these scenarios at this scale.** That commit lacks the
[fix for freezes outside the fault](mutual-competition.md), the fix for the probable cause of the slow recovery without a registry majority, and [tickets](../docs/tickets.md).

12 signaling nodes of 4 cores, 30 relays of 3 cores and up to 68 generators of 8 cores are separate virtual machines, joined by a user-space
tunnel with an MTU of 1,500. 2,000 sessions use WebRTC, and a new address is a new port. Release a457f88 ran once and without TLS.

    galewright loadtest scenarios/NAME.yaml --seed 201 --byte-scale 0.01 --webrtc-share 0.05 --tls --skip-peer-sync --listen :7500 --workers 469

The flap ran three times, and each other scenario once.

| Scenario | Measure | e8733bb | a457f88 | Target |
|---|---|---|---|---|
| `regional-flap.yaml` | p99 excess freeze of the 8,000, ms | 162-182 | 393 | 200 |
| | Longest excess freeze, s | **1.27-2.04** | 0.65 | 1.5 |
| | Stall, with the outage itself, s: mean; p99 | 6.69-6.76; 10.1 | 6.81; 10.2 | |
| | Other sessions that stall; their largest excess freeze, s | **34-42; 9.7-28.1** | 1; 0 | 3; 1.5 |
| `regional-flap-two-uplinks.yaml` | p99 excess freeze: 8,000 affected; the 2,000 that lose both uplinks, ms | 92; 128 | | 400 |
| | With a terrestrial uplink left: p99 stall; p95 longest gap, ms | 0; **434** | | 0; 350 |
| `server-loss.yaml` | p99 excess freeze when one relay fails; a third of them, s | 0; **4.2** | | 0.5; 4 |
| | After a new address without a registry majority, s | **17.8** | | 1 |
| `rejoin-storm.yaml` | p99 excess freeze, which the admission budget dictates, s | 19.2 | | 20 |

| Cohort of the flap, whole run | Excess freeze of stalled sessions, ms: median; p99 | Video, kbit/s | p99 join, s | p99 save gap, s |
|---|---|---|---|---|
| Cellular | 22-23; 205-244 | 1,463-1,481 | 1.9 | 4.7-4.8 |
| LEO | 1-2; 93-131 | 1,496 | 1.7-1.8 | 2.6-3.0 |
| GEO | 0; 410-1,223 | 1,009-1,038 | 4.9-5.0 | 9.3-9.6 |
| `udp` transport | 8; 199-216 | 1,471-1,474 | 3.8 | 6.6-6.7 |
| WebRTC | 0-7; 150-171 | 1,438-1,472 | 3.7-4.2 | 7.3-8.2 |

### Cost

| Measure | One uplink | Two uplinks | a457f88, one uplink | Target |
|---|---|---|---|---|
| Mean cores of a signaling node, whole flap | 0.45-0.47 | 0.46 | 0.52 | |
| In the last 40 s | **0.30-0.33** | **0.35** | 0.43 | 0.3 |
| Its mean memory then, MB | **361-368** | **382** | 288 | 250 |
| Peak memory of the largest, MB | 425-443 | 435 | 396 | |
| Messages from peers; commits a second, last 40 s | 45,600; 5,600 | 49,500; 7,000 | 49,700; 9,700 | |
| Freeze reports | 8,100 | 2,100 | 8,000 | |
| Relay allocations; second standbys among them | 51,200; 11,200 | 50,400; 10,000 | 51,100; 11,100 | |
| Mean cores; peak MB of a relay | 0.36; 53-60 | 0.40; 66 | 0.34; 55 | |
| Mean relay egress at nominal packet sizes, Gbit/s | 20-21 | 33 | 20 | |

In `server-loss.yaml`, a signaling node peaks at 2.6 cores and 764 MB, and a relay at 1.2 cores and 356 MB.
The further commits and egress with two uplinks come mostly from files, which finish twice as often.
[The journal](mechanism-costs.md) measures routes, second standbys and freeze reports alone.

### Speech

At 5d81efa with speech, the flap's p99 excess freeze is 126-145 ms at 1,200 sessions (`--speech --scale 0.03 --webrtc-share 0.05 --tls`).
No session outside the fault stalled. The p99 save gap is **6.0-8.4** s (target 8).

On WebRTC the three delays are **68-71**, **325-338** and 470-488 ms, and one run is just under 95% at 64 kbit/s and on Verizon.

### Harsh links and two uplinks

`harsh-links.yaml` has the last two faults on other links, and more severe. Heavy loss on GEO then gives 0.92-1.62 s (2), and the cellular
collapse **2.2-2.5** s (1). In a collapse, video waits for the file data that was in flight before any report could show the change.

The p95 excess freeze is 0 s (target 0.5), as with a457f88, when that uplink goes silent in one or both directions, flaps, falls to 100 kbit/s,
loses 40% of its packets, or has an MTU of 600 or a round trip of 3 s. When it fails on a ship whose 12 sessions then share a GEO link,
the figure is 0-0.22 s (target 3), against 0.30-0.32 s in four alternating runs of a457f88.

### 48 signaling nodes

[Capacity](../docs/capacity.md#48-nodes) has the method.

| Commit | Sessions; cores a node | Steady cores; µs a session-second | MB a node | Recovery p50; p99 | With four nodes killed |
|---|---|---|---|---|---|
| d9eb464 | 380,000-390,000, still joining; 2 | 0.74; **92** | 600, at most 860 in the flap | 1.1; **6.4** s | |
| d9eb464 | 395,000; 1, of which the node got 0.6 | Overloaded | 790, at most 2,400 | **Did not finish** | |
| 75eff44 | 400,000; 2 | 0.63; **76** | | 0.26; **2.8** s | 0.85; **5.3** s |
| 88c424d | 400,000; 1 | 0.59; **70** | 860-910, at most 1,500 | 0.61; **5.5** s | 5.1; **17.5** s |
| 88c424d | 200,000; 1 | 0.44; **106** | 450 | 0.24; **1.5** s | 0.48; **3.3** s |

In the second row, a node ran for 0.58 s of each second and waited for its core for 0.47 s. It refused new sessions, but the existing ones did **not** keep
their deadlines: only 70% had a health lease before any fault, and 30% after the kill. [The journal](signaling-saturation.md#the-second-run-of-400000-sessions) has the profile.

### The browser benchmark of 5d81efa

The rivals ran in separate series under other loads. One series of all three has [replaced](../docs/browser-benchmark.md#results-under-equal-load) the rows of UMTS, AT&T, 64 kbit/s and five faults.

#### Words understood, in percent

`--cases '^speech-(clean|loss10|loss5|pause|outage|64k|100k|trace)' --parallel 10`. Cells are Galewright's runs / the plain page's
median / LiveKit's mean in series A, each of three runs. Up is from the field to the expert.

| Link | Up | Up within 1 s | Down | Targets: up; within 1 s; down | Medians that **missed** |
|---|---|---|---|---|---|
| Clean | 99, 100, 99 / 100 / 100 | 99, 100, 99 / 100 / 100 | 99, 98, 94 / 96 / 99 | –; –; 97 |  |
| 10% loss in bursts | 97, 98, 99 / 94 / 96 | 97, 98, 99 / 94 / 96 | 88, 96, 93 / 84 / 87 | 98; 97; 91.8 | **up 97.8** |
| 600 ms, 5% loss in bursts | 94, 99, 99 / 98 / 98 | 93, 98, 98 / 98 / 98 | 94, 98, 93 / 93 / 90 | –; –; 96.3 | **down 94.2** |
| A pause of 1.5 s every 10 s | 98, 98, 97 / 97 / 98 | 82, 84, 79 / 16 / 22 | 95, 97, 97 / 94 / 94 | 98; 75; 97 | **up 97.7, down 96.5** |
| An outage of 3 s every 20 s | 96, 97, 98 / 85 / 86 | 69, 81, 66 / 85 / 86 | 92, 96, 95 / 78 / 82 | 97; 70; 89 | **up 96.6, within 1 s 68.9** |
| T-Mobile UMTS trace | 95, 98, 96 / 82 / 63 | 12, 18, 20 / 18 / 9 | 80, 89, 87 / 71 / 74 | 91; 35; 85.5 | **within 1 s 18.2** |
| AT&T LTE trace | 98, 100, 99 / 92 / 92 | 77, 84, 81 / 78 / 84 | 96, 94, 96 / 95 / 97 | 97; 75; 97 | **down 96.2** |
| Verizon LTE trace | 98, 100, 100 / 100 / 99 | 93, 100, 92 / 90 / 93 | 95, 95, 94 / 96 / 96 | 97; 75; 97 | **down 95.2** |
| 100 kbit/s | 96, 100, 99 / 98 / 94 | 96, 100, 99 / 4 / 30 | 96, 98, 93 / 98 / 96 | –; –; 97 | **down 96.4** |
| 64 kbit/s | 98, 100, 100 / 60 / 84 | 96, 100, 100 / 6 / 41 | 99, 96, 96 / 90 / 91 | 97; 95; 95.1 |  |

Downwards, the target is to lose at most half of what the plain page loses, or 3%. The female voice loses up to 7% in a single run
even on a clean link. Every miss but that on UMTS is within the noise. On UMTS speech is delayed instead of skipped, so its
p95 delay is 11 to 17 s up and 18 to 20 s down. That trace varies more than three runs show: [twelve further runs](browser-benchmark.md#a-probable-regression-on-the-umts-uplink)
had 76 to 99% of the words up, with a median of 94%, and 90 to 98% down.

| Mouth to ear, ms | Galewright | Plain page | LiveKit, series A | Target |
|---|---|---|---|---|
| Clean link, median | 119, 121, 109 | 134, 121, 130 | 106, 131, 103 | 40 above plain |
| 10% loss in bursts, median | 399, 366, 392 | 232, 194, 193 | 135, 128, 129 | |
| The expert at 600 ms with 5% loss, p95 | 655, 609, 452 | 385, 395, 390 | 390, 390, 390 | 450, **missed** |

Galewright waits for the repair of a loss, and the rivals conceal it. That is why it has more words and more delay.

#### The picture beside that speech, in seconds of 75

| Link | Over 1 s old | In gaps over 1 s | Galewright's height | Targets |
|---|---|---|---|---|
| 10% loss in bursts | 0, 0, 0 / 0 / 1 | 0, 0, 0 / 0 / 1 | 720, 720, 720 |  |
| 600 ms, 5% loss in bursts | 4, 4, 4 / 8 / 6 | 1, 1, 4 / 4 / 3 | 720, 720, 720 |  |
| Pauses | 5, 6, 5 / 50 / 6 | 12, 13, 12 / 3 / 13 | 720, 720, 720 |  |
| Outages | 9, 9, 9 / 12 / 11 | 12, 12, 12 / 16 / 13 | 720, 720, 720 |  |
| UMTS | 49, 47, 48 / 55 / 58 | 44, 45, 43 / 25 / 34 | 540, 360, 180 | 26 and 25, **both missed** |
| AT&T LTE | 7, 7, 8 / 19 / 15 | 7, 7, 8 / 8 / 10 | 720, 720, 720 | 8 and 10 |
| Verizon LTE | 1, 1, 1 / 2 / 5 | 2, 2, 2 / 2 / 6 | 720, 720, 720 | 8 and 10 |
| 100 kbit/s | 1, 1, 0 / 75 / 75 | 1, 0, 0 / 7 / 59 | 90, 134, 90 | Gaps under 3.75 |
| 64 kbit/s | 3, 1, 3 / 75 / 75 | 3, 0, 1 / 69 / 72 | 90, 90, 90 |  |

Cells are as in the table of words. The plain page avoids gaps by playing seconds late.

#### Recovery, in seconds

`--cases '^(blackout(8|20)|address|nat|route|large|interface|udp|unplug|file)-' --parallel 9`, which includes the file cases.
The rivals' last two rows are of series B.

| Fault | Round trip, ms | Galewright | Plain page, series A | LiveKit, series A | Target |
|---|---|---|---|---|---|
| Blackout of 8 s | 60 | 0.27, 0.18, 0.27 | 1.27, 1.32, 0.81 | 0.74, 0.55, 0.48 | 0.3 |
|  | 600 | 0.96, 0.94, 0.99 | 2.13, 2.54, 2.5 | 2.9, 2.46, 3.45 | 1.1 |
| Blackout of 20 s | 60 | 0.32, 0.29, 0.3 | 1.47, 1.57, 1.39 | 1.6, 2.31, 1.09 | 0.5 |
|  | 600 | 0.96, 0.94, 0.96 | 2.26, 2.17, 2.35 | 8.31, 9.6, 9.01 | 1.1 |
| New private and public address | 60 | 0.7, 0.79, 0.85 | 6.93, 7.21, 7.14 | 1.77, 16, 16 | 1 |
|  | 600 | 1.43, 2.29, 2.01 | 10.6, 10.1, 9.86 | 39.8, 18.8, 40.8 | 3 |
| NAT rebinding | 60 | 0.86, 0.82, 1.05 | 9.2, 6.54, 7.08 | 4.81, 2.25, 1.33 | 1 |
|  | 600 | 1.37, 1.71, 1.09 | 9.92, 10.1, 9.78 | 12.4, 2.86, 12.2 | 3 |
| Direct route lost | 60 | 0.3, 0.35, 0.35 | 4.63, 4.58, 4.63 | 18, 17.9, 17.7 | 0.5 |
|  | 600 | 0.82, 0.92, 0.82 | 7.37, 5.92, 6.7 | 22.1, 30.5, 22.4 | 1.1 |
| Packets over 1,000 bytes dropped | 60 | 0.2, 0.19, 0.15 | 31, 18, none | 6.8, 10.9, 38.1 | 0.6 |
|  | 600 | 0.77, 0.77, 0.7 | 20.3, 31.8, 32.5 | 1.4, 7.64, 8.99 | 1.5 |
| The interface in use goes silent, with source routing | 60 | 0.34, 0.25, 0.44 | 4.75, 4.52, 4.72 | none, 2.33, none | 1.1 |
|  | 600 | 0.89, 0.88, 0.87 | 7.43, 7.96, 7.68 | none | 2 |
| UDP blocked | 60 | 0.42, 0.26, 0.48 | 6.81, 7.19, 7.2 | 17.6, 17.3, 16.8 |  |
|  | 600 | 1.08, 0.94, 1.02 | 34.9, 30.1, 30 | 32.6, 25.1, 25.6 |  |
| The system drops the first of two interfaces | 60 | 1.1, 0.87, 1.07 | 7.67, 9.31, 6.23 | 16.3, 14, 16.4 |  |
|  | 600 | 2.17, 2.27, 1.72 | 10.5, 10.6, 10.8 | 18.6, 40.1, 18.5 |  |

Every median meets its target; one run of NAT rebinding at 60 ms does not. LiveKit has no direct route, so those faults hit its UDP port.
Galewright was never stale but healthy; the plain page was for up to 43 s and LiveKit for up to 12 s. With UDP blocked, each lost
TCP segment stops the stream for a round trip.

## Older builds: recorded uplinks and other scenarios

These sections measured commit 5d81efa in real time, over the loopback of AMD EPYC virtual machines with 8 or 32 cores,
which several runs shared. A range covers three runs, with seeds from 201. Invalid runs are omitted, and no valid run violated an invariant.

### Recorded uplinks

`recorded-uplinks.yaml` sends video and files over cellular traces, with 420 `udp` / 84 WebRTC sessions (`--scale 0.2`). Values are means
of 230 s at 5d81efa, before the rules for fades, and targets are in parentheses.

| Uplinks | Excess freeze on one uplink, stall on two, s | Median `frame_delay_ms` | Video, kbit/s |
|---|---|---|---|
| AT&T | **3.79-3.85** / **3.65-4.26** (2.5) | 307-310 / 312-322 (350) | 875-876 / 861-873 (750) |
| UMTS | 0.87-1.19 / **0.66-1.53** (1.5) | 324-353 / 298-348 (450) | 720-736 / 700-769 (630) |
| Verizon | **0.51-0.61** / **0.48-0.62** (0.5) | **172-177** / **172-182** (160) | 1,365-1,374 / 1,357-1,374 (1,330) |
| AT&T and Verizon | 0.13-0.22 / 0-0.14 (1) | 169-174 / 163-177 (220) | 1,435-1,438 / 1,433-1,435 (1,300) |
| AT&T and LEO | 0 / 0 (0.1) | 40-41 / 33-64 (200) | 1,499 / 1,496-1,499 (1,400) |
| UMTS and AT&T | **2.77-4.92** / **3.31-4.67** (3.5) | **352-355** / **349-362** (350) | 1,077-1,096 / 1,076-1,101 (900) |
| AT&T and GEO | 0.02-0.13 / 0-0.21 (0.5) | 422-431 / 410-416 (450) | 1,027-1,032 / 1,018-1,027 (850) |

A run meets **18 to 20** of the 23 goals on either transport.
On AT&T, the queue and the keyframe behind each pause put the [floor](paused-links.md) near 4 s.

### Other scenarios

These figures are of 5d81efa.

| Scenario | Run | Result | Target |
|---|---|---|---|
| `regional-flap-two-uplinks.yaml` | Large | p99 excess freeze 76 ms; after losing both uplinks 116 ms | 400 |
| | | With a terrestrial uplink left: p99 stall 0; p95 longest gap **400** ms | 0; 350 |
| `server-loss.yaml` | Large | p99 excess freeze in the first relay failure **1.4** s; in the second 2.1 s | 0.5; 4 |
| | | After a new address without a registry majority: 0.18 s | 1 |
| `rejoin-storm.yaml` | Large | p99 excess freeze 18.9 s, which the admission budget dictates | 20 |
| `regional-flap-node-failure.yaml` | Mixed | p99 excess freeze 1.4-2.5 s | 3 |
| `relays-nearly-full.yaml` | Scale 0.02, two runs | Resident sessions: p99 stall 0 s; p1 of fresh frames 98% | 0; 90 |
| | Mixed, one run | **1.2** s; 98% | 0; 90 |
| `unusual-links.yaml` | Both transports | Median excess freeze on a link that pauses: 2.3-2.4 / 2.3 s | 2.5 |
| | | After an outage of a shared downlink: 0.12 / **0.14-2.13** s | 2 |
| | | Video with 100 ms of jitter: 1,653-1,684 / 1,634-1,675 kbit/s | 1,000 |
| `narrow-links.yaml` | | Longest excess freeze after an outage at 310 kbit/s: 0.04-0.07 s | 3 |
| | | Healthy time of a site that shares a narrow link: **84-100**% | 90 |
| `traces-no-incident.yaml` | Mixed, one run | No admissions; median excess freeze 0.3 s in 100 s | 2 |
| `backup-bytes.yaml` | One run on each transport | An idle backup or metered uplink carries 0.6 MB an hour | 1 MB |
| `relay-return.yaml` | The same | At p90, a session sends under 0.1% through the relay 30 s after its direct route returns | 5% |
| `file-two-uplinks.yaml` | WebRTC, one run | Beside video, a file gets 7.0 Mbit/s of two cellular uplinks, direct or relayed | 6.16 |
| `long-outage.yaml` | WebRTC, one run | **One file** is [not yet complete](outage-lengths.md) at the end | All |

A mixed run has 400 sessions (`--scale 0.01 --webrtc-share 0.3`). A large one is a single run of 2,000 (`--scale 0.05 --webrtc-share 0.05 --tls`);
`server-loss.yaml` and `rejoin-storm.yaml` keep their own admission rate.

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
