# A hidden tab could resume a call long after its replacement

**Found by** an independent model tester, as a lead from reading. It was not run in a browser.

**Symptom.** A second tab takes the call, and its link is refused much later. The first tab then reloads unseen, and joins with its camera and microphone.

**Cause.** That reload undoes a takeover by a bad link, but every refusal triggered it.

**Fix.** A tab that has run the call announces no refusal. The first tab keeps its **Continue here** button.

**Cost.** After such a refusal no tab continues the call until the user presses that button.

**Test.** `web/test/unit/tab-takeover.test.ts`.
