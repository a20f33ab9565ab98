# One client took all of a relay's bridge connections

An independent model tester sent 512 connectivity checks with different user names. The bridge then answered no other client.

**Cause.** One check held a connection for 20 s, first come first served, and all clients share the ICE password.

**Fix.** A full bridge evicts from the source that has the most connections, an unfinished handshake first. A flood therefore displaces only its own connections. An established
connection yields only beyond the 64th of its source, so checks from forged addresses cannot end working bridges. A node had the same flaw: bridges could fill the 2,048
connections that relays also need, and now leave 512.

**Rejected.** A fixed limit for each address would refuse the browsers of a large site behind one NAT while the bridge is idle. A password for each client needs the client's name
in the check, which released browsers do not send.

**Cost.** One pass over 512 connections for each new one on a full bridge. A continuous flood can still displace the handshakes of clients at its own address, or, from forged addresses, any handshake.

**Tests.** `TestOneNetworkCannotTakeAllConnections` and `TestBridgesLeaveConnectionsForRelays`. `TestConnectionsAndTheirAddressesAreLimited` required that checks beyond the
limit get no answer, which was the bug. It now requires the same limit of the connections and addresses that are held.
