# A working call of a large shard expires

**Found by** an independent model tester.

**How it showed.** With 8,400 connected sessions in one shard and an idle timeout of 20 s, the call whose ID sorts last ended as `expired`.

**Cause.** A sweep marked only the first 4,096 due sessions by ID, and two groups took turns. The test showed a second cause: with sweeps 2
s apart, each report could fall just before a sweep and arrive just after it.

**Fix.** The leader marks all due sessions, in as many commands as that takes. A peer that was heard within its lease counts as present.

**Cost.** One more commit for each further 4,096 sessions.

**Tests.** `TestSweepsMarkEveryPresentSessionOfALargeShard`.
