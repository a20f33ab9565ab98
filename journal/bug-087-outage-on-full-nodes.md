# Joined calls lost their sockets to new ones during a long outage

An independent model tester filled all nodes to `max-sockets`, let new sessions wait, and cut the link of the joined calls for 128 s. Ten of 14 field peers then got no socket.

**Cause.** A silent socket is closed after 45 s, and its capacity was reserved for only 60 s more.

**Fix.** The gateway keeps a reservation for each socket that was closed after silence, which only that peer can use. Every 15 s it asks the shard's leader, which extends the
reservation while the session has joined, is neither ended nor `absent`, and has no other socket of that peer.

**Rejected.** A longer timeout only moves the failure. It would also hold capacity for every peer that has changed its address and continued through another node. Evicting the newest
session would break the same promise for that one.

**Cost.** One small message each way for each peer that is cut off, every 15 s. A full node refuses new sessions for up to 15 minutes after both peers of a call have vanished, and for 2 hours
while one waits.

**Tests.** `TestPeerKeepsItsSocketCapacityThroughALongOutage` and `TestAbandonedSessionLosesItsSocketCapacity`.

## A restart of the nodes

An independent model tester then restarted the full nodes. They lost their reservations and admitted the waiting sessions, and 18 of 26 joined calls got no socket again.

**Fix.** Once a second, and when its shards change, each leader announces the sockets that its sessions have or await. No gateway takes a new session while the sum reaches
its own limit times the number of nodes. Reserving only a share of the awaited sockets at each node would not protect the one node that has restarted.

**Failed attempt.** With only that, 10 calls were still displaced: the waiting peers' hellos arrived before any leader. A starting gateway now says that it lacks the
demand, and a leader whose own shards are within a factor of 8 of the limit leaves the hello for its repetition. Those hellos then all passed at once, and overfilled the
cluster by 4 sessions, so each node now takes only its share of the free capacity.

**Cost.** One small message a second between any two nodes. A node with a lower limit than the others refuses new sessions early. In a busy cluster, a new session
waits up to 1.7 s at a node that has just started.

**Test.** `TestJoinedSessionKeepsItsSocketCapacityThroughARestartOfItsGateway`.
