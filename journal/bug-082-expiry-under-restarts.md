# One node's crash loop stopped all expiry

**Found by** an independent model tester.

**Symptom.** While one node of five restarted every 3 s, no idle session expired and no ended one was deleted, in any shard.

**Cause.** A restart begins a new term in each shard of the node. Every term started the sweep interval anew, and dropped the time that had passed.

**Fix.** Every replica counts, on its monotonic clock, how long the shard has had a leader since the last sweep, and a new leader continues from there. Time without
a leader still does not count, since no peer can be heard then. A term sweeps no earlier than after 500 ms, so that it knows the connected peers first.

**Cost.** None measurable. Terms that are all shorter than 500 ms still postpone expiry.

**Test.** `TestSessionsExpireAlthoughEveryTermIsShorterThanASweepInterval`.
