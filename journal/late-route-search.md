# A late call looks for its short route

**Problem.** A browser cannot gather candidates again. When the expert's short uplink got a new address beside a satellite uplink, and the field peer was on a satellite too, the
call moved to the two hops. Its picture moved, so no step was taken, and it stayed `degraded` with `video_late`.

| Option | Result |
|---|---|
| A ladder step for every late picture | Not built. A call that really has two hops would restart for ever |
| A spare path for every late call | Not built. The same calls would spend paths and admissions for nothing |
| A spare path if any earlier route was 250 ms shorter | A short sleep of the expert fakes such a route: `TestShortSleepLeavesTheRoundTripUnchanged` failed |
| A spare path if another uplink has had a route 250 ms shorter (kept) | Direct and relayed calls return. The wait starts at 3 s and six round trips, and doubles up to 4 minutes |

A relayed call gives up its standby to get a new path, which costs one admission each time.

## Three seeds of the simulation

- **7100317 ended with four paths, against a limit of three.** The checker was wrong. A spare direct path beside the active one stays on purpose, since files may use it for an unmetered uplink while
  the video does not. The limit allowed that beside one relay path, and had not followed the second standby. It now allows exactly that combination.
- **705624 of the device changes repeated a stale request every 100 ms.** The expert had a copy of an epoch that a restore had lost, and waited 2 s for its confirmation. A refusal under that epoch already proves that none will come, so the
  peer now makes the registry catch up at once.
- **22, after a new fault had changed all seeds, refused a later device.** Its predecessor had registered while the leader's wall clock was 7 s ahead. From format 5, starts are dated on the shared clock.
