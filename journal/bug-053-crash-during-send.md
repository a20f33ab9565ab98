# A crash inside SendSource bound the key to a false failure

**Found by** an independent model tester.

**Symptom.** After the restart, the transfer failed with "the source is missing", and its idempotency key returned that failure.

**Cause.** The offer reached the registry before the source's locator reached the disk.

**Fix.** `SendSource` holds the offer until the write of the state has returned. If that write fails, the transfer still starts and the
call returns the error, as documented. Attaching the source at the repeated call would have raced with the failure.

**Cost.** An offer leaves one state write later.

**Test.** `TestOfferWaitsUntilItsSourceIsStored`.
