# Upgrading the registry when commands change meaning

Peer protocol 2 changes how several commands apply. Replicas that apply one log by different rules diverge silently,
and a node of c525ea2 panics on a command of another format.

| Option | Result |
|---|---|
| Migrate each disk at its start | Rejected. The uncommitted tail of a log may commit later, and still needs the old rules |
| Negotiate the format, and switch when all members have it | Rejected. The leader would need both rule sets for proposals too, and both peer protocols. No call survives the upgrade anyway, since all peers change |
| A format on each command; nodes of different formats ignore each other | Chosen. The old rules remain only as branches in the state machine |

A disk is marked with the new format when its first replica starts, not when the process does. An operator who begins
a rolling upgrade out of habit thus gets one node that is not ready and says why, and can put the old binary back.

Checked with three production nodes of each release: the lone new node stayed not ready while the old two served; it
rejoined on the old binary; after stopping all, the new cluster was ready in 1.1 s with identical transfers; the old
binary then refused the disk; an old `send` exited with "protocol_version is 1, expected 2".

`TestFormat1LogsReplayExactly` replays 6,700 random commands of c525ea2 and compares the state after each.
`FileInfo.Validate` and `ValidateRequest` run inside the state machine, so a new limit on requests belongs in the gateway.

## Peers that are ahead of the registry

After older copies of all five disks were put back during a transfer, both peers of c525ea2 went on until the run
stopped them 15 s later: they ignore lower versions, and the registry rejects their epoch.

| Option | Result |
|---|---|
| Raise the session's counters and make both peers rejoin | Rejected. The registry may have lost a mute, a cancellation or a replacement of an instance. Each needs its own repair from peer state, in code that almost never runs |
| End the session when a peer's version or epoch is higher | Chosen. The engine needs no new state. In the same run both peers exited 2.4 s after the nodes started, and the sender reported its file as failed |

The comparison alone is not exact, because the session's own commits can catch up with the peer's version. The first
test found a case: the ending itself took the version that the peer knew, so the peer was sent nothing. Such a session
now always sends its whole state. When the operator declares the loss, each session also skips a range of versions and
epochs, up to the wall clock, and a value in that range proves a lost commit. A fixed step would repeat if one backup
were restored twice.

## Rolling upgrades, from format 2 on

The upgrade to format 2 stopped every node. Devices in the field cannot follow within a minute, so the option that was rejected
above became necessary. It is cheaper now, because peer protocol 2 stays and only a few commands change.

| Option | Result |
|---|---|
| Each shard's leader raises its format once its own replicas have it | Rejected. A replica can move to an old node afterwards, so membership changes would need the same check, and a leader could not assume anything of the gateways |
| A version in the replicated topology, as etcd has | Rejected. A node can receive a command of the new format before it has applied the topology that announces it, and its disk must refuse the old release by then |
| Every envelope carries the format in use and the latest that its sender has. The topology's leader raises the format when all members are heard with a later one, and it spreads with the envelopes | Chosen. The disk's mark is in the same write as the first entry that needs it. The old release already ignores envelopes of another format, so it never sees a command that it would panic on |

The format is thus that of the cluster, not of a shard. Only the topology's leader and a bootstrap may raise it. A node that is being
added lists itself and one member, and would otherwise raise the format on that evidence and cut off the rest. A member that is down
blocks the raise, because it may come back with the old binary.

Restoring a backup is a command too. A new replica would have accepted a backup of format 3 that an old one rejects, so a
restore is limited to the format of its own command. `TestFormat2LogsReplayExactly` replays 24 random logs that a457f88 wrote, with
freezes, sweeps and events, and compares the snapshot after each command.

`TestUpgradeFromPreviousReleaseStallsNoCall` builds a457f88 from the history and rolls five nodes and three relays under eight calls,
one for each pairing of releases and kind of path. A signaling node was gone for 8 to 90 ms and ready 0.2 s later. With `-trimpath` the old
release shared no compiled package with the build cache, and its build took a minute.
