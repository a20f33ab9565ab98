# An empty node joined the cluster that a restore had replaced

**Found by** an independent model tester, who tested the fix of [bug 9](bug-009-old-node-after-restore.md).

**Symptom.** A restore moved three IDs of five to new hosts, and their old hosts resumed later. A node that then started on an empty disk, and heard
those first, joined the old cluster. It was ready, answered 404 for confirmed sessions, and confirmed writes that the restored cluster never saw.
If the old hosts had rebooted instead, it joined the right cluster, but could keep connections to them and answer 503.

**Cause.** A sender counted as a configured member by its ID alone, and its announced address replaced the configured one. Connections also outlived
a change of address; see [K15](bug-k15-replaced-process.md).

**Fix.** A node without a topology accepts an assigned process with a configured ID only if it announces the configured address, or answers a message
that was sent there. The second condition keeps aliases working, such as a host name for an IP address. We rejected a wait for the configured hosts,
since a longer partition would outlast it.

**Cost.** An empty node whose configured addresses are all outdated no longer joins through those IDs. It logs a warning, and needs a current configuration.

**Test.** `TestEmptyNodeIgnoresConfiguredIDsOnOtherHosts`. Two tests beside it cover aliases.

## Other node IDs

An empty node still followed an ID that was not configured at all, once no configured member had answered for 3 s. After a restore onto other IDs, that
was the earlier cluster.

**Rejected.** Following such a sender only if its member list has all configured members would have kept the fallback. But a restore of seven nodes onto
three of the same hosts passes that check, and looks exactly like a node whose list names only three.

**Fix.** The fallback is gone. The node's readiness says that it hears nodes which are not configured.

**Cost.** An empty node whose configured members are all down waits for one. If all have been removed, it needs a current list.

**Tests.** `TestEmptyNodeIgnoresAnEarlierClusterWithOtherIDs`. `TestEmptyNodeRejoinsOnceAConfiguredMemberRuns` replaces the test that required the fallback.
Seeds 4 and 33 of `TestRandomFaults` removed every other initial node and then wiped node 1, so that test now configures one current member, as the manual requires.
Its faults, seeds and checks are the same.

## The signaling channels

Only replication's envelopes had the incarnation. An operator's call through an old node could therefore drain the new node at the same address, and a
resumed gateway could reach a new leader. Leader and gateway messages now have it too, at 9 bytes each. Requests for a node's counters still pass, so
that `cluster status` can name a member's foreign directory. `TestCallsOfAnotherIncarnationAreIgnored` shows it.
