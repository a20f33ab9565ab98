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
