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

## The eased tests that had no verdict

A model that wrote none of these changes read each diff and the test as it is at cea17701. "Ran" marks the verdicts that rest on a run.

| Test | Change | Verdict |
|---|---|---|
| `TestSeeds`, two satellite hops (ec0c998) | Expects `degraded` with `video_late`, and lets the attempt stay open | The status is required, since no frame can be proved fresh. **But the exemption was too wide**: it also skipped the checks of extra paths, retired paths and continuing requests. They apply again. Ran: seeds 1 to 5,000 pass |
| `standing-queue.yaml` (cfbeeb1) | Fresh frames and no restart instead of `healthy`, in a window that is 2 s earlier | Required for the same reason, and it still detects a stopped picture. Ran on virtual time: 1.0, and 0.967 in the old window, against 0.9 |
| `TestStepDeadlineIsBoundedAfterSuspensionDuringJoin` (ecb4a29) | 23 s instead of 20 | It is 20 s again |
| `TestWriteGapAfterLeaderLoss` (53599be) | The gap ended at any commit | It ends at the probe's own commit again, within the same 400 ms |
| `TestCallHealsAfterTheFirewallClosesTLSAndOpensUDP` (9912667) | Deleted for a unit test | Both exist now |
| `TestSeeds`, sessions with a metered uplink | Drew no fixed candidates | Every session draws them again |
| `TestSessionsUseTheirRegionAndSurviveItsLoss` | Skipped its check of the relay under lag | The skip is gone, and it requires saved bytes within 7 s of the loss. Like every load test of that package, it still passes with a violated invariant if the generator lagged. The mutants' unmodified run has no such allowance |
| `test/sites` | Speed goals fail only with `-goals` | Justified: they are benchmarks. Each call must still start or heal within a timeout. A slower start or a longer frame gap passes CI |
| `TestOldEpochChangesNothing` (26cd895) | A datagram that is replayed on another path names an unused route | Justified. Another path's keys never authenticate it, so the old case could not occur. Replays on their own path are unchanged |
| `TestSlowCameraIsHealthy` (695e762) | The median of nine samples | Justified, with the same tolerance and 90 frames. The status is still checked throughout. A rate that is wrong in four of nine samples would pass |
| `TestCoturnClient` (e788187) | Ten TLS clients with one message each | Justified: TLS records need not match messages, so the loss was the client's. Several messages on one connection are still sent over TCP |
| The browser's test of the quota (1b2c72a) | Evicts 3 MB instead of 1.5 | It was weaker, and hid the overhead of the redo log. Since [chunks are only in IndexedDB](browser-chunks-in-indexeddb.md), it evicts 1.5 MB again |
| Checker, a decoder's 100 ms (3e9d3d5) | Counted in running time | Required: a suspended process cannot recall a frame. The mutant that decodes old epochs is still caught |
| Checker, an offline leave (5d682fe, e18b87a) | A transfer may stay open until the leave is confirmed | Required, because the receiver may still publish the file, and bounded by 30 s of connected time |
| Checker, invariants 5 and 7 (1cba738, 3b9819c) | Exempts an unstored resume, an ended instance and an older expert instance's frames | Justified. The first applies only after the call has returned an error and while the user is shown the pause. The other two reported true statuses as violations |
| Checker, linearizability (5b682c7, 145e804) | `INVALID` may have applied | Required for a retransmission, and limited to replies after the replacement was visible |
| `TestSeeds`, a later device's cleanup (8f7f61f) | Ignores its store operations on a file that another disk has published | Justified. A second publication is still judged |
| `TestSeeds`, rejection loops (05c8c23) | Counts only requests sent after the peer knew the version | Justified: a loop needs such requests |
| Load in CI | Fewer tests at once | Justified. No bound changed, but no test covers a browser without CPU |
| The independent checker's rules | Four allowances after violations | That checker is not in the repository, so only [its account](independent-check.md) was read. Each has a stated cause. Running the browsers alone removed the coverage of starved ones |

The last three replacements:

| Test | Verdict |
|---|---|
| `TestQueueLosesNoFrozenTime` | Stricter. The old test accepted that short freezes were dropped. This one requires the exact sum, exact records up to 1,000 freezes, and a mark on each merged one |
| `TestNextInstanceDatesStoredFreezesWhateverItsWallClock` | Stricter. With a wrong wall clock the old test accepted the instance's start as the date, and this one requires the true date. The freeze is 2 s old instead of 2 hours |
| `TestMuteAndPauseOnAnotherDeviceBindTheFirstWithoutAMajority` | The old test was expected to fail with every node down. This one must pass, for both roles and both choices, but with one node running. The old case stayed as a test of its own; no message can reach the first device in it |

## After cea17701

A model that wrote none of these changes judged them by reading the diff of every existing test, fixture, checker and mutant up to 963510f2,
and the later edits of new tests. It ran nothing. Renames, added cases and expected failures that now pass with the same or more assertions are not listed.

| Test | Commit | Change | Verdict |
|---|---|---|---|
| `TestEqualKeyframesRevealAHungCamera`, now in `TestHungCameraWithoutAFingerprintIsFrozen` | b56bc9a4 | 14 encoder settings instead of 4. The return is checked at frame 195 instead of 160. The sensor noise is 8 instead of 2 | The later return is justified by 2 s of refinement. **The noise is looser without cause**: a quiet camera's return is untested |
| `TestCameraWithATolerableDriftStaysFresh`, `TestDelayedFrameKeepsItsAge` | b56bc9a4 | Cases of one table, within 30 ms after 20 s, instead of 10 ms after an hour and 2 ms at once | **Looser without cause**: 20 s of drift are 20 ms, so that case's age passes with no drift allowance |
| The browser's camera with a long hidden latency | ce5e6087 | Must pass, with `cameraLatency`, over 2 pauses instead of 4 | The option is justified. **The count is looser without cause**: four made a leaked picture certain to show |
| `TestFreezeSpansExpertRestartAndFailover` | 2d0ad143 | Silence gives a marked freeze, and an absence after 15 s, with the same total. The stall lasts 12 s instead of 10 | The records are intended. **The stall is looser without cause**: it moved off the leader's commit at 10 s |
| `TestRebootedRegionWaitsForANodeOfAnotherThatIsDown`, `TestThirdNodeWaitsIfItCrashedTogetherWithTwoOthers` | ff26326e | Two expected failures now require no commit for 5 s instead of 15, and then recovery | The reversal is justified. **The time is looser without cause**: a substitution takes up to 7 s |
| `TestRandomOutages`, new | f69670c5 | Two more kinds of fault, but 3 faults in each outage instead of 4 | Broader, but **the count is looser without cause** |
| `TestChoicesHoldAcrossRandomDeviceChanges`, new | 485072fd | Peers are offline during a restore, and an expired session counts as settled | The first is a documented limit. **The second is looser without cause**: it excuses any expiry |
| `TestWorkingCameraOnAStillSceneIsNotFrozen`, `TestCameraWithASlowClockStaysFresh` | b56bc9a4 | A blank wall is frozen, and a slow clock stays late | Looser, and justified: neither can be told from a fault. Both results are required |
| Repeated payloads; the Go peer's clip | b56bc9a4, 4e8170c1 | Compared in `bitstream`; the square is visible | As strict |
| Tests of the order of choices on several devices, in `engine`, `intent` and the simulation | 03f715e8 | Replaced by an exhaustive merge test, a model test, and scripts that require silence and its stated origin | Justified: an unproven successor starts muted and paused. Stricter for stops; an unmute no longer reaches another device |
| Checker, invariant 7 and stalls | 03f715e8, f4b87347 | Exempts an imposed mute or pause, but forbids one on a single store that has stored every action. Muted speech is checked, and the allowance for a leave is gone | Justified, and otherwise stricter. The load test's peers are unattended, and most simulated users resume |
| offline-storage: an unmute on full storage, and storage freed after a crash | 03f715e8 | The first is deleted. The second must pass, after a registration | Justified: that start is now muted, and a first instance is a documented limit |
| The mutant of a device change | 4b3ea626 | Must be caught by the test of device changes instead of `TestSeeds` | As strict, on the same 5,000 seeds |
| Freezes that nobody survives; exact or marked records; a step of the clock | 2d0ad143 | Two impossible expected failures are deleted. Marked records have an error bound, and three more cases must be exact | Stricter |
| `freezes/restart_test.go`; the registry's combination of estimates | 2d0ad143 | Six tests of the deleted estimator became three of the derivation; the old rules are pinned to format 4 | Justified. The partial retry against a457f88 is gone, since nodes that old must be upgraded first |
| Closed tabs, and the split freeze | aec686ce, b684f766 | They send a farewell | As strict. A bare closure has its own test |
| `TestWorstSiteSurvivesAFlapOfThousands` | 737a937e | 4,000 and 16,000 sites instead of 8,000 | As strict. The period is tested in `leader` and `admin` |
| Verified files after a restore | f8241097, f96ee0d1 | Withheld instead of published; the blocked store's refusal has a tombstone | Justified. They check the withheld bytes |
| Ended sessions, status events, fast clocks and cancellations after a restore | f8241097 | Expected failures now require refused tokens, a separating event and no publication. Fixtures use fresh tokens of the cluster | Justified. The simulation no longer has an application's tokens |
| Webhook expiry and eviction | f8241097 | Nothing expires; eviction is pinned to format 4 | Stricter |
| The four tests of a backup's replacement | c0ffbfcf | Replaced by tests of dated names | As strict: no file is replaced |
| The forced start and the lost quorum | cd7c5e09 | Lost nodes are listed, and stop once a forced node answers | Justified: both expected failures were impossible |
| The replication fixture's check of a starting replica | ff26326e | Two new tests exempt intact replicas beside several rolled-back witnesses | Justified. No existing test uses the exemption |
| `TestShardsOfAFailedRegionGoToSeveralSuccessors`, new | f69670c5 | 8 s instead of 7 | Justified: the handover now waits for the demotion |
| A receiver that is cut off at the end; a file moved after an interrupted publication | 26cbc12a | Requires the unconfirmed outcome and its correction; must pass where whiteouts exist | Stricter than the expected failures. The second is skipped elsewhere |
| The browser's redo log, overlays, handles and flushes | a0fae169 | Replaced by power losses and full disks, most in both browsers, by one atomic commit, and by upgrades from the old layers | Justified: the mechanisms are gone. A second tab must now wait for an open transaction |
| Cleared site data; the quota | a0fae169 | A paused transfer must fail; 1.5 MB are evicted again | Stricter |
| The browser's withheld file, new | e5dae6cc, 1440aa70 | Pauses the video, and waits for the stored size instead of a reason | Justified: the reason was ambiguous, and the outcome's assertions are the same |
| The call page's picture, pointer and storage line | 3328d50c | The new layout and text | As strict |
| Uplink ranks; the doctor behind a STUN-only firewall; the CA file | 1db352b4, 4116a0b1, 311a36ca | Backups over a modem; exit code 1; removal and an invalid file too | As strict or stricter |
| `TestRelayWhoseNameResolvesLocally`, new | 370bc613 | No NAT in front of the relay | Narrower, and justified: the fixture's rule corrupted packets |
| Standbys in a long queue, new | f5cfb742 | A real queue of joins, and a shorter detour | Stricter |
| The simulation's final check of a degraded session | fd0b1df5 | Covers paths and requests again | Stricter |
| CI | 35161350, af44caeb | Jobs run side by side on cores of their own, and a mutant gets two | As strict. Each test job must print a pass |

All seven changes that were looser without cause are undone. Six of the restored cases pass unchanged. The quiet camera failed with three of its four settings:
the hang was reported after 4.2 s instead of 2.5, because the changes at its keyframes counted as steps of a display. Keyframes no longer count as steps, which
repairs two. The third shows noise in occasional predicted frames, and is a known issue.

Two later changes have their verdicts [below](#the-last-changes). The simulation's check of muted audio now uses the exact end of a mute: it accepts a packet that starts at the unmute's
nanosecond, and rejects a mute shorter than a packet, which it missed (0134caa1). Firefox's test of a deletion on a full disk failed 10 of 13 runs after chunks moved to IndexedDB. Its steps are unchanged, and it is
an expected failure over up to 20 trials.

## Tickets, and signals over any route

A model that wrote none of these changes read each diff. "Ran" marks the verdicts that rest on a run.

| Test | Change | Verdict |
|---|---|---|
| The simulated talker | A random source of its own, after `TestSpeechOfAnOutageIsPlayedLateAndTheListenerIsTold` had failed | As strict, with the same limits and distribution. It changed that test's draw after a failure, but is no selected seed. Ran: seeds 1 to 20 pass |
| Checker, paths that no grant lists | Exempts ticket paths, which `checkTicketPaths` judges | Required, and as strict for granted paths. Looser for ticket paths: any earlier grant counts as admission, and no relay's grant is matched. Only the fence, the count of admissions and the simulation's scripts cover those |
| `TestSeeds`, its draws | A rate of 4/s, a tenth of sessions without tickets, one more fault | Broader. Seed numbers in earlier notes name other runs now. No session has only one peer without tickets |
| `TestRetiredStandbyKeepsCarryingVideoAfterSignalingOutage` | Fixed candidates | Justified: the call otherwise leaves its standby. The links, times and assertions are the same, and it still requires the retired standby |
| `TestOnlyPathsWithTrafficOutliveRegistryOutage` | 12 idle hours instead of 2 minutes; an allocation without a lease | Intended, and stricter: the timeout now has a lower bound too |
| `TestLeaseExpiry` | A listed path may allocate without a lease | Intended. **But its fake ignores the period**, so nothing tested the 2 minutes that remain for an omitted path. `TestOmittedPathExpiresAfterTwoIdleMinutes` does now. Ran |
| Firefox after a Go peer's new NAT address | No longer expected to fail | Stricter, with the same steps |
| The simulation's check of a file without a record | It must be neither published nor left partial | Stricter |
| `restore.test.ts` | A constant has moved | As strict |

## The control plane, and freeze records

Two more models that wrote none of these changes read each diff.

| Test | Change | Verdict |
|---|---|---|
| `TestSaturationFollowsTheShareOfThreads` | Replaced by two tests | As strict. The shares, the hold and the end are the same |
| The empty disk during a promotion; the late call on satellite | No longer expected to fail | Stricter |
| The simulation's limit on steady paths | Four in one named shape: two relays and a spare direct path | Looser for exactly that shape, and justified |
| The simulation's fault kinds | Three more | Broader. Every seed draws other faults now |
| `checkApproximateRecord` | Accepts a marked record in a handover without a gap, after seed 19 had failed by 125 ms | **Looser than the manual was.** The new device did wait, so the manual now says that. One of 750 runs needs it |
| "The mark must stay an exception" | Unchanged | The rate is 0.33% on 1,200 fresh seeds, against a limit of 1%. But with 150 seeds about 3% of all changes to the engine will fail it by chance, and one commit had 4 marks, each after both peers had restarted |

## Thumbnails and crowded sites

Another model read each diff, and reran the tests of the corpus without thumbnails, which is their former workload.

| Test | Change | Verdict |
|---|---|---|
| Every camera of the corpus, the simulation and the load generator | Supplies thumbnails, which count as pictures | **Weaker** for an application without them. The corpus tests pass without thumbnails today, except the next row. Freezes are comparable only beside `thumbnail_s` |
| Four uploads on one satellite link | No longer expected to fail | **Weaker:** without thumbnails seed 20 stalls for 1.13 s. That workload is restored as a known issue |
| Relayed narrow links; eight calls on one link; the pausing uplink | No longer expected to fail | Stricter. The next section judges the last |
| The new test of the ladder behind thumbnails | Its assertion could not fail | Corrected |

## Tracks, legs and stored files

Another model, which wrote none of these changes, gave these verdicts. "Ran" marks those that rest on a run. They omit the checker's rules for intent and fencing.

| Test | Change | Verdict |
|---|---|---|
| `CostBackup` | Files follow the video under 180 kbit/s | **A weaker promise.** Ran: a modem carried files beside a steady 64-192 kbit/s, even without video, and did not at cea17701. [Now](crowded-sites.md#a-file-beside-a-lossy-uplink) only beside an uplink that has fallen from 360 kbit/s, which is still weaker |
| `TestGroupCallRefusesAFile` | Deleted | **Weaker:** what remained had an old sender, and ignored saved bytes and health. Restored in virtual time |
| The resumed SFU's legs | As many as its standby legs, instead of none | **Weaker:** stale primary legs give the same count. A test in virtual time now counts primary legs |
| The limit on steady paths | Four beside three relay paths | Looser than needed. The fourth must now be the spare direct path. Ran |
| Four satellite uploads without thumbnails | 1,000 seeds instead of 200, after those had passed | Justified: the bug remains. But the test with thumbnails passes by chance. Ran: 3 of 1,000 seeds stall either way (2 with thumbnails before). Now a known issue too |
| Shares of stopped relays | Decay like those of lost ones | **Weaker** after 2 minutes (360 withheld instead of 120), stricter from 270 s. Intended, and not restored |
| The tests of `examples/receiver` and `examples/headless` | Deleted with them | **Less coverage:** nothing tests a receiver that a webhook starts, which the changelog says still works |
| The checker's evidence, linearizability, durability, publication and ticket paths | Exemptions for an unrecorded SFU and after a switch of legs | As strict for two people. On the legs of real processes any sent packet is evidence, so that rule can hardly fail, and the others are off. Only virtual time checks them, and none checks a secondary leg |
| The simulation's recorded frames | Only the main track's | As strict. Ran: `TestSeeds` omits none |
| Two mutants: a relay's share, the long lease | New anchors | As strict. Ran: both are caught |
| The shaped expert, muted speech at the SFU, the older device, three tests of tickets | No longer expected to fail | Stricter. The new node's test passes the shares itself, and a simulation covers the wiring |
| The corpus | A last family, `long-fades` | Other bounds and draws are the same. Its bounds can fail: 17.9% of frames are fresh against 15 |
| Virtual time's refusal, the library's counts, the early hello, the API's tests, signatures, moved helpers and examples; CI waits while CPU time is stolen | Follow the product | As strict. CI repeats no test |
| `BenchmarkGroupSFUKill`, `BenchmarkGroupSFUCost` | Waits for a separate standby; replaced | Other workloads, so earlier figures are not comparable |
| Hung cameras | libvpx at `-cpu-used -8` | As strict, and deterministic. Ran: every even value from -4 to -16 passes, so the value is not selected. The one failure at `8` is not reproduced |
| The pausing uplink | No longer expected to fail | Stricter, with the same seed and limit of 2.5 s. Ran: five seeds give 1.4-1.9 s, and 1.5-1.9 s without thumbnails. The recorded trace is not covered |

## The last changes

Another model, which wrote none of these changes, read each against release cea17701. The first two tests are newer than that release and their first versions are not in the history, so they are judged against the code and the manual.

| Test | Change | Verdict |
|---|---|---|
| `TestDeferrableHellosFollowTheRestOfTheBacklogInOrder` | At the connection limit, the expected order is that of arrival | As strict: still an exact order and an exact count of units. The promise is **weaker**, and required: with one free unit, urgent handshakes get no priority, because a deferred one would block the listener. A second test requires that it does not. No case has a limit that is reached midway |
| `operations.test.ts` | After a failure, a late picture counts as moving | Justified for the freeze records, which are defined by gaps, and whose tolerance is unchanged. **Weaker than needed** elsewhere: the wait for fresh video after the rolling restart accepted any age. It requires a picture of at most 1 s again |
| The simulation's boundary of a mute | A packet that starts at the unmute's nanosecond is allowed | Justified, since it holds no muted sample. Otherwise stricter: cea17701 sampled the setting at each packet's end, and so missed a mute within one packet |
| The history checker's mute | Exempts an imposed mute from "must be off"; checks heard words | Stricter: cea17701 checked no muted speech. It uses a word's capture time, so only the simulation checks the boundary's packet |
| Firefox's deletion on a full disk | Expected to fail within 20 trials | **Weaker** than its first form, which had to pass; cea17701 had no such test. That is the rule for an open bug, and it is listed. The steps are the same, and Chromium must pass. In Firefox it also passes if every trial fails. At 3 passes in 13, all 20 pass by chance in under one run of 10^12 |
| `TestUndeliveredEventsSurviveLeaderFailoverUnchanged` | Accepts `usage` in `session.ended` | As strict: the other fields and the five events are exact, and the bodies must still be equal across the failover |
| `TestTokenFromBeforeARestoreOpensNoFile` | Its body is shared with a new test | As strict: the same commands and statuses |
| `TestJobsWaitForAQuietHostWithinOneBudget` | A deadline replaces the budget | As strict: the delays and the end are exact |
| The fixtures of `call`, `acceptance`, `localcluster`, `catalogtest` and the browser tests | Buckets, recording buffers and webhooks, off unless a test asks; moved helpers | As strict, with the same workloads |
| The API's and the schemas' tests; renames in `simulation`, `freezes`, `filestore` and `jobqueue` | More operations and types | Stricter, or the same |
| `files.test.ts`, `call-page-files.test.ts` | Confirms a cancellation; counts only the batch's durable outcomes | As strict: they follow the page, and the count is still exactly 30 |
| `call-recording.test.ts`, new | Waits for 8 of the camera's chunks instead of 10 of any kind, and requires 5 frames of the outage instead of 10 | **Weaker.** The old bound did not follow from its wait, and the new one does. It shows that the outage is filled, not how completely |
| `stills.test.ts`, new | Pauses the video after the photo, and the group call no longer waits for `healthy` | **A lighter workload**, to save CPU time. The assertions on marks are the same, but neither test now has marks beside running video |
| CI | A job is aborted when the hypervisor pauses it | **Weaker** for intermittent hangs. Two faults are fixed; see [the review](ci-queue.md#review-of-the-aborts) |
| `recording.test.ts` | Decodes the sound by its timestamps instead of concatenating its packets | Justified: the pictures were already placed that way, and the limits are the same. A late start of the sound still fails. **Weaker** in one respect: ffmpeg now fills a hole in the sound, so a hole no longer shows as an offset |
| `FuzzParseSegment`, new | The sizes need only differ by a multiple of the magic, which may now repeat; a doubled segment must parse | Follows the format. **Weaker than needed:** it allowed an error beside a complete result, and a skipped record whose size is a multiple of 4. It now compares the result with the input's bytes |
| `TestRecordedCallWithoutAGapUploadsNothing`, new | Links without loss | **A lighter workload**, but the test's premise: a lost packet can be a real gap. The bytes sent at 1% loss are bounded by another test |
| `call-page-background.test.ts`, new | Stops the browser's processes instead of freezing the page, and accepts any reason but the camera's | As strict for the text, which is still required after the silence. It no longer names the reason, and no test freezes only the page |
| `call-recording.test.ts`, `TestOnlyAbortedJobStartsAgain` | Opens the recording from the list; counts the probes | Stricter |

The reviewer of the last five rows changed that fuzz test and two other new tests, which no other model has checked. Neither of the two had failed, and their assertions are the same.
`stills.test.ts` waits for the camera before it requests a photo. The recording's acceptance test restarts its program after 2 s, because the estimates of two instances' clocks can overlap.

## The shortest freeze

A further model, which wrote none of these four changes, judged them.

| Test | Change | Verdict |
|---|---|---|
| `inspection.test.ts` | The record of an outage of 8 s must last 7.5 s instead of 8 s | Justified: the old bound was wrong. The timer starts with the command to the link, and pictures appear after that. The recovery tests of one CI run had gaps up to 192 ms shorter than their blackouts, so 0.5 s is an allowance and not an exact bound. Exactly two long records, with their sources, are still required |
| `operations.test.ts` | 5.5 s instead of 6 s | **Weaker than needed**, and restored. Its 6 s start only once the page shows a frozen picture, so the old bound follows. Ran: records of 8,512 and 8,535 ms |
| `stills.test.ts` | Waits for the preview's picture before the request | Justified, and as strict: `takePhoto` throws without a camera track, which the preview implies. The shutter still announces `ready` before its camera is open, and no test covers a request at that time |
| `TestRecordingHasThePicturesOfAnOutageInWhichTheProgramRestarted` | Restarts 2 s after the crash instead of at once | The same assertions on **a lighter workload**. The delay is the product's `ClockTolerance`. This test no longer covers an immediate restart, in which the new instance's pictures can replace the last ones. Read, not run |

That reviewer changed one test, which no other model has checked and which had not failed: `storage.test.ts` now listens for the page's reload before it restores the network, because a later listener can miss it.
The expected failure of `narrow-start.test.ts` is unlikely to pass by chance: the first of its four calls stalled in 13 of 13 runs.

## Changes after release 978e3fca

A model that wrote none of these changes judged them by reading.

| Test | Change | Verdict |
|---|---|---|
| The checker's owners of segments | Exempts what an SFU sends, and forbids the publication of an unknown file | The old rule was wrong for a prefetch. **Weaker than needed:** an SFU could send any number of unknown transfers. Now each transfer from an SFU needs an upload of another leg, for each of the device's stores. That counts IDs and does not derive them. It holds for 1,500 seeds of `TestUploadSeeds` and `TestRecordedSeeds`, which run a share of them |
| The checker's rules for a leave | In a recorded call, the technician's status and file segments may outlast it for any time | No earlier scenario records, so none is weaker. In the new ones, only the rule for frames binds that leg |
| `narrow-start.test.ts` | An expected failure at any stall in 30 s became a wait of 120 s for `healthy` | **Weaker.** The old test was right: it still fails in about one call of three, which suits neither a test nor an expected failure. The new one allows the stall that the old one showed. Unit tests cover the deferral of the spare connections |
| `routes.test.ts` | Waits for the roaming connection before the change of address | The same assertions on **a lighter workload**, which follows the product. No test changes the address while that connection is deferred |
| `TestOperatorsEndDuringAnOutageKeepsTheOutage` | Requires every picture up to the end, and none after it | Stricter. The old test required pictures from after the end, which was a leak |
| `TestIntervalIsReportedOnceDurableAndResumesAtAKeyframe` | Expects no keyframe request at frame 200 | As strict: the list is still exact, and follows the 3 s that the device now uploads after a gap |
| Two tests of recorded pauses, `TestTrackKeepsItsIDAcrossItsPublishersAbsence` | No longer expected to fail | Stricter |
| `TestFileOnAnotherLegLeavesTheVideoItsRate`, `TestVideoKeepsMovingWhileOnlyItsReportsQueueOnAFadingLink` | Shared helpers. The first one's legs share their plan every 5 ms instead of 20 | The same bounds |
| `video-encoder.test.ts` | The recording's encoder drops a frame only behind its new queue | As strict: the sequence is exact, and still has a dropped keyframe |
| The scenario library's test | 24 metrics instead of 23 | Stricter |
| The fixtures of `call`, `catalogtest`, `network`, `webrtc`, `gctuning` and the browser tests | A wall clock for calls with files, new parameters, moved helpers | As strict, with the same workloads |

No new real-time test asserts a duration. `group-survey.test.ts` only waits for conditions, but runs three browsers and is the most likely to time out on a busy host.
That reviewer wrote the count of deliveries, five tests of the prefetch and the fix in [the redaction](recording-redaction.md#a-pause-that-outlasts-its-sfu).
The old `narrow-start.test.ts` now runs in Firefox, as `narrow-start-firefox.test.ts`. Its first call stalled there in 21 of 21 runs. The reviewer read it: it has the old assertions, and both stalls are known issues again.
