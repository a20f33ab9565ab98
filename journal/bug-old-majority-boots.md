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

**Still open.** An empty node follows an ID that is not configured at all, once no configured member has answered for 3 s. That lets a node with an outdated
member list rejoin, but the ID may belong to the earlier cluster. Removing the fallback is a fix left to try; such a node would then need a current list.
`TestEmptyNodeIgnoresAnEarlierClusterWithOtherIDs` is expected to fail.

**Test.** `TestEmptyNodeIgnoresConfiguredIDsOnOtherHosts`. Two tests beside it cover aliases.
