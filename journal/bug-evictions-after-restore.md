# A restore raised the alert for lost webhook events

**Found by** an independent model tester, by reading.

**How it showed.** If a shard had ever evicted an event before its backup, `cluster restore` added all those evictions to `galewright_webhook_evicted_events_total`.
`GalewrightWebhookEventsLost` then fired, although the new cluster had lost nothing.

**Cause.** The metric follows each rise of the replicated count while a node leads the shard, and a restore replaces that count under a running leader.

**Fix.** The dispatcher's copy of the count starts at 0 with each restored state. The replicated count is unchanged.

**Rejected.** Ignoring a rise that follows an empty outbox needs no change in the registry, but would hide real evictions between two distant polls.

**Cost.** None.

**Test.** `TestRestoreOfABackupCountsNoEviction`.
