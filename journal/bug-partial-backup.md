# A partial or empty backup replaced a complete one

**Found by** an independent model tester.

**Symptom.** `cluster backup` exited 0 with 24 of 48 shards. By reading, a scheduled backup just before a restore would also replace the
only backup with an empty one.

**Cause.** The shard count came from the first node that answered, which the cluster ignored because of that count. The shards then came
from a real member. Nothing compared a backup with the file that it replaced.

**Fix.** Backup, restore, remove and replace take their view from a node that knows a leader, which proves that the cluster accepts it. A
file is not replaced if one of its shards has held sessions and the new backup's never has. Comparing incarnations instead would also refuse
every backup after a successful restore.

**Cost.** To reuse a file name for another, unused cluster, move the file away.

**Test.** `TestBackupHasAllShardsAlthoughTheFirstNodeHasAnotherCount` and `TestBackupOfAClusterThatAwaitsItsRestoreReplacesNoEarlierOne`.

## A new cluster that is already in use

An independent model tester let an application server create a session in each shard of the new cluster. The scheduled backup then replaced the only file.

**Fix.** The manifest has the incarnation. A file of another one is replaced only if each of its used shards has been restored here, which the shard's state records.

**Cost.** An operator who abandons the earlier sessions must move their backup away. Files of earlier releases have no incarnation, and keep only the first rule.

**Test.** `TestBackupOfAUsedNewClusterReplacesNoEarlierOne`.

The comparison also skipped the shards that the new cluster lacks; `TestBackupWithFewerShardsReplacesNoEarlierOne` shows that.

## A surviving disk that is older than the backup

An independent model tester followed "the first case that applies", and forced a start from a node that had been down before the last backup. The scheduled backup then replaced the only copy of 100 sessions.

**Cause.** The procedure took any disk to be newer than any backup.

**Fix.** It now begins with a copy of the file, and prefers the newer source. The command is unchanged, and still replaces such a file.

**Rejected.** A refusal for sessions that the new backup lacks cannot tell a lost session from a deleted one once a shard's tombstones are full, as they are in a busy cluster.

**Test.** `TestBackupOfAnOlderStateReplacesNoNewerOne` is expected to fail.

**Later.** [Dated files](restore-without-guesses.md#backups) have since replaced all of these comparisons.
