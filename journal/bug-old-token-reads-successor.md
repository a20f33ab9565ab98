# An old token read a later session with its ID

**Found by** an independent model tester.

**Symptom.** Once the later session had ended, a token of the earlier one got its update, with file names and metadata.

**Cause.** Only a registration compared the token with the tombstone, and an ended session is served without one.

**Fix.** The leader compares it before it serves any instance but the current one.

**Cost.** One comparison for each forwarded message.

**Test.** `TestTokenOfAnEarlierSessionDoesNotReadItsEndedSuccessor`.
