# Review of the tests that changed since a457f88

**Problem.** A test that is edited together with the code it checks can be made to pass by asking less. A model that wrote
none of the changes therefore read every edit to an existing test, checker or scenario, and the history of the new tests.
No person has repeated the review. Renames, moved helpers and added cases are not listed.

The figures are single runs on virtual time at bb387b3, made by undoing the edit in question. The reviewer ran no test that
uses real time or a browser. A narrowing that happened before a test's first commit shows only where a comment or a note admits it.

## Tests that existed

| Test | Change | Reason | Verdict |
|---|---|---|---|
| Deadlines in `test/acceptance` | 2 s, 15 s and 5.25 s became 3 s, 22.5 s and 7.5 s | They had under 25% of margin in real time | Weaker, and required. `TestDeadlinesHold`, `TestMissingAudioIsReportedWithinTheDeadline` and `TestServerHealthEndsExactlyWithLease` assert the exact bounds on virtual time, and the history checker keeps its 2 s and 15 s |
| `TestMeasurementsHaveNoGrossFailure` | The same bounds, on four of five seeds instead of seed 1 | One seed said little: 7 of 20 others failed | Broader, but **weaker**: the fifth seed has no bound. See below |
| `TestFieldPeerChecksItsRelayMoreOftenThanItProbes` | A cellular link instead of GEO | Blind keyframes replace checks on a long route | **Weaker**. GEO fails both bounds, with 22 checks a second (at least 30) and 16 datagrams (at most 12), and got none of its own |
| The Reno competitor of the data plane's tests | The shared model in `bulkflow` | That one is checked against the kernel | As strict |
| Checker: one outcome for each transfer | An unconfirmed failure is excused only after 10 s without contact, not always | The receiver now confirms after the end | Stricter |
| Checker: transfers end with their session | A transfer that awaits confirmation has 5 minutes more | The product's documented timeout for a slow disk | Weaker, and required. The allowance ends with the registry's outcome. It exceeds most runs, so only the simulation's final check shows that such a transfer ends, and no test reaches the timeout |
| Checker: linearizability | Confirmations are left out | They change no grant | As strict |
| Simulation: final state of a transfer | A published file must be `completed` in the registry. A sender may keep an unconfirmed failure, which the checker judges | The same | Stricter |
| Simulation: messages | Each must be consumed by some instance, not only delivered to a surviving one | A crash in a callback lost messages | Stricter |
| `TestTransferStates` | A verified transfer stays `finalizing` when the session ends | It awaits confirmation | As strict. `TestEarlierFormatFailsVerifiedTransferAndRefusesConfirmation` keeps the old case |
| `TestPeerAheadOfTheRegistryEndsItsSessionAndFailsItsFiles` | The file fails after the receiver has been silent for 15 s, not at once | The receiver may have published it | Weaker in time, and required |
| `TestPublishedFileIsCompletedWithoutTheLastCommit` | The registry and a restarted sender must say `completed`; the sender had to report an unconfirmed failure | All parties must agree | Stricter |
| `TestAllocationsReturnToZero` | Uses the default servers again | The override hid a leak | Stricter |
| `TestOccasionalFrameOfSlowLinkEndsNoAttempt` | The grant carries the reason | An attempt's proof now follows from its grant | As strict |
| Backpressure and `FuzzRecordReceived` in `message` | Cover receipts too; the fuzz target requires recovery | New protocol | Stricter |
| Freezes and webhooks in `admin` and `leader` | Sessions are older than their freezes; five events instead of three | New limit and new event | As strict |
| `recorded-uplinks.yaml`, `regional-flap.yaml` | AT&T alone may freeze for 4 s instead of 2.5; the flap's five freeze goals are tighter | The stated targets | One weaker and required, five stricter. All six reference scenarios equal the specification's in goals and workload |
| Browser launch and network | No autoplay override; reverse path filtering is on; source routing only on request | Users' defaults | Stricter |
| `web/test/unit/audio.test.ts` | Rewritten for the new playout queue | The jitter buffer is gone | As strict for delay and continuity. Order and loss are now tested in `dataplane/speech` |
| `web/test/unit/video.test.ts`, `link.test.ts` | Smaller pictures, and an earlier move to the data channel | Intended behaviour | As strict: still exact values |

The unbounded fifth seed hid these results:

| Case | Seed | Result | Bound |
|---|---|---|---|
| Growth resumes after a period of loss | 2 | 3.75% goodput | 40% |
| A site stops competing after a loss-based flow | 2 | 497 ms of queue | 200 ms |
| `TestFileLeavesRoomForVideoOnALinkThatHasFaded` | 3 | 3.67 s of stall | 0 |
| Files of a full satellite site are saved | 1, the old test's | 96.58% fresh | 97% |
| Parity repairs a satellite link | 5 | An overhead just over 1.45 | 1.45 |

## New tests that were narrowed

| Test | Change | Reason | Verdict |
|---|---|---|---|
| `TestFreezeRecordsMatchUnderRandomFaults` | Draws 11 of the 35 kinds of fault, and crashes only one role | Documented limits of the estimate | Narrower than the promise of 2 s, but documented. With five more link faults, 1 of 150 seeds fails: a freeze is dated just over 2 s late |
| `TestUrgentPhotoCrossesANarrowLinkWithoutAStall` | Half the ordinary time, about 37 s, instead of 25 s | It takes 24, 24.5 and 26 s with a minimum bitrate of 250 kbit/s | **Weaker** than needed. Only benchmarks measure the 25 s |
| `TestSpeechOfAnOutageIsPlayedLateAndTheListenerIsTold` | A delay of 1 to 7 s instead of 3 to 7 s | The player skips pauses of random length | **Weaker**: it measures 3.3 s |
| `TestSessionsUseTheirRegionAndSurviveItsLoss` | Lost its promise of a save within 7 s of the loss | None recorded | **Weaker**: nothing else in it requires a commit after the loss |
| `regions-apart.yaml` | A p99 save gap of 10 s instead of 5 s | It measured 9.4 s | **Weaker**: the goal followed the result |
| `regions-uneven.yaml` | 20 admissions a second instead of 100 | None recorded | **Weaker**: slower joins are easier to spill |
| `bench/relay/full-share.yaml` | Idle sessions pause over 2 s | Set-up before the measured window | As strict, but the recorded figures predate it |
| `region-loss.yaml` | Its relayed calls include those in the flap | The stated target | Stricter |
| `TestDifficultLinksCarryTheirCalls` | Four uploads in a short satellite queue may stall for 1.5 s | None recorded | Looser than the target of no stall |
| `restricted-browser.test.ts`, `player.test.ts` | Ignore Firefox's own ICE diagnostics; accept either reason for a dead camera | Browsers differ | Justified |

## What followed

The tables above describe bb387b3. The same model then read these corrections, without running them.

| Finding | Now |
|---|---|
| The unbounded fifth seed | Every seed has a bound. The collapse to 3.75% and the queue of 497 ms are no longer excused. The other three results are listed in `knownMisses`, each with a limit just beyond it |
| Relay checks on GEO | `TestFieldPeerKeepsReachingItsRelayOnALongRoute` requires 30 packets a second, of which at most 18 are datagrams |
| The urgent photo | At most 25 s, and 27 s on a satellite link |
| The speech of an outage | 3 to 7 s again |
| A save after the loss of a region | Required again, within 17 s instead of 7 |
| `regions-apart.yaml` | The goal is 8 s, which the measured 9.4 s misses |
| Freezes under random faults | Reordering is drawn too, and the promise links to its limits |
| `regions-uneven.yaml` | 100 admissions a second again. At full size, one run of f59e37b at each rate missed the same three goals; the p10 of relayed video was 830 kbit/s at 20, and 400 at 100 |

## Other checks

No new test is without an assertion. `TestSessionsUseTheirRegionAndSurviveItsLoss` skips its check of the relay when the
generator lags, and its goals do not count then, so it shows little on a busy machine.

Two browser tests and the benchmark's cases with two interfaces add a source routing rule, which stock Linux lacks. `docs/browser.md` names
the rule, and another test requires the warning without it. The remaining flags provide devices and answer permission
prompts, and one storage test exposes the garbage collector.

The upgrade tests are skipped in a checkout without the history of a457f88. CI does not repeat the browser suite with
only Safari's interfaces.

## After bfc521f

| Test | Change | Reason |
|---|---|---|
| `TestFreezeRecordsMatchUnderRandomFaults` | Draws all link faults and crashes both roles, but exempts a bounded number of `approximate` records | [Dating by the cluster's clock](freeze-reports.md) |
| `knownMisses`, and four uploads | The exceptions are gone | One cause is fixed. The others pass because a variant was chosen with which seeds 1 to 5 do; [other seeds fail](fades-and-loss-runs.md) |
| `TestFieldPeerKeepsReachingItsRelayOnALongRoute` | After failing, counts over 2 s, with the same limits for each second | One second held 16 or 19 datagrams, by phase |
| `restricted-browser.test.ts` | After failing, allows Firefox's page error for a failed dial | The new step is offline on purpose |
| The shaper's and the transports' datagram tests | Compare without the gaps and ages of packets, which a new test covers | Bundles now carry the gaps |
| `tunnel.test.ts` | Blocks TCP instead of silencing one of two interfaces, and also completes a file | It no longer needs source routing |

## After 35cf717

A model that did not write them [reviewed](independent-check-browsers.md#review-of-changed-tests) the changes above that followed a failure, and these.

| Test | Change | Reason |
|---|---|---|
| The simulation's final state of a transfer | Accepts the earlier report of a sender that stopped before a confirmation | The rule was wrong in seed 9017969 |
| The simulated decoder | Reports a truncated frame instead of panicking | Corrupt datagrams produce one |
| `TestLadderClimbsWhenTheOnlyRoundTripSampleHasQueued`, new | Requires a picture under 2 s old and `video_late` instead of `healthy` | Two satellite hops are rightly late |
| The drops of a full relay | The model has a queue for each flow, and the bound is 0.35% instead of 1% | The real relay has such queues. With one FIFO, seed 5 drops 1.32% and fails |
| The registry's property test | An ended session may have a transfer that awaits confirmation | The assertion had been wrong since bd3fe47 |
| `TestSenderChecksSourceAfterItsLastRead` | Expects `completed` with `SourceChanged` | All parties now agree |
| `storage.test.ts` | Waits for `active` instead of `offered` | The poll missed that transient state in 8 of 32 runs |
| `restricted-browser.test.ts` | Also allows Firefox's message for an abandoned dial | It is not an exception of the page |

The review found the third and fourth changes weaker than needed, so the status was added and the bound halved from 0.7%.
These are the full relay's drops on seeds 1 to 60. The standard error of a mean is at most 0.04.

| Model; commit | Mean, % | Seeds over the bound |
|---|---|---|
| One FIFO; 35cf717 | 0.80 | 7 over 1% |
| One FIFO; 5d81efa | 0.82 | 9 over 1% |
| A queue for each flow; 5d81efa | 0.21 | 8 over 0.35%, and 1 over 0.7% |

So the new model hides no regression, and its bound is as strict as the old one.

`TestPlans` expects a retired standby to be kept, which is the intended change; that was not reviewed.
`TestCallsOfOneSiteStopCompetingWithoutStalls` is unchanged, but [three close variants](uplink-failover.md#reserved-rates-on-an-overloaded-site) of the controller fail it.

## Restored goals, draws and crash orders

| Test | Restored | Result |
|---|---|---|
| `TestSeeds` | Fixed candidates beside two satellite hops | 150 seeds pass, and so do 1227173 and 2035925, whose timelines may have moved. No step for a late picture was added. Sessions with a metered uplink still draw none |
| `recorded-uplinks.yaml` | 2.5 s on AT&T | Missed: 3.3 s for six sessions on virtual time. No change was tried, since [the floor](paused-links.md) lies above the goal |
| `regions-apart.yaml` | A save gap of 5 s | 4.9 s in one run at half scale. Earlier runs had 3.7 to 5.8 s |
| `TestCommandsSurviveCrashesThatBeginWithTheSender` | The sender crashes before the receiver | Passes. The byte bound applies to a third sender, because the second must resend what the receiver's crash lost from memory |
| `TestDeadlinesHold` | 2 s and 15 s for a blocked decoder, and for a link that passes only 200 bytes | Passes. These two faults had only real-time deadlines |

## Restored and replaced browser tests

| Test | Change | Reason |
|---|---|---|
| The reopening of each device, and of the camera during a pause | They run in Firefox again | Both failures were the fixture's. Firefox delivers no script-made `ended` event to a track's listeners, and the flag that skips its prompt leaves the permission at `prompt`, where the SDK rightly waits |
| The replugged headset | Safari's mode applies again up to the unplugging, and throughout to the field peer | The rest was wrong in that mode: it runs Chromium's audio stack without `setSinkId`, its only remedy, and shows nothing about WebKit's |
| The decoder's log in `differential.test.ts` and `media.test.ts` | A skip to a keyframe is allowed, and `decoder.test.ts` finds hangs | [Starvation gave the same message](flaky-tests.md#firefoxs-decoder-without-cpu) |
| `go-peer-standby.test.ts` | The standby must again open within 3 s of the first relayed route | It took at most 0.65 s in 24 calls, three at a time on five cores |
| `TestChromiumReceivesItsEchoBeforeAndAfterAnICERestart` | The old sockets are blocked, and two waits are longer | [Chromium may keep a pair that works](flaky-tests.md#chromiums-echo-without-cpu) |

## Review of the last replacements

A model read these changes afterwards, without having seen them made. It is not fully independent, since it took over the upkeep of the tests of files and storage.

| Test | Change | Verdict |
|---|---|---|
| The ICE restart | See above | Justified. The later echo must now use a new socket, which is stricter. The waits are longer, and a restart beside working sockets is no longer tested |
| Each device's reopening, and the headset | See above | Stricter. The fixture delivers `ended` itself, so Firefox's own event stays untested |
| The decoder's log | See above | Weaker, and justified. A hang that needs several frames in the decoder is missed |
| The standby to a Go peer, and `tunnel-expiry.test.ts` | Their bounds of 3 s and 15 s are back | Stricter |
| `waitForCompletions` | Fails after 30 s without a completion, instead of 60 s in total | Weaker in total time, and justified: it looks for a hang, which it finds sooner. The count is still exact |
| A file and a second tab | The link carries 40% of the rest until the takeover | Justified, with the same checks of saved bytes and digest. On a slow machine the first tab is idle at the takeover |
| `clickButton` | Repeats a key press that produced no click | Justified. It hides that a replaced row loses the focus |
| Download all in Firefox | Requires the bytes of 12 separate files, after Delete all, instead of an archive | Stricter: it was expected to fail. It no longer reads the page's error |
| The list of 31 files after a reload | Waits until the outcomes are durable | Weaker: an earlier reload is not tested |
| The listing without IndexedDB, and the power loss after a log's expiry | Both must pass. The expected failures are now the opening of the file, and a new origin | Stricter |
| `TestInterruptedReceiverStillConnectsAfterItsSessionIsDeleted` | Its store has a partial file, and the receiver must reach a node, not only open the store | Stricter. A second test covers the store without a file. Neither publishes a file |
| The mute on full storage | Covers the pause and the unmute too | Stricter, now that an orderly close of the session before the loss is removed again. A start on full storage is muted anyway, so only the mute and the unmute together show that a choice is stored |
| "a chat message is not confirmed while storage is full" | Resumes the video first | As strict. A first start on full storage is paused |

## Review by an independent model

| Test | Change | Verdict |
|---|---|---|
| A phone at the start; busy peers at 128 kbit/s; the paused picture in an outage | They must pass. What remains has its own expected failure | Stricter |
| The real-time expected failures | They pass only if four trials do | Stricter |
| "an expired redo log frees its space" | A write must fail first, and the test polls | Looser, and justified: the earlier deletion was the data loss |
| The stored choices of a reused session ID | The registry has the earlier session's tombstone | Narrower. Without one, a mute or pause now stays, which a second test requires |
| `TestDrainMovesSessionsWithoutStall` | Counts admissions from the relay's restart | A slightly looser lower bound, and justified: the earlier window was wrong |
| The retry after a full node; the mutants' scenario | Five nodes in 1 s; two more sessions | As strict or stricter |
| `TestQueueKeepsLongestFreezesUntilTheyAreApplied`, `TestNextInstanceReportsStoredFreezesOnItsOwnClock`, `TestPauseOnAnotherDeviceStopsTheFirstWithoutARegistry` | Replaced by `TestQueueLosesNoFrozenTime`, `TestNextInstanceDatesStoredFreezesWhateverItsWallClock` and `TestMuteAndPauseOnAnotherDeviceBindTheFirstWithoutAMajority` | Not part of this review |

The reviewer also found that a new `handover_test.go` had replaced a file of that name with four tests of deadlines. They are back unchanged, in `held_packets_test.go`.
