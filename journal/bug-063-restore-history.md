# Bug 63: a restore contradicts what was reported

**Found by** an independent model tester, at bfc521f.

**How it showed.** A running peer saw one attempt as `recovered` and then as `timed_out`. A gap of 17 s was posted again as 55 s. Another
call got `session.degraded` twice in a row.

**Cause.** The restored open attempt, open freeze and status were taken as current.

**Fix.** The SDK reports no second outcome for an attempt. A rollback discards the open freeze, which an expert that still sees it reports
again.

**Still open: the repeated status event.** Take two calls that were healthy in the backup and are dead after the restore. One was reported
as degraded before the disks were lost, and one was not. The restored state is the same for both, and no peer can tell them apart. Either
one gets a repeated event, or the other is never reported as degraded. A dead call must be reported, so the event repeats.

We also considered an event ID made from the session and its count of status events, so that the repetition is a duplicate which receivers drop. But if the lost
history had both `degraded` and `recovered`, the next real outage would get the ID of the first, and go unreported. An extra `recovered` before it would only repeat that event instead.

**Cost.** A freeze that was open in the backup is lost if its expert never returns.

**Tests.** `TestRestoredRegistryGivesAnAttemptNoSecondOutcome`, `TestFreezeThatWasOpenInABackupIsNotContinued`.
`TestStatusEventsAlternateAcrossARestore` is expected to fail.
