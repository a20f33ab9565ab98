# A source that changed through mmap was reported as sent

**Found by** an independent model tester.

**Symptom.** `send` exited 0 although the source no longer equalled the received file.

**Cause.** The check at completion compared the digest only if the modification time had changed. A write to a dirty mapped page leaves it.

**Fix.** That check always compares the digest.

**Cost.** One more read of the source before the sender reports the completion.

**Test.** `TestSourceChangeWithoutANewModificationTimeIsReported`.
