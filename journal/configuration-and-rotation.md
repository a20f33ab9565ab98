# Configuration, node identity and rotation

## Problem

The node commands took only flags and read their keys once. A cluster of 42 nodes needed certificates made by hand and
matching member lists, and any change of a key needed a restart. Reading the TLS setup showed a further gap: the mesh
accepted every certificate of the CA, so a relay, which faces the Internet, could have joined the registry.

## Node identity

| Option | Result |
|---|---|
| Verify host names with `crypto/tls` | A client's roots are fixed in its `tls.Config`, so the CA cannot rotate in place |
| Verify host names in `VerifyConnection` | The callback gets no name when the dialed host is an IP address. It also does not tell relays from signaling nodes |
| Verify a role name in `VerifyConnection` (chosen) | Roots are read at each handshake, nodes may change address, and all pods of a StatefulSet can share one Secret |

The cost is that one signaling node can pose as another. It could before, because the mesh takes the ID from the hello.

## Reload

Nodes poll their files every 2 s and compare a fingerprint. SIGHUP alone would need a sidecar on Kubernetes, and a file
watcher must follow the symbolic-link swaps of Kubernetes and ACME clients. A certificate and its key share one file, so
no poll sees half of a pair. A node verifies its own new certificate against its new roots before it uses either.

A rotation has three explicit phases. With two, the first node to get a new key would use it before the others accept it.
The phase is an argument, so a repeated command is refused and does not advance the rotation.

Open connections never repeat their handshake, so a rotation test passes even with wrong certificates. The test therefore
restarts one node of each kind in every phase, while all others are still in the previous one.

## Rolling restart

Real processes and WebRTC calls, half of them relayed, each with 300 kbit/s of video and a 100 kB file a second. One run
each, on 32 cores that other work kept at a load average above 100.

| Nodes | Calls | Signal | Calls that left `healthy` | Longest frame gap |
|---|---|---|---|---|
| 5 + 3 | 24 | SIGTERM | 0 | 291 ms |
| 12 + 30 | 200 | SIGTERM | 0 | 797 ms |
| 5 + 3 | 24 | SIGKILL, to prove that the test can fail | 12 | 1,531 ms |

## Kubernetes

- One StatefulSet is simplest, but its pods' zones are unknown when the member list is written, so one zone could hold
  a shard's majority. There is one per zone. Their rolling updates would stop three nodes at once, so they use `OnDelete`.
- The first version used `/readyz` as the readiness probe. That was wrong: one shard without a leader would have removed
  every pod from the load balancer. `/readyz` is now the startup probe.
- A relay behind a cloud NAT cannot learn its public address from the downward API. An init container would need API
  access and a shell. `advertise` now accepts a DNS name, which TURN over TLS needs anyway.
