# A crash inside SendSource bound the key to a false failure

**Found by** an independent model tester.

**Symptom.** After the restart, the transfer failed with "the source is missing", and its idempotency key returned that failure.

**Cause.** The offer reached the registry before the source's locator reached the disk.

**Fix.** `SendSource` holds the offer until the write of the state has returned. If that write fails, the transfer still starts and the
call returns the error, as documented. Attaching the source at the repeated call would have raced with the failure.

**Cost.** An offer leaves one state write later.

**Test.** `TestOfferWaitsUntilItsSourceIsStored`.

## The same order in a browser

**Symptom.** The lead came from reading, and was reproduced by delaying the state's writes. A small file was delivered while the write waited, and the browser was killed. The next page
reported the file as failed, "the page closed before the file was copied", and as completed once it had reached the registry.

**Cause.** The page reports every logged import that the stored state lacks as failed, but the offer did not wait for that state.

**Fix.** The WebAssembly driver holds the offer until the first write that contains the transfer has returned. The module also releases it, because a cached
worker script of an earlier release would not.

**Cost.** An offer leaves one state write later. As in Go, it also leaves if that write fails, and `sendFile` rejects unless `localStorage` has taken the state.

**Test.** `web/test/browser/slow-store.test.ts`.
