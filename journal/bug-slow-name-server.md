# A restarted node never connected while a name server was down

**Found by** an independent model tester. Release bfc521f has it too.

**How it showed.** With the first of two name servers silent, a restarted relay reached no signaling node, and a restarted signaling node no relay.

**Cause.** The resolver asks its second server after 5 s. The lookup counted against a dial's timeout of 0.5 or 2 s, and was cancelled with it.

**Fix.** A dial that times out starts a lookup of its own. While those take 100 ms or more, dials use the latest answer and refresh it in the background.

**Rejected.** A longer dial timeout would slow the end of every partition. The peers' cache always answers first, which would delay each node that returns at a new address.

**Cost.** While lookups are slow, the first connection takes one of them longer, and a changed address up to two.

**Test.** `TestRedialsConnectWhileLookupsOutlastTheDialTimeout`.

The operator's commands had the same fault with their 4 s, and do not redial. They now dial once more, for up to 14 s, if the lookup timed out; see `TestDialOutlastsASilentNameServerButNotASilentNode`.
Peers already ask the further name servers themselves.
