# Bug 66: a backup keeps an earlier file's mode

**Found by** an independent model tester, at bfc521f.

**How it showed.** A backup over a file with the mode 644 was readable by every user, although it holds relay credentials.

**Cause.** The library for atomic writes copies the mode of the file that it replaces.

**Fix.** The backup always gets the mode 600. Generated node files still keep a mode that the operator has set, since a service user may depend on it.

**Cost.** None.

**Test.** `TestBackupIsPrivateAndSurvivesAPowerLoss`.
