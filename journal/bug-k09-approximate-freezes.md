# Freeze records around restarts

Independent model testers and the simulation found records that are short, missing or marked `approximate` when programs restart. Of 2,000 seeds of
`TestFreezeRecordsMatchUnderRandomFaults`, 18 had an approximate record. In nearly all, both programs had died. Three causes could be removed.

| Cause | Change |
|---|---|
| The leader allowed for pictures until the expert's next instance, although the field peer had been replaced long before | That replacement ends the range too, and its rejoin commits it |
| The field peer saw the stall, but reached no node before it died | It stores that picture's date, and its next instance reports it. That costs two writes for each stall |
| A new leader that heard the expert's new instance before the field peer ignored that date | It moves the start back to it |

Twelve of 2,000 seeds remain; other changes had moved their timelines meanwhile. `TestLastPictureIsDatedThroughARestartOfBothPeers` shows the three.

## Missing and false records at a call's end

An independent model tester found the first three on real processes.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| A freeze of 3 to 11 s had no record if someone else ended the call while the expert was offline | The expert dropped its open freeze, and the leader still trusted its lease | The expert reports it. The registry cuts it at the session's end | `TestFreezeThatIsOpenAtTheEndIsRecordedOnce` |
| An expert that restarted in an outage and then left erased 28 s | It left that freeze to the leader, but its last report denied one | It reports the freeze if it knows the start, and otherwise keeps it open in its reports | The same |
| 22 s of moving picture were recorded after the expert had left without signaling | The leader built its last estimate before it read the report that came with the leave | It reads the report first | `TestFreezeIsRecordedOnceWhateverFollowsIt` |
| Stored freezes were lost if the expert returned after the end | An ended session registers no instance | The leader takes them from any instance of the last registered store | `TestStoredFreezesOfAnExpertThatReturnsAfterTheEndAreRecorded` |
| All but the newest unreported freeze were lost with a replaced device | The field peer kept one | It keeps all, and repeats each until the new instance's receipt | `TestFreezesThatOnlyAReplacedDeviceKnowsAreRecorded` |

The last test's change of devices took just under 1 s and was estimated at 1.1 s, which is within the tolerance but adds a record. It now takes 2 s longer, and also runs with seven freezes.

**A regression.** An independent model tester found that the second fix trusted a store before the registration. An expert that returned to its first device and left at once
recorded all the time on the second as a freeze. The record now waits for the registration, and still ends at the leave.
`TestLeavingOnAnEarlierDeviceRecordsNothingOfTheTimeOnAnother` shows it.

## The random test

It allowed two approximate records in 150 seeds, whatever their cause. It keeps that cap, and now allows the mark only if neither program survived the freeze with timely knowledge of the
last picture. A first attempt to remove marks trusted every start that the leader had confirmed, and recorded 3 s of moving picture behind a long queue: the
confirmation came from the same late heartbeat. Only a start that the expert announced itself now removes the mark, as in seed 829.

Seed 206 was the test's error: the picture returned 0.3 s before the run ended, and the report follows after 0.5 s. Such a run now lasts 5 s longer.
`TestFreezeRecordsMatchWhileNodeClocksStep` adds the omitted steps of the nodes' clocks. Nine of 800 seeds failed, all with a restart of the expert; see [Clocks](#clocks).
Both random tests now judge that combination, and draw a sleep that stops the expert's clock. They used to undo a node's clock offset by the best overlap with any gap, which
moved a right record into a longer gap in 3 of 1,400 seeds. They now choose the offset that brings its start and end nearest to one gap.
A witness must now survive the whole gap: in seed 896 the test took an expert that had lost power in a freeze for the witness of its own departure.
That seed, which is beyond the default 150, still fails: the test's first check counts an expert that returns much later as a survivor. The record is marked `approximate`, and is 1.5 s short.

## A leave without signaling, and an absence at the end

Found by independent model testers.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| The time from a technician's offline leave until its commit was a freeze | The expert knew of the leave, but measured until the registry's end | It stops at the leave, and continues if another device voids that | `TestLeavingWithoutSignalingRecordsNoFreeze`, `TestFreezeEndsAtALeaveWithoutSignaling` |
| The same, if the expert had no signaling either | The leader presumes that a silent expert waits | The field peer's report says that the picture moved at the leave, or that the expert confirmed it | The same |
| An expert that stayed away until the end had no record | Only its return recorded an absence | The session's end does too | `TestAbsenceThatLastsUntilTheEndIsRecorded` |

An independent model tester suspected the mirror case, and the simulation showed it: after the leave of an expert without signaling, the leader's estimate grew
until the session ended, and 43 s became an `approximate` record. The field peer knew of the leave and told nobody. The heartbeat that announces an expert's leave now describes
its last freeze. The field peer reports that after 0.5 s, and tells the leader to drop its estimate. `TestNoFreezeFollowsTheLeaveOfAnExpertWithoutSignaling` shows it.

The first version waited 3 s for the expert's own record, and an independent model tester showed that the freeze was lost if the field peer closed meanwhile:
`TestFreezeUntilAnExpertsLeaveOutlivesTheTechniciansProgram`.

Without any wait, the two reports would race whenever the expert has signaling.

**Cost.** A crash of the field peer in that half second can lose the freeze. If its report arrives before the expert's, the record stays `estimated` and has no routes. The leader still presumes a waiting expert, and marks the
record, if the leave reaches nobody, if its heartbeat describes a freeze over 1 s late, or if the field peer restarts.

## Freezes that only the field peer knows

The field peer used to pass an unreporting expert's freezes to that expert's next instance, one in each heartbeat. They were lost if the field peer restarted, if the new
device got no picture, or if there was no next instance. It now stores them and reports them to the registry itself, which removed the heartbeat's field and its receipt.
It waits until the expert changes stores, the call ends or it restarts, because the expert's own record has the routes, and the registry keeps only the first.

**Cost.** One write at the field peer for each freeze that stays unreported for 3 s. If such an expert does report after the call's end, the record remains the estimate, without routes.

**Tests.** `TestUnreportedFreezesOutliveBothPrograms`, `TestUnreportedFreezesOutliveANewDeviceThatGetsNoPicture`, `TestUnreportedFreezesOutliveAnExpertThatNeverReturns`.

An independent model tester found that a described freeze was lost if it ended under 3 s before the session, or at the leave itself. The field peer gave the expert those 3 s
to report it, but its instance ended first; after a leave it had also told the leader to drop its estimate. It now reports every described freeze at the receipt of its leave and at
the session's end, and leaves the estimate in place if the description came too late to be dated. `TestFreezeJustBeforeALeaveIsRecordedWithoutTheExpertsSignaling` shows both.
The cost: if that report overtakes the one of an expert with signaling, the record is `estimated` and has no routes.

## Just after an expert's return

Found by an independent model tester. `TestPictureAfterARestartIsNoFreezeWithoutTheExpertsSignaling` shows both.

| How it showed | Cause | Fix |
|---|---|---|
| An absence of 20 s was also a freeze, if the call ended within 0.6 s of the first picture on another device | That device knows of no absence, so its first freeze spans it. The field peer relayed that, and the registry subtracted only freezes | It also subtracts absences, including that of the open estimate |
| 25 s of moving picture were a freeze, if the expert lost signaling at its first picture | The leader ignored the field peer's later picture in a freeze that spans a restart | It takes that picture, and first records any absence |

**Cost.** If only the leader knew the start of that restart's freeze, and the expert never has signaling again, the freeze has no record.

Two leads of that tester were reproduced in the simulation. No fix was attempted, and their tests are expected to fail.

| How it shows | Test |
|---|---|
| An expert returns from an absence, and changes devices within 0.5 s of its first picture, before it has reported. The absence has no record | `TestAbsenceIsRecordedIfTheExpertChangesDevicesJustAfterItsReturn` |
| The technician's program is closed, so the session is absent, and the waiting expert is offline for over 15 s. The leader takes it to have left, and one freeze becomes two records with the right total | `TestFreezeIsOneRecordIfTheExpertGoesOfflineWhileTheTechniciansProgramIsClosed` |

## Clocks

The store, the leader's estimate and the earlier records were all dated by wall clocks, and are compared with each other. Nodes correct only differences above 10 s, and no step that they share.

| Option | Why not, or why |
|---|---|
| The new instance compares the cluster's time with its own wall clock | It cannot tell which of the two has stepped |
| The registry moves its dates when the leader sees a step | A new leader cannot see one, and recorded dates would change after their webhooks |
| **A clock that all nodes share and that never steps** | Chosen. Each node continues the oldest clock that it hears of. A record keeps the wall clock's lead for display |

Of 1,200 seeds with steps, 13 failed before and 27 records were approximate.

A browser's clock stops while its device sleeps. The sleep then had no record, and older unreported freezes were dated too late. The expert now inserts a possible sleep
as far as the next pong confirms it; a step of its wall clock alone inserts nothing. Nor does one before the first pong, which would confirm the correction of a slow clock too.

The first shared clock followed any lead of another node, so rounding to milliseconds advanced it without end. It now ignores leads under 100 ms.

A new leader also trusted that no picture had followed a stored rejoin, although the shard had had no leader for 30 s. Such a start is now unknown.

**Cost.** Each node sends each other node about 20 bytes a second. A report waits for one pong after a possible sleep.

**Tests.** `TestFreezeThatSpansARestartAndAStepOfTheNodesClocksIsExact`, `TestSleepThatStopsTheExpertsClockIsAFreeze`, `TestSharedClocksAgreeWhateverTheirStartsAndWallClocks`.

## Both programs die

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| Two freezes were one record although a heartbeat had left between them, as in seed 1318 | A new instance withheld its first picture's time for 0.5 s, so that the field peer would keep the earlier one | It does not wait if the field peer has none. The heartbeat also says whether the first freeze's start is unknown, so that the leader's estimate still supplies it | `TestHeartbeatSeparatesTwoFreezesAlthoughTheTechnicianKnowsNoEarlierPicture` |
| Both devices lost power after 61 s without signaling, and that minute of moving picture was part of a record marked `approximate` | Only the leader had a date | The expert stores its newest picture every 1.5 s while no node has answered for 4.5 s | `TestFreezeIsWithinTheToleranceIfBothDevicesLosePower` |

**Cost.** Those writes, in a working call without signaling. Such a record stays marked.

## Open

| Case | Argument | Test that is expected to fail |
|---|---|---|
| The expert dies milliseconds after the only picture between two freezes, which become one record | No disk or message differs from a run without that picture. Only a write before each such picture is shown could, and a crash after the write would then be wrong the other way. The record says what is known: it is `estimated`, and its start and end are those of the two gaps together. The random test joins such gaps | `TestFreezesAroundOnePictureThatNobodySurvivesAreTwoRecords` |
| The expert and every node restart in one freeze, and the nodes return with another wall time | No monotonic clock of the expert or the cluster spans the freeze. The expert's wall clock disagrees with the nodes', as it does when the expert's own has stepped, which is likelier after a restart. A surviving field peer could decide; see the failed attempts below | `TestFreezeThatSpansARestartOfTheExpertAndOfEveryNodeWithAnotherTimeIsExact` |
| Both devices lose power in a working call | The record is within 2 s, but must keep its mark. A run in which the expert's disk and signaling failed a minute earlier leaves the same disks and reports, with a minute more of pictures. An unmarked write every 1.5 s recorded 19 s of moving picture in one of 300 random runs for that reason. If signaling fails less than 4.5 s before the power, the start can be 3.5 s early; if the leader fails with both devices, it is unknown. Writing throughout every call would close those two, and was judged too costly | `TestFreezeIsExactIfBothDevicesLosePower` |

**Failed attempts at the second case.** The field peer survived, and the nodes returned 3, 6 or 30 s ahead or behind, with and without an earlier freeze. Ten of these 12 runs were wrong.

| Attempt | Wrong runs | Why |
|---|---|---|
| The expert prefers the field peer's age of the picture, which is monotonic, to its own store | 10 | The registry's open estimate has the old time too, and overrides the report |
| The registry also prefers that report to an estimate that the expert had announced | 7 | The expected-to-fail test's input becomes right, but not the others. After a step back, an earlier record seems to overlap the freeze and cuts it. After a step forward, the open estimate seems to precede it and becomes a second record |

Both were undone. A fix must move every date that the registry holds for the session, once, by a step that only a peer can state. If the field peer restarts too, no fix exists: a step
of the nodes' clocks by d leaves the same disks and readings as an outage that is d longer while both devices' clocks lose d.

**Why the third case keeps its mark.** Take the test's run, in which both devices lose power at T and the expert returns at T + 10 s. In a second run, signaling fails at T, no later write of
either device completes, pictures move until T + 9 s, and then the power fails. Every disk and every node is the same in both runs, and the freezes differ by 9 s, so no record is within 2 s of both.
More frequent writes change nothing, because the second run loses them too. Only withholding each picture until a write or a report is confirmed would separate the runs, and a slow disk would then freeze the call.
