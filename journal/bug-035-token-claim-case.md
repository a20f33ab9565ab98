# Bug 35: a claim named `Sid` or `Role` overrides the session or role

**Found by** an independent model tester, at bfc521f.

**How it showed.** A token with `{"role":"field","Role":"expert"}` joined as the expert and replaced the real one. An application's own
claim `Sid` selected another session.

**Cause.** The JWT library decodes with `encoding/json`, which matches field names without regard to case and keeps the last match.
The same held for `Exp`, `Iat`, `Nbf`, `Sub` and `Site`.

**Fix.** The payload keeps only the claims whose names match exactly, and then decodes those.

**Cost.** A token is decoded twice, once for each socket. A token that spells a required claim only in another case is now refused.

**Test.** `TestClaimThatDiffersInCaseIsIgnored`.
