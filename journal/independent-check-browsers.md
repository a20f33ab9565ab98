# Independent check with browsers

A model that wrote none of the product's code made this check, with a throwaway program and rules of its own. No person has
repeated it. It found two faults in browsers, which were fixed, and some deviations in the speech of browsers, which remain.
No rule about pictures, freeze records, files, messages, attempts or fsync order was violated otherwise in its first six runs, which
the next sections describe. [The final pass](#final-pass) repeated it after the last fix, and found no new fault and one new deviation.

## Method

Each run had 5 signaling nodes and 3 relays as real processes with TLS. Every node and peer had its own network namespace. Settings
were the defaults, apart from addresses, data directories, a webhook URL, and `trusted-network` for the test's address range.

| Part | What ran |
|---|---|
| Browsers | Four calls: Chromium to Chromium twice, Chromium to Firefox, and Firefox to Chromium. They were headless, had no DevTools connection and so no user activation, and trusted the cluster's CA. Only the microphone prompt was answered by a flag. The page used the SDK, not the call page |
| Pictures | A canvas drew the time into each picture. The expert read it back from its `<video>` in each `requestVideoFrameCallback` |
| Speech | Each browser had a PulseAudio server. Its microphone heard two numbered *words* a second, each 300 ms of two tones, and a detector listened to its speaker. Echo cancellation, noise suppression and gain control were off |
| Go peers | 10 to 18 calls with numbered pictures, speech and messages, one process for each peer. Three more slots ran short calls that hung up when one of two files showed 100% |
| Links | One-way delays of 30, 50 and 300 ms, with 0, 2 and 0.5% loss, at 4 to 6 Mbit/s. Half of the calls had no direct route |
| Faults of nodes | Every 4 to 12 s: kills or pauses of one node, two, a majority, or one or all relays; a kill of all nodes; a wiped disk; and partitions by nftables (single links, one direction, a minority, a bridge, nodes from peers, a relay from nodes or from peers) |
| Membership | One addition, removal and replacement in each run, each while another node was killed |
| Faults of calls | Every 9 to 22 s: outages of 2 to 29 s, in one or both directions, of the direct route or of signaling; killed, paused and reloaded peers; a hung camera; a paused player; mutes and pauses, also offline and across a restart. Files of up to 2 MB went both ways, and some were cancelled |
| fsync order | A second cluster of 3 nodes, a Go receiver and a Chromium receiver ran under `strace`, which delayed each sync by 30 to 150 ms |

| Run | Commit | Faults of nodes | Faults of calls | Load average on 32 cores |
|---|---|---|---|---|
| 1 | e260fb9 | 32 | 486 | 40 to 121 |
| 2 | bb997df | 31 | 399 | 50 to 91 |
| 3 | d9eb464 | 35 | 442 | 30 to 73 |
| 4 | af6b0c5 | 31 | 319 | 36 to 105 |
| 5 | 3ed3d2b | 38 | 388 | 24 to 64 |
| 6 | 3eefc91 | 36 | 364 | 52 to 149 |

Each run had its own seed and 8 to 9 minutes of faults. In every run from the second on, each rule also reported a violation in a
doctored copy of the record, such as one with pictures removed, a digest changed or the syncs deleted.

## Faults

**1. Firefox took the call from its own user; fixed in 0f0f1da.** Firefox makes the thumbnails of its new-tab page by loading visited
URLs, fragment included, in a hidden document with separate storage. That copy joined, replaced the user's tab, and was unloaded after
about 3 s. The call then stayed dead. It ended all four Firefox calls of runs 1 and 2, at the first restart of the browser.

| The call page in Firefox, second start with the link in its history | Replaced |
|---|---|
| e260fb9 | 1 of 1 |
| e260fb9, with `browser.pagethumbnails.capturing_disabled` | 0 of 1 |
| a6876fa, whose page joins only when it is visible or reloaded | 0 of 2; both made a thumbnail |

The SDK has no such guard. An application whose URL is enough to join needs its own, and the check's page had one from run 3 on.

**2. Old speech was played again after newer speech; fixed in 879d2e5.** After a speaker's restart or pause, an underrun in the first new
word made the player rewind across the gap. The listener heard about 0.1 s of the word from before it, 4 times in runs 4 and 5.

## Deviations that remain

| Deviation | Evidence |
|---|---|
| Firefox's Opus encoder mutes steady tones at 16 kbit/s in packets of 40 ms, which the SDK selects on a slow or failing route. Nothing is reported | Without the SDK, 39 of 80 words vanish, and 27% of loud blocks fall by over 12 dB. Packets of 20 ms, Chromium, and synthetic speech keep their level. It probably explains most words that Firefox speakers lost, and it may affect the sound of a machine |
| A browser that was paused for 4 to 8 s loses 0.5 to 3.5 s of the backlog, with `audio_late` but without `audio_dropped` | In every run from the second on, in both browsers. The browser probably renders the missed time at once, and PulseAudio discards it. That is not proved |
| A Firefox that is starved of CPU understates the delay of speech | In run 6, speech was 10 s late while the status had no audio reason for 5.5 s, and then said 1 to 2 s. Starved browsers also lost single words, mostly before the SDK or after it |
| After a speaker's pause, the rest of the cut word arrives seconds late without `audio_late` | A few times in each run; one word each time |
| A rejoin can wait 10 s for a relay that peers cannot reach while it still reports to the nodes | Once, in run 4: a freeze of 18.5 s with a correct status. It exceeded the check's own limit of 15 s, which is no promise |
| Peers whose node is cut off from the majority keep `registry_unavailable` for up to 8 s | Up to four times in a run, by design |

## Changes to the rules

| Change | Reason |
|---|---|
| The upper tone is below 1.4 kHz instead of 3.1 kHz, after run 1 | Words from Chromium with tones from about 2.5 kHz were misread even without a fault. Run 1's speech in browsers is not judged |
| The late rest of a cut word is counted, but is no violation, after run 2 | It is the fourth deviation |
| The page also detects words in its microphone's track and in the SDK's track, after run 3 | This shows where a word was lost. It excuses nothing |

## Review of changed tests

Each of these tests was changed after it failed, or together with the behaviour that it checks.

| Test | Change | Verdict |
|---|---|---|
| `TestFieldPeerKeepsReachingItsRelayOnALongRoute`, 048d8b0 | Counts over 2 s | The same rate, and right. Before and after that commit, seconds alternate between 16 and 19 datagrams, so the old limit of 18 held only by phase. A single second is no longer bounded |
| `restricted-browser.test.ts`, 462c968 and a6876fa | Ignores two of Firefox's own messages about a dial | Slightly weaker, and justified. They are ignored in the whole test, not only offline. Exceptions of the page still fail it |
| The shaper's and the transports' datagram tests, a6d0835 | Compare without gaps and ages | As strict. Those fields are new, and two new assertions cover them |
| `TestFreezeRecordsMatchUnderRandomFaults`, b291e77 | Exempts `approximate` records | Stricter overall: it has more faults, and no exemption for a crash. At most 2 records of 150 seeds may be marked, and at e260fb9 none was. The error of a marked record, and of any gap that it touches, has no bound. Other seeds [still fail](freeze-reports.md) |
| The simulation's final state of a transfer, ecacf4c | Accepts the earlier report of a sender that stopped before a confirmation | Slightly weaker, and required by the manual. The history's checker still judges that report |
| `TestLadderClimbsWhenTheOnlyRoundTripSampleHasQueued`, e260fb9 | A picture under 2 s old instead of `healthy` | Weaker, and required, since two satellite hops give `video_late`. It no longer asserts any status |
| The drops of a full relay, c38e3fa and 192a5f9 | The model has a queue for each flow; 0.7% instead of 1% | Closer to the real relay, but less sensitive: by its author's figures the limit is 3.5 times the mean instead of 1.25 |
| The registry's property test, c0f3065 | An ended session may have a transfer that awaits confirmation | Right, and exact in both directions |
| The simulated decoder, e381aaf | Reports a truncated frame instead of panicking | As strict for ordinary seeds. The test of corrupt datagrams now requires recovery after it |
| `TestSenderChecksSourceAfterItsLastRead`, cbee50a | Expects `completed` and `SourceChanged` | New behaviour. It checks all three parties and a restart, which is stricter |
| `storage.test.ts`, `interfaces.test.ts`, ab42866 | Wait for `active`; no Firefox preference | Stricter |

The first four rows were read, and two of them also run. The others were only read.

## Not checked

- The call page under faults, apart from fault 1. Visible windows, real cameras, phones, Safari, and human speech.
- Calls between a browser and a Go peer with media. NATs, second uplinks, changes of address, narrow links, and TURN over TLS.
- Power loss, Firefox's syncs, full disks, restores, upgrades, key rotation, and files above 2.5 MB.
- Admission under overload, and the production scale. The load was 14 to 22 long calls.
- The `source` of a freeze, freezes that overlap a pause, and absences.
- Speech around a mute or a restart of either peer, whose loss is excused.

## Final pass

Another model that wrote none of the code checked 83b405c (source f1fa1e6, browser assets 5d81efa) with a new throwaway program. Its
37 rules come from the requirements, `docs/guarantees.md` and the pages on messages and webhooks. Four more cover fsync order. Each rule reported a
violation in a doctored copy of each run's record. The method is the one above, with these differences.

| Part | Difference |
|---|---|
| Load | One or two browser calls, 10 long Go calls and one slot of short calls, on 8 cores, of which 2.7 to 4.4 were idle |
| A crowded site | Four of the Go field peers shared 2 Mbit/s, which fell to between 0.4 and 0.8 Mbit/s for 20 s in every 50 s |
| More faults | SIGTERM of a node, a new address, a link of 200 kbit/s, and the loss of all packets above 400 bytes. The replacement of a member ran during a partial partition instead of a kill |
| fsync order | Four runs, with Go, Chromium and, once, Firefox receivers. Each process had a fixed sync delay of 20 to 150 ms |
| Tolerances | 250 ms on deadlines and on the age of a presented picture, and 1 s more for the field peer's deadlines. Speech counts as late, and a gap needs a freeze record, from 1.5 s |

| Run | Browser calls, field peer first | Seconds of faults | Faults of nodes | Faults of calls | Attempts | Files completed, cancelled, failed |
|---|---|---|---|---|---|---|
| 7 | Chromium to Chromium, twice | 360 | 33 | 273 | 384 | 344, 28, 74 |
| 8 | Chromium to Firefox | 330 | 28 | 231 | 339 | 295, 22, 70 |
| 9 | Chromium to Chromium; Firefox to Chromium | 360 | 32 | 276 | 398 | 347, 28, 76 |

Each run had every kind of node fault and all three membership changes. Every failed file belonged to a short call that hung up.

| Promise | Result in runs 7 to 9 |
|---|---|
| Recovery starts within 2 s, and `degraded` follows within 15 s | Held in 541 picture gaps over 2 s, 60 of them in browsers and 29 over 15 s. `healthy` outlasted the last picture by at most 1.01 s at an expert and 1.90 s at a field peer |
| Recovered means fresh evidence | Held in 877 returns to `healthy`. For 839 recoveries of Go calls, the frame's epoch was checked too |
| No call needs a refresh | All 35 long calls were healthy at the end. With no fault active, a picture stood still for at most 7.8 s |
| One attempt, outcome and side effect; commits survive | Held in 1,121 attempts and 9,141 reads from random nodes |
| Files are identical or explicitly failed | Held. Both peers, the API and the webhooks agreed on all 1,284 outcomes |
| Choices hold; messages arrive once and in order | Held for 188 mutes and pauses, and 58,877 messages |
| Syncs precede reports | Held for 844 reports of saved bytes (the receiver's sync, then a majority's), 96 reports of completion in Go (rename, then directory sync) and 198 choices |
| Freeze records match | Held for 510 of 512 gaps |
| Speech is delivered, or the listener is told | None of 600,981 Go packets and 7,829 heard words was repeated, reordered or captured during a mute. The next table has the exceptions |

### Every report of a rule

| Reports | Observation | Verdict |
|---|---|---|
| 3 | Gaps of 3.7 and 2.2 s became one freeze record of 5.9 s. A camera hung on the overloaded site, and its last picture arrived 4 s late, probably as a repeat | New, minor deviation, which `docs/freezes.md` now lists. The status was `degraded` throughout |
| 8 | Firefox speakers lost 21 words during outages and on a narrow link, with no `audio_dropped` | Still present. It matches the first deviation above; the cause was not isolated again |
| 1 | A paused Firefox listener lost 2 words | The second deviation |
| 1 | The word that a speaker's pause had cut came 5.2 s late, with no `audio_late` | The fourth deviation |
| 8 | Words spoken while the speaker's browser was paused were lost, with no `audio_dropped` | The page never captured them, apart from a word at the edge |
| 2 | A Chromium listener's detector missed one word while a backlog played. The SDK's track had one of the two | Unexplained. The `strace` runs had 5 more reports of one or two words. In the only one with recorded sound, the words were played, but too distorted for the detector |
| 1 | A Go listener lost one packet of 40 ms beyond the 25 s bound, with no `audio_dropped` | As documented: a drop shorter than a syllable is not reported |
| 1 | A completed file had no digest in the record, because its receiver was killed at completion | A gap in the check. The file on disk is identical |

One rule was changed after it fired, in a trial: it expected every member to vote in every shard, but a shard has five voters also
among six nodes. Processes left over from a trial competed for the CPU with the first `strace` run and starved the next trial. Those two had
242 reports of lost words and 11 of unreported delay, in Chromium as well as Firefox, and no other report. A later trial lost one word of a Firefox speaker.

### Not checked in the final pass

- Everything under [Not checked](#not-checked), except changes of address, narrow links and Firefox's syncs. Completed files had at most 2 MB.
- Replies to rejoins on the wire, and replayed traffic of old epochs. Only their effects were checked: recovery, and the order of epochs.
- The content of a node's synced log entry, beyond its session ID. Whether a saved chunk is sent again. Bad input, regions and wrong clocks.
- Tests that were changed after run 6, beyond the review above.
