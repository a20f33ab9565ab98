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

## The unused token of a fast clock (open)

**Failed attempt.** A tombstone that always covers the 5 minutes after the end passes that test. It fails `TestTokenOfADeletedSessionNeverWorksAgain` instead: with right clocks,
a token that is issued after the deletion is refused for its whole lifetime, as "of an earlier session". That trades a rare wrong answer for a common one.

**No fix is possible.** A session ends at time 0 and is deleted at R, the retention. In execution A, an issuer whose clock is ahead by L > R signs a token just before the end, and nobody uses it.
In execution B, a right clock signs a token at L, for the next session of that ID. Both have the same claims and signature, and no node has seen either before it is presented, at L or later.
The manual promises that B's token works, so A's does. The same holds for a lead of over 5 minutes with any retention, because a token that is dated that long after the end counts for the next session.

- Refusing a token until its `iat` has passed only postpones A to L.
- Keeping each session for at least 5 minutes ignores the configured retention, and moves the failure to a clock that is ahead by more.
- The lead of the tokens that the session has used says nothing about another issuer, or about a clock that stepped afterwards.
- A claim that names the session's creation would separate them, but an issuer may sign before the session exists, and the released ones sign no such claim.

An application avoids the case by never reusing an ID. The nodes' own tokens have the cluster's time.
