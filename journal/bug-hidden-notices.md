# Firefox hid the call page's notices

**Found by** `group-survey.test.ts`, which failed in four of five runs, after it had passed 20 of 20 on an earlier build.

**Symptom.** In Firefox, a group call's page showed neither its participants nor "not end-to-end encrypted". The notice of a recording is in the same container.

**Cause.** `#notices:not(:has(> :not([hidden], :empty)))` hid the container while it had nothing to show. The elements had their text, but Firefox kept the container hidden; Chromium showed it.
We did not find out which change exposed this. The first guess, a lost list of participants, was wrong.

**Fix.** The rule is gone. **Cost.** 12 pixels of height on a desktop, and 6 on a phone, while there is no notice.
