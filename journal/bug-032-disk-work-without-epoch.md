# A restarted peer did no disk work while the other was offline

**Found by** an independent model tester.

**Symptom.** A repeated `send` waited for ever for completed files, a verified file stayed unpublished, and finished transfers made new
ones fail with "too many unfinished transfers".

**Cause.** The transfer manager started no operation before its first epoch, which an instance gets only while both peers are online.
Checking a source, verifying, publishing and releasing need no other peer.

**Fix.** Operations no longer wait for an epoch. The store's takeover, not the epoch, excludes earlier instances. Only the stall timer
still waits. The limits count unfinished transfers, whether or not the finished ones have been released.

**Cost.** A receiver creates up to 64 empty partial files before its sender is online.

**Tests.** `engine/transfer_restart_test.go`.
