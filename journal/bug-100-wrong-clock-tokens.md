# A node that started with a fast clock issued invalid tokens

**Found by** an independent model tester.

**Symptom.** For the first half second, tokens were dated 10 minutes ahead, and all nodes refused them.

**Cause.** The node signed before it had compared clocks, and during the 500 ms for which a difference must last.

**Fix.** A request for a token waits until another node agrees with the clock, a correction applies, or all members are heard without a
majority. After 5 s it gives 503.

**Cost.** A node that has heard no other since its start issues no token.

**Test.** `TestFirstTokenOfANodeThatStartsWithAFastClockIsValid`.
