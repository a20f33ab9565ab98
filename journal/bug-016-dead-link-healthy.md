# Bug 16: a dead link was healthy after a handover

**Found by** an independent model tester.

**How it showed.** A peer of a call without video got a new address while its link held packets for 12 s. The call healed, the link
failed 2 s later, and the peer showed `healthy` for 27 s. After a hold of 1.45 s, speech that was 1.5 s late often gave no `audio_late`.

**Cause.** The held connectivity check was the new route's only sample, and so its round trip. The timeout of heartbeats and files was
2.5 round trips, and a deadline never moved back once the true value was known. The delay of speech was its age less half of that round trip.
An earlier change had capped the round trip at 4 s, which only cut 27 s to 10 s.

**Fix.**

- The heartbeat timeout is always 1.8 s. Heartbeats do not wait for each other, so the gap between answers never depended on the round trip.
  Frames or heartbeats are always expected, so no estimate now delays the report of a dead link, on a really long route either.
- A file's deadline is computed from the present round trip, and falls with it.
- The delay of speech subtracts at most half of the shortest round trip among the last 32 probes, which span the change of route.

**Failed attempt.** The shortest probe of the whole call is no substitute for the last 32. One sample that a stopped clock had shortened made a
satellite call `audio_late` for good, in `TestShortSleepLeavesTheRoundTripUnchanged`.

The simulation had hidden the bug, since its change of address was only that of a NAT and kept the local route. The new tests replace the route.

**Cost.** None was measured. A minute at round trips of 1.3 s and 2 s has no false stall.

**Tests.** `TestHeldPacketsDoNotExtendTheDeadlines`, `TestLongRoundTripDoesNotExtendTheDeadlinesOfABlackout` and
`TestSpeechThatAHandoverHeldIsReportedLate` in `internal/harness/simulation`.
