# A concurrent `generate` restores a retired key

**Found by** an independent model tester.

**How it showed.** `rotate retire` and `generate` ran at once. Both exited 0, and the old key still worked.

**Cause.** Each read the keyring and wrote it back without a lock.

**Fix.** Both hold a lock on the cluster file. A keyring or backup that is a symbolic link is also changed at its target now; the link used
to be replaced.

**Cost.** None.

**Tests.** `TestConcurrentRotationsAreAllKept`, `TestLinkedKeyringIsChangedAtItsTarget`.
