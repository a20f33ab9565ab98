# A forgotten offline tab took the call

**Found by** an independent model tester.

**Symptom.** A hidden tab said "No connection" while its user called from another device. When it got online, it took the call and sent its camera.

**Cause.** It reloaded itself, and a page joins at once after any reload.

**Fix.** A page that could not load waits until it is visible before it reloads. A replaced tab still returns while hidden if a tab with a
bad link took its call, since that tab is then in front of it.

**Cost.** A hidden page does not start its call.

**Test.** "a page that could not load joins only once it is shown" in `web/test/browser/loading.test.ts`.
