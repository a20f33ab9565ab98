# A large session could not be ended through another node

**Found by** an independent model tester.

**Symptom.** `POST` and `DELETE` of a session with 1,900 files gave 503 whenever the result took over 250 ms between two nodes, although the session had ended.

**Cause.** The caller's repetition got a new nonce, which overtook the result on its own connection. The caller discarded the result and began again.

**Fix.** The repetition of a call with a large result is answered as a read. Accepting the late result at the caller instead would have left a valid nonce behind,
with which a delayed copy could take effect after the answer.

**Cost.** The leader keeps the ID of each call with a large result for at least 5 s longer, and confirms its leadership for each repetition.

**Test.** `TestRepeatedWriteGetsNoNonceThatCouldOvertakeItsLargeResult`.
