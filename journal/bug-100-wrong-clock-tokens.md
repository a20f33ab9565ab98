# A node that started with a fast clock issued invalid tokens

**Found by** an independent model tester.

**Symptom.** For the first half second, tokens were dated 10 minutes ahead, and all nodes refused them.

**Cause.** The node signed before it had compared clocks, and during the 500 ms for which a difference must last.

**Fix.** A request for a token waits until another node agrees with the clock, a correction applies, or all members are heard without a majority.
After 3 s without any of these, the others count as down and the node uses its own clock.

The first version refused in that last case. A second model tester showed that this broke the promise of tokens without a majority. A node
that starts both alone and with a wrong clock therefore still issues wrong tokens; it has nothing to compare with.

**Cost.** A token can wait for the first 3 s of a node's life.

**Tests.** `TestFirstTokenOfANodeThatStartsWithAFastClockIsValid` and `TestNodeThatStartsAloneUsesItsOwnClockAfterWaitingForOthers`.
