# Bug 15: the example receiver drops an acknowledged offer during a signaling outage

**Found by** an independent model tester, at bfc521f.

**How it showed.** The receiver was still connected after an earlier file, and lost signaling. It answered the next offer's webhook with 2xx,
disconnected as idle and deleted its marker. `send` waited for good.

**Cause.** A webhook only restarted the idle timer. Nothing showed that the connection had ever learned of that offer.

**Fix.** An offer is settled only by a connection that starts after it, and that has had a grant and a transfer report. One that arrives during a connection
causes another. A connection that ends as `unauthorized` also dropped the marker, and is now retried.

**Cost.** One more connection after a batch, which lasts two idle timeouts.

**Test.** `TestOfferDuringASignalingOutageIsReceivedAfterIt`.
