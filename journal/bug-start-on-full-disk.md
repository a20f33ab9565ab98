# A node that started on a full disk answered nothing

**Found by** an independent model tester.

**Symptom.** `/livez` and `/readyz` timed out, and SIGTERM had no effect.

**Cause.** Opening the log waits for space, and came before both the admin listener and the wait for a signal.

**Fix.** The probes answer from the beginning, and other requests wait for the start. A signal abandons a start that is still blocked 5 s
later.

**Cost.** A start that is only slow is also abandoned 5 s after a signal.

**Test.** `TestProbesAnswerWhileTheLogCannotBeOpened` and `TestNodeStopsWhileItsLogCannotBeOpened`.
