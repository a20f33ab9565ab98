# Freeze records around restarts

Independent model testers and the simulation found records that are short, missing or marked `approximate` when programs restart. Of 2,000 seeds of
`TestFreezeRecordsMatchUnderRandomFaults`, 18 had an approximate record. In nearly all, both programs had died. Three causes could be removed.

| Cause | Change |
|---|---|
| The leader allowed for pictures until the expert's next instance, although the field peer had been replaced long before | That replacement ends the range too, and its rejoin commits it |
| The field peer saw the stall, but reached no node before it died | It stores that picture's date, and its next instance reports it. That costs two writes for each stall |
| A new leader that heard the expert's new instance before the field peer ignored that date | It moves the start back to it |

Twelve of 2,000 seeds remain; other changes had moved their timelines meanwhile. `TestLastPictureIsDatedThroughARestartOfBothPeers` shows the three.

Two kinds are open, each with a test that is expected to fail. If both devices lose power in a working call, nobody knows whether pictures followed the last report
(`TestFreezeIsExactIfBothDevicesLosePower`). Only a write each second of every call could tell, and that was not built. And freezes that only a replaced device knows are
lost with it (`TestFreezesThatOnlyAReplacedDeviceKnowsAreRecorded`).
