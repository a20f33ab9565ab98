# Bug 34: one freeze report empties every session listing

**Found by** an independent model tester, at bfc521f.

**How it showed.** One `record_freezes` request with a large negative `sent_at_ms` was applied. Every page of `GET /v1/sessions`
that held the session was then a 200 with an empty body, until the session's retention had passed.

**Cause.** Three mistakes. Validation clamped the peer's clock to 0, but dating used the raw value, which put the freeze after the
year 9999. `time.Time` cannot encode that. `WriteJSON` had already sent its status, and ignored the error.

**Fix.** The gateway refuses a clock outside 0 to 2^48 ms. A date that an earlier release stored is clamped to the range of RFC 3339,
in webhooks too. `WriteJSON` encodes first, and answers 503 if that fails.

**Failed attempt.** The check first stood in `Session.CheckRequest`, but the leader does not call that before every proposal. It cannot
stand in the state machine, because logs of format 3 hold such requests as applied.

**Cost.** None.

**Tests.** `TestFreezeReportWithAnImpossibleClockIsInvalid`, `TestStoredFreezeOfAnyDateIsEncoded`, `TestBodyThatCannotBeEncodedIsAnError`.
