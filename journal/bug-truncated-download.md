# Firefox saved a truncated download as complete

**Found by** an independent model tester.

**Symptom.** The page was closed during a slow download. Firefox saved 15 to 21 MB of 150 MB under the final name.

**Cause.** Only the page's messages kept the service worker alive. Firefox stops an idle worker, and takes the end of its stream as
success despite the `Content-Length`.

**Fix.** Firefox downloads a temporary copy, whose size is checked and which needs no script. `waitUntil` was rejected, because its limit only
moves the failure. Such a download now also offers **Mark as saved**.

**Cost.** In Firefox, a download needs its size on the disk twice, and starts after the copy.

**Test.** "a download in Firefox is whole although its page closes and its service worker stops" in
`web/test/browser/call-page-files.test.ts`.
