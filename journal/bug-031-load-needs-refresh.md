# A change of address during loading needed a reload

**Found by** an independent model tester.

**Symptom.** The page said "The call cannot start", or stayed at "Loading 30%", although the link worked again.

**Cause.** The engine's download had no retry and no timeout, and the page reloaded itself only if its server had been unreachable. The page's
script, both workers and the audio worklet had the same fault.

**Fix.** The SDK repeats each load, with a timeout that doubles. A download that has begun is aborted only if it stays silent after its server has
answered another request, so a plain outage discards nothing. The page reloads after any failure to load, and an inline script does that for `call.js` itself.

Two surprises. Firefox can treat a truncated response as complete, so a syntax error counts as a failure of the network. And Chromium did not resume
the compressed module from its cache, even with a `Content-Length` and a strong entity tag.

A second tester found that a failed style sheet was not loaded again, and that the previous release's service worker can mix its cached files with
new ones on a slow link. The page now repeats that request, and reloads if its SDK has an older `API_LEVEL` or its markup is older.

A link that changed its address more often than the download takes still loaded nothing. The SDK now keeps the decoded bytes, and requests the rest as a
range. Browsers ask for a range only without compression, so it first restarts once, unless under a fifth is left. The page's server had no uncompressed
module, and now derives one. The joined module must match the SHA-256 that the build inserts; otherwise, as after an upgrade of the server, the download starts again.

**Cost.** A resumed remainder is five to seven times larger than its compressed form. A node that serves the page keeps about 6 MB more in memory.

**Tests.** `web/test/browser/loading.test.ts`.
