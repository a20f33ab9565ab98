# A malformed filter lists every session

**Found by** an independent model tester.

**How it showed.** `GET /v1/sessions?subject=acme;jo` and `?search=50%` gave 200 with all sessions.

**Cause.** `URL.Query` discards malformed parameters.

**Fix.** Every operation refuses a malformed query with 400.

**Cost.** None.

**Tests.** `TestMalformedFilterIsRefusedInsteadOfIgnored`.
