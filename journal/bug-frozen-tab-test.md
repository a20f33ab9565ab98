# The inspection test failed now and then

**Found by** a model developer.

**How it showed.** The technician's page did not become `degraded` while the expert's tab was to be frozen: in 1 of 3 full runs, and 1 of 16
shortened ones.

**Cause.** Chromium fired `resume` 11 ms after `freeze`. The tab kept running, so the call was rightly healthy.

**Fix.** `freezeTab` freezes the tab again until that holds for 500 ms. The test also logs each status now.

**Failed attempt.** 48 freezes in a plain loop all held.

**Cost.** None.

**Tests.** `inspection.test.ts`, whose assertions are unchanged.
