# Freeze trends merged relays whose IDs share 40 bytes

An independent model tester used the node names of a Kubernetes pool as relay IDs. The trend had one group for both relays, under a name that was neither's.

**Cause.** A freeze has at most 256 bytes, so the expert cut the ID to 40.

**Fix.** The expert ends a cut ID with a digest. The leader replaces that with the whole ID of a relay that it knows: in the trend always, and in the record if it fits. Raising the
limit was rejected, because IDs have no bound and released nodes refuse a larger freeze.

**Cost.** One digest for each long relay ID and freeze. A released expert still only cuts the ID.

**Test.** `TestFreezesNameRelaysWhoseIDsShareALongPrefix`.
