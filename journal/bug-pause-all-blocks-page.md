# Pause all on a large batch blocked the page

**Found by** an independent model tester.

**Symptom.** With about 700 unfinished files, the page's thread was blocked for up to 19 s, and the call stalled.

**Cause**, by reading. Each file's pause changes the settings, and each change rendered every unfinished row and the batch's row.

**Fix.** Both render at the first change, and then at most every 200 ms.

**Cost.** A row can show a change up to 200 ms late.

**Test.** `web/test/unit/throttle.test.ts`.
