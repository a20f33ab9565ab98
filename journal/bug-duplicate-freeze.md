# A freeze was recorded twice

An independent model tester let the technician's link fail for 8 s, return for 0.25 s and fail again. The expert closed, and returned 20 s later. The first freeze then had two records.

**Cause.** The field peer repeats the unreported freeze of the last heartbeat to a new instance. The registry compared it only with the latest record, which by then was the second freeze.

**Fix.** From format 4, it is compared with every record that the session keeps. That costs decoding up to 64 records for each reported freeze.

**Test.** `TestFreezeIsRecordedOnceWhateverFollowsIt`, where the link fails again.
