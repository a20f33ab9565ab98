# An empty registry ends sessions, and a restore revives them

**Found by** a review of the documents by a model.

**Symptom.** Peers that reach the new cluster before `cluster restore` end their sessions. A session that ended after the backup is live
again after the restore, and its tokens work.

**Cause.** A new cluster does not know that a restore will follow. The end of the session was recorded only on the disks that are lost.

**Fix of the first.** A shard that has never held a session tells the peer of an unknown one to retry. It answers finally once it has been restored, or once any shard
has a session that no restore created, since `cluster restore` is then refused. Restored shards do not count, because a restore fills one after another. Leaders
ask each other; with only its own shard to judge by, a peer in a small deployment could wait for days. A grace period would only have moved the failure.

A new session before the restore still ends the waiting ones. That is also exactly what a cluster without a backup sees, so the procedure keeps its listeners closed.

**Cost.** Without a backup, earlier sessions end at the first new session, not at once.

**The second has no fix.** The lost end is in no input of the restore. Ending every restored session, or
refusing every earlier token, would also end the calls that a restore is meant to keep.

**Tests.** `TestPeerThatArrivesBeforeTheRestoreKeepsItsSession`, `TestPeerWaitsUntilItsOwnShardIsRestored`, `TestSessionThatIsNotInTheBackupEnds` and
`TestFirstNewSessionInAnyShardEndsTheEarlierSessions`. The two acceptance tests of a lost registry now create a session in the new cluster.
`TestSessionThatEndedAfterTheBackupStaysEnded` is expected to fail.

**Later.** The second was [fixed later](restore-without-guesses.md#tokens): earlier tokens are refused, and peers fetch new ones.
