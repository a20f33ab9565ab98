# A relay advertised a local address and was ready

**How it showed.** On the relay's machine its public name resolved to 127.0.1.1 or to a cloud's private address. It gave that address to peers, was ready and logged nothing, and no relayed call worked without TLS.

| Option | Result |
|---|---|
| Refuse a name that resolves to a private address | Rejected: that is what a private deployment has |
| Refuse it unless the address is in a trusted network | Rejected: a public cluster trusts its own network for a receiver, and a private one may trust only its peers' |
| Ask a public resolver or STUN server | Rejected: a dependency on a third party |
| Give peers the name | Chosen. Each resolves it as its own network does |

The relayed addresses stay private. They still name allocations, and the relay passes packets between two of them in memory, so the field peer's fallback to an allocation of its own
completes the call ([browsers](bug-only-turn-port.md) gained that too). A loopback answer is replaced by the listen address, since browsers drop such candidates.

With a trusted private network the URLs also have the address, because those peers may not know the name. A browser that reaches both allocates twice.

A literal address cannot be improved. If it is private while only public peers are allowed, or local while the relay is evidently not on the peers' machine, the relay is not ready.
It keeps serving, because private peers do connect without `trusted-network`, through two allocations.

**A fault of the test.** Its first version put each relay behind a NAT rule in the relay's own namespace, and 1 run in 10 failed: a third of the video was lost, and the network check got no echo.
The new route guard and the sites' NATs were suspected, but the guard refused nothing and the mappings were stable. The sites' routers counted the relay's packets as invalid. The probable cause
is a wrong checksum when this kernel translates a local UDP GSO message for a device without checksum offload. The test now has no such rule, and the private address simply leads nowhere.

**Left.** A literal private address beside a trusted private network looks like a private deployment, also if some peers are public. `doctor` at such a peer's site fails.

**Tests.** `TestRelayWhoseNameResolvesLocally` in `test/sites`, and `TestPeersGetAReachableHostOrTheRelayNamesTheCause`.
