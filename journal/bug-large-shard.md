# Small sessions grew a shard beyond what can be copied

**Found by** an independent model tester.

**Symptom.** Thousands of existing sessions each set an intent of 30 KiB. At 280 MiB the shard could be neither backed up nor copied. At 207
MiB its backup could not be restored.

**Cause.** The limit on growth exempted sessions below 32 KiB, however many there were. The limit on the body of a restore did not allow for
base64.

**Fix.** From 104 MiB, long intents and saved ranges are deferred for all sessions, and a session without peers gets none. A restore accepts
every shard that a backup can return.

**Test.** `TestSmallSessionsCannotGrowAShardBeyondOneCopy`.

## Joined sessions

Attempts, freezes and short intents of joined sessions were never refused, since calls need them. They are bounded for each session, but not for a shard.

**Fix.** At 384 MiB, ended sessions included, the leader proposes no command of a live session but its end. The largest mesh message is now 512 MiB, which holds that,
the outbox and the log. A larger message alone would only have moved the failure. A bound within 256 MiB would have stopped recoveries at 170 MiB, where they worked before.

**Cost.** In such a shard, calls keep their paths, as without a majority, but commit no recovery until ended sessions have been deleted.

**Test.** `TestJoinedSessionCannotGrowAShardBeyondOneCopy`.
