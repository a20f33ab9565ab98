# Bug 65: a token of an ended session works again

**Found by** independent model testers.

**How it showed.** A token from a clock that was 4 minutes fast created the session again after a retention of 10 s. So did any old token
after `session-retention` was raised.

**Cause.** Only the token's age kept it from creating a session, and nothing kept it from joining one that a new token had created.

**Fix.** In format 4, a deletion leaves a tombstone with the earliest issue time that later sessions of the ID accept. That is 5 minutes
after the end, or the deletion if that is sooner, and always after every token that the session has seen.

**Rejected.** Refusing every token that is one retention older than its session needs no state, but the documents let such a token join.

**Cost.** Up to 1 MiB for each shard, in memory and in snapshots, and a scan of it for each new session. A program that reuses an ID needs
new tokens. A tombstone is evicted after 65,536 later deletions in its shard.

**Tests.** `TestTokenOfADeletedSessionNeverWorksAgain`.

**A later lead,** that a short retention revives tokens when the ID is reused, does not hold with right clocks: the deletion follows the end by at least 5 s, and the tombstone
refuses everything before it. It holds for a token that no registration has shown, from a clock that is ahead by more than the retention. That token equals one that a right clock issues after
the deletion, so refusing it would refuse every new token for 5 minutes. The manual had promised that, and now states the bound.
`TestUnusedTokenOfAFastClockIsRefusedAfterAShortRetention` is expected to fail.
