# A new cluster closed every relay path before its restore

**Found by** an independent model tester.

**How it showed.** All nodes lost their disks, and a supervisor restarted them with their usual settings. Every relayed call froze until the operator had restored the backup.

**Cause.** Each new leader sent the relays its empty list of paths. A relay spares unlisted paths only for a lower term, and terms now start at the Unix time.

**Fix.** A shard that may await a restore sends nothing to the relays until it has been restored or gets a session. They keep paths with traffic without a lease.

**Cost.** The relays learn of such a shard one confirmation after its first session is created, which is during that session's join.

**Test.** `TestShardThatAwaitsARestoreLeavesTheRelaysPathsOpen`.
