# Bug 14: a backup, a keyring and an acknowledged offer are confirmed before they are synced

**Found by** independent model testers, at bfc521f.

**How it showed.** After a power loss just after `cluster backup` had exited 0, only its temporary file existed. The example receiver lost an offer
that it had answered with 2xx, so `send` waited for good. `generate` and `rotate` wrote their files like the backup.

**Cause.** The library for atomic writes syncs the file, but not the directory after the rename. The example synced neither.

**Fix.** `durablefile.ReplaceFile` syncs both, and replaces the library. `generate` also syncs the directories that it creates, and the removal of retired
secrets. The example syncs its marker, the marker's directory and each directory that it creates. It has its own code for that, because a copied example
cannot import an internal package.

**Cost.** One more fsync for each generated file and backup, and two for a session's first offer.

**Tests.** On a real ext4 image that is shut down without a flush: `TestBackupIsPrivateAndSurvivesAPowerLoss`, `TestGeneratedFilesSurviveAPowerLoss`,
`TestAcknowledgedOfferSurvivesAPowerLoss`.
