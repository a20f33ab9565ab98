# The test of two relays with one ID failed now and then

**Found by** an independent model tester, at bfc521f: 3 of 8 runs beside other packages, and 1 of 40 alone.

**Cause.** `relaytest.Start` waits until the relay is connected to every node. The test's second relay is refused, so that held only for an
instant of each redial, and the poll had to hit it. The product was right.

**Fix.** `TestSecondRelayWithOneIDIsNamedAndWaitsForTheFirstToStop` starts that relay with `StartWithoutWaiting`. Its three assertions are unchanged.

**Cost.** None.
