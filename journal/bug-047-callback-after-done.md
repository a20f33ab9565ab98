# Bug 47: a callback ran after Done

**Found by** an independent model tester.

**How it showed.** The expert closed while its decoder was blocked and a grant awaited adoption. When `Decode` returned,
`GrantAdopted` ran.

**Cause.** The decoded frame passed the epoch fence, which adopts a due grant, in a stopped engine.

**Fix.** A stopped engine adopts no grant.

**Cost.** None.

**Test.** `TestDecoderThatReturnsAfterCloseCausesNoCallback` in `internal/harness/simulation`.
