# One I/O-free engine, and what its epoch fences

## Problem

Three programs need the same recovery decisions: the Go SDK, the browser SDK and the deterministic simulation. A second
copy would drift, and the failures that matter most (late callbacks, overlapping restarts) are ordering bugs that only a
replayable test finds.

## Options

| Option | Figures | Verdict |
|---|---|---|
| Go SDK and a separate TypeScript SDK | Smallest download | Recovery logic twice; the simulation covers one |
| One engine, `google.golang.org/protobuf` | 1,577 kB gzipped for a trivial WebAssembly module | Over the 1.2 MB budget before any logic |
| One engine, `encoding/json` | 912 kB | Little room, larger messages |
| One engine, `protobuf-go-lite` | 755 kB (572 kB with no codec) | Chosen |

## Decisions inside the engine

**Requests are derived, not remembered.** `Advance` computes from current state which requests should be outstanding,
one per purpose. A new epoch cancels them all, and those still needed reappear under it. The alternative, a callback
per reply that decides what to do next, is the structure that produces late-callback bugs.

**Files travel as unreliable datagrams that the engine paces and repairs.** On 20 Mbit/s, 60 ms and 1% loss, a stock
reliable pion channel reached 9.1% of capacity and an unreliable paced one 88.2%. On 10 Mbit/s and 600 ms the figures
were 1.7% and 86.0%. A tuned reliable channel also reached 86%, but its settings exist only in pion, and it needed 1.1
to 1.9 s after a blackout against 0.1 to 0.35 s. Datagrams also let every transport share one implementation.

**Probes are fenced by path, not by epoch.** After an outage the field peer is an epoch behind, because the expert
opened a wait attempt. If its first probe on the standby were discarded, the expert would learn of its return half a
round trip later: 300 ms over a satellite. A probe only shows that a live path delivers. It cannot mark anything
recovered, so accepting it is safe. Heartbeats, which do count as health, are fenced by epoch.

**A wait attempt is never extended by a write.** The first design extended a short deadline through the log. With 8,000
stalled sessions and a 2 s deadline that is 4,000 writes/s that decide nothing. Every attempt now has a 30 s deadline in
the registry, and peers end it earlier on evidence.

**Registering an instance is separate from admitting it.** If a takeover waited for admission, the old instance would
keep its authority for up to 20 s in a storm. Registration is one cheap write and fences the old instance at once. It
also lets one admission cover both peers' joins.

**Intent is stored as actions.** With whole snapshots ordered by (generation, sequence), a user who mutes on a new
device before it connects would overwrite a pause chosen on the old one.
