# A late listener missed the newest value of a topic

**Found by** an independent model tester.

**Symptom.** An application that added its message listener 4 s after `connect` got the reliable messages, but not a held pointer.

**Cause.** Only reliable messages waited for the first listener.

**Fix.** The newest value of each topic waits too.

**Cost.** One value for each topic until then.

**Test.** `web/test/unit/session-state.test.ts`.
