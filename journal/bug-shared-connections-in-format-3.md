# A rolling upgrade from bfc521f cut new nodes off from old ones

**Found by** an independent model tester. No release had the bug.

**How it showed.** With one of five nodes upgraded, 33 of 120 session reads gave 503 and new calls did not connect, while every node was
ready.

**Cause.** Nodes began to share one mesh connection among their channels at format 3. The released build has that format, but drops such
frames.

**Fix.** Sharing starts at format 4.

**Cost.** None.

**Tests.** `TestUpgradeFromPreviousReleaseStallsNoCall`. It watched only running calls, whose media needs no node, and passed. It now also
creates sessions through every node after each restart.
