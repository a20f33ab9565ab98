# Half-joined sessions took every socket

An independent model tester started 24 short calls on nodes with 12 sockets in all. Three ran. Each socket then belonged to a peer whose partner was refused, and no call ran again.

**Cause.** The socket limit treated a session's second peer like any new session, so a free socket usually went to another first peer.

**Fix.** A peer that waits for its partner counts twice against further first peers. The gateway cannot tell first from second, so it marks the hello, and the leader refuses it
only if the session has no peer, as under latency shedding.

**Rejected.** A fixed reserve for second peers ends the deadlock, but in a long overload nearly all sockets would still only wait. Evicting a waiting peer makes it return as a
resume, which competes with joined calls.

**Cost.** A node holds half as many peers that wait alone.

**Test.** `TestFirstPeersLeaveSocketsForTheirSecondPeers`.
