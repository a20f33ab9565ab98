# A suspended tab blocks its file in the second tab (open)

**Found by** an independent model tester.

**Symptom.** The receiving tab's process is stopped, and the link is opened in a second tab. The call moves, but the running file saves nothing more until
the first tab runs again or is closed.

**Cause.** The stopped worker keeps its exclusive access handle, and no interface revokes one.

**Fix.** None yet. Chromium's shared mode `readwrite-unsafe` would let the old worker write after the takeover, which breaks the fence. A locked file cannot be
renamed or removed, so continuing in a copy needs a new naming format for the store.

**Cost.** None.

**Test.** "a second tab saves a file that a suspended tab still holds open" in `web/test/browser/page-robustness.test.ts` is expected to fail.
