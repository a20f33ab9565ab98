# Faults that leave Raft healthy and calls stranded

All figures are from five production nodes in one network namespace, with nftables dropping packets, on a busy machine.

## One broken link

Raft commits without one link, but a shard leader needs the admission leader, and a gateway needs every shard leader.

| Option | Result |
|---|---|
| Hand over shards that cannot reach the admission leader | Rejected. It leaves gateways and operator calls, and both ends would react |
| Forward only admission messages | Rejected. A node learns who leads from the leader's own announcements, so those need forwarding too |
| Forward all channels in the mesh | Chosen. Nothing above the mesh changes |

The intermediary is the first node that returns a probe. Rotating blindly would lose messages at a node with two broken
links, and would copy all traffic for a dead node to a third one.

Of 24 file copies started within seconds of the break, 4 never began on c525ea2 (8 s limit). Now all finish, the slowest
in 1.4 s, and forwarding ends within 3 s of the repair. The simulation replaces the mesh, so only
`TestJoinCrossesBrokenLinkToTheAdmissionLeader` covers this.

## A node without relays

It kept its 2 shards and stayed ready. Declining leadership whenever no relay is connected would stop every handover
in a cluster without relays, so nodes announce the state and compare. 4 s after the cut, the node leads nothing and is not ready.

## A removal with a second node down

`cluster replace` ran into its timeout. A working voter was removed only if all others worked, and any voter only after
its successor had joined, although the successor could be the dead node. Assigning around dead nodes cannot help with
five nodes, where each shard needs all of them. So a leaving voter now goes once a majority of the assigned nodes works
and the rest have been silent for 3 s. Four voters tolerate as many further failures as five of which one is dead.
The command now takes 6.3 s.
