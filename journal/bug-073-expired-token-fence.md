# Bug 73: with a refused token, the picture stopped at the seventh outage

**Found by** an independent model tester.

**How it showed.** The field peer could not renew its token. After six outages had healed, it stayed at an old epoch for
good.

**Cause.** A peer accepts the other's copy of a grant only a few epochs ahead of the registry's, plus one for each second
without a responsive node. Every socket counted as responsive from its opening until its refusal, which reset that time.

**Fix.** A node counts only once it has answered without a refusal.

**Cost.** A peer whose token is refused accepts a grant as far ahead as one that reaches no node, so its fence against a false copy is as wide.

**Test.** `TestPeerWhoseTokenIsRefusedKeepsHealing` in `internal/harness/simulation`.
