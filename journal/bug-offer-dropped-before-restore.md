# The example receiver dropped an offer while the cluster awaited a restore

**Found by** an independent model tester, by reading.

**Symptom.** The receiver had acknowledged an offer's webhook when the cluster was lost. The new cluster's API answered 404 until `cluster restore`,
so the receiver deleted its marker. The backup had no undelivered webhook, and the sender waited for good.

**Cause.** A 404 was taken as proof that the session had been deleted.

**Fix.** A 404 counts only after a node has accepted a peer's socket, which the restore procedure allows only after the restore. Keeping every such marker
would poll for each deleted session for ever.

**Cost.** One more dial and API request for an offer whose session is gone.

**Test.** `TestOfferIsRetriedWhileAnEmptyClusterAwaitsItsRestore`.
