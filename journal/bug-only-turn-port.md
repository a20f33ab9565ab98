# No browser call where only TURN's UDP port is open

**How it showed.** A firewall allowed the signaling nodes and UDP 3478. Two Go peers connected, but a field peer in a browser never did, and its network check said "Calls can work".

**Cause.** The field peer sends to the expert's relayed port from its own address, and a browser allocated only over TCP and TLS. Both checks took an answer to STUN for a working relay.

## The call

| Option | Result |
|---|---|
| Always allocate over UDP | Rejected: a fifth allocation and its checks in every call, for a rare site |
| Add UDP to the stream connection | Rejected: it needs the expert's replacement after 15 s, and a Go expert replaces nothing |
| Fail the path, and allocate on the next | Rejected: it costs an admission, and a wrong guess ends a setup that was only slow |
| Restart the primary connection with the TURN URL | Chosen, once the relay has answered and the expert's allocation has not for 1 s and three round trips |

A step of the ladder has only 2 s and ten round trips, so for a minute after a fallback new paths allocate at once.

## The check

After that fix the verdict was right for this site, but still wrong where UDP passes only STUN or only small packets, and TCP is closed.

| Option | Result |
|---|---|
| Require TCP or TLS | Rejected: it denies a site that works |
| Open the signaling bridge, which is DTLS on the same port | Rejected: it tests no TURN, and no stream |
| A credential that needs no session | Chosen. Its allocations reach only each other, so it is no open relay; two parties can share one for a minute at 96 kbit/s |

The command sends channel data to its own relayed address, on every transport. A page can only connect two peer connections, which costs two handshakes, so it tries one transport, and the others only after a failure.

**Tests.** `web/test/browser/turn-port.test.ts`, `TestDoctorDescribesTheNetwork` in `test/sites`, and `check_path_test.go` of the relay.
