# A frozen picture said "Live" behind the page's own question

**Found by** an independent model tester.

**Symptom.** While the question of **Delete**, **Cancel all** or **End call** was open, a picture that had not changed for 16 s was "Live".
A second window that took the call meanwhile saved nothing more.

**Cause.** `confirm()` blocks the page's thread, which renders the status and, in Firefox, the pictures. A replaced storage worker kept its
exclusive handles until that thread terminated it.

**Fix.** The questions are a `<dialog>` element. The storage worker closes its handles by itself when its Web Lock is stolen, which also
covers an application that blocks its thread in another way. Files can now arrive behind the question, so **Cancel all** applies only to those that it counted.

**Cost.** A script that drives the page must press **Yes** instead of accepting a native dialog.

**Tests.** The first two in `web/test/browser/page-robustness.test.ts`. Older tests now answer the page's dialog.
