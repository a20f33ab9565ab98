# An empty registry ends sessions, and a restore revives them (open)

**Found by** a review of the documents by a model.

**Symptom.** Peers that reach the new cluster before `cluster restore` end their sessions. A session that ended after the backup is live
again after the restore, and its tokens work.

**Cause.** A new cluster does not know that a restore will follow. The end of the session was recorded only on the disks that are lost.

**Fix.** None yet. Without a backup, the same empty cluster must tell peers that their sessions are over, so only the operator can say which
applies; the procedure does so by closing the listeners. The lost end is in no input of the restore. Ending every restored session, or
refusing every earlier token, would also end the calls that a restore is meant to keep.

**Test.** `TestPeerThatArrivesBeforeTheRestoreKeepsItsSession` and `TestSessionThatEndedAfterTheBackupStaysEnded` are expected to fail.
