# Joined calls lost their sockets to new ones during a long outage

An independent model tester filled all nodes to `max-sockets`, let new sessions wait, and cut the link of the joined calls for 128 s. Ten of 14 field peers then got no socket.

**Cause.** A silent socket is closed after 45 s, and its capacity was reserved for only 60 s more.

**Fix.** The gateway keeps a reservation for each socket that was closed after silence, which only that peer can use. Every 15 s it asks the shard's leader, which extends the
reservation while the session has joined, is neither ended nor `absent`, and has no other socket of that peer.

**Rejected.** A longer timeout only moves the failure. It would also hold capacity for every peer that has changed its address and continued through another node. Evicting the newest
session would break the same promise for that one.

**Cost.** One small message each way for each peer that is cut off, every 15 s. A full node refuses new sessions for up to 15 minutes after both peers of a call have vanished, and for 2 hours
while one waits. The reservations of a node are lost when it restarts.

**Tests.** `TestPeerKeepsItsSocketCapacityThroughALongOutage` and `TestAbandonedSessionLosesItsSocketCapacity`.
