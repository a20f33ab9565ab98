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
`TestFreezeRecordsMatchWhileNodeClocksStep` adds the omitted steps of the nodes' clocks. Nine of 800 seeds failed, all with a restart of the expert, so it does not judge that combination; see below. A sleep of the expert that stops its clock is still omitted, because nobody sees that time.

## Open

| Case | Argument | Test that is expected to fail |
|---|---|---|
| The expert dies milliseconds after the only picture between two freezes, which become one record | No disk or message differs from a run without that picture. Only a write before each such picture is shown could, and a crash after the write would then be wrong the other way. The random test joins such gaps | `TestFreezesAroundOnePictureThatNobodySurvivesAreTwoRecords` |
| Seed 1318 is like that, but a heartbeat did leave | A new instance withholds its first picture's time for 0.5 s. Sending it would, by reading, lose the first freeze instead of joining it, so nothing was changed. The random test fails such a seed | The same |
| A node's clock steps while a freeze spans the expert's restart, and the record is short, long or missing | The store and the leader's estimate are dated by the nodes' wall clocks, and the later date wins. Not fixed: the estimate would need the shard clock | `TestFreezeThatSpansARestartAndAStepOfTheNodesClocksIsExact` |
| The expert cannot report and changes devices, and the field peer restarts | The field peer could store what it relays; that was not built | `TestUnreportedFreezesOutliveBothPrograms` |
| The call ends before the new device has a picture | Relayed freezes wait for it, because a heartbeat has room for one freeze. No fix was tried | `TestUnreportedFreezesOutliveANewDeviceThatGetsNoPicture` |
| Both devices lose power in a working call | Nobody knows whether pictures followed the last report, unless the expert writes to disk throughout every call. A write every 1.5 s passed this test, but one of 300 random runs then recorded 19 s of moving picture without a mark, so it was dropped | `TestFreezeIsExactIfBothDevicesLosePower` |
