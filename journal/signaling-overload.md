# Overload below the socket limit

## Problem

Twelve four-core machines, whose traffic passed a user-space tunnel, carried 100,000 sessions on 12 processes with a
recovery p99 of 0.41 to 0.63 s. Then 160,000 were offered to 24 processes on the same machines, which collapsed near the
end of the joins and did not recover. The network saturated at about 180,000 TCP segments a second per machine, probably
including the tunnel's own. 64,000 sessions were healthy, save p99 was 10 s, and there were 390 elections and 200,000
`UNAVAILABLE` replies a machine. Nodes kept accepting sessions, because none had reached `max-sockets`.

## Network saturation

Six production nodes ran in network namespaces, each receiving at most 8,000 packets a second through a 100 ms queue
(`tc qdisc add ... stab overhead 10000 tbf`). `bench/signaling -join-wait 5s` offered 24,000 sessions at 400 a second, and
flapped a fifth of those admitted. One run each, on 10 cores of a shared VM; each row adds to the previous one.

| Rule | Healthy before the flap | Elections, with bootstrap | `UNAVAILABLE` | Recovery p99 |
|---|---|---|---|---|
| None (the drivers also lagged by seconds) | 402 | 298 | 99,400 | The flap did not end |
| Refuse for 10 s when p90 is 150 ms above the baseline for 2 s; space the retries; suspend the attach timeout | 13,411 | 31 | 2,139 | 7.0-7.8 s |
| 100 ms; a slower baseline; a cooldown from 15 s that doubles; saves delayed by 1.5 s | 12,780 | 14 | 0 | 0.9-1.0 s |
| 3 s instead of 2 (chosen) | 12,783 | 13 | 18 | 1.2-1.3 s |

The first rule stopped the collapse but left no capacity for a flap: its baseline rose by 10 ms a second, accepted the
standing queue as normal, and admitted more. Delaying saves halves their rate and frees that capacity.

## CPU saturation

Three nodes shared two cores, with the same offer. The host was about half as busy in the first run, which favors it.

| Rule | Admitted in 65 s | Recovery p99 |
|---|---|---|
| None | 23,528 | 2.9-3.0 s |
| Overload after 2 s | 6,652 | 0.2 s |
| After 3 s (chosen) | 9,523 | 1.0-1.1 s |

So the rule is conservative when the joins' own handshakes saturate the CPU. Refused sessions kept joining afterwards.

## The same machines with shedding

Of 160,000 sessions offered to 24 processes, 113,000 were healthy, with 61 `UNAVAILABLE` replies in all and 100 elections,
about half of them at bootstrap. A flap then recovered with a p99 of 1.8 to 2.2 s, so the nodes shed slightly too late
for a 2 s deadline. On two-core machines they shed early instead: at about 2,600 sessions a node, with 70 to 110 joins a
second each. 40,000 sessions on three-core machines joined at 900 a second without a refusal. The run of 100,000 on 12
processes was not repeated.

## Choices

- **A baseline for each leader.** A fixed threshold would lock out a cluster whose sites are far apart. Most leaders must
  be slow, and only answered requests count, so one slow disk, a lost node or a leaderless shard sheds nothing by itself.
  Unit tests cover a slow leader and a longer route; no run with real faults was made.
- **The leader decides what is new.** The hello cannot tell a new session from a new device in an existing one, and
  refusing each socket independently would fill a node with sessions that have one peer.
- **Retries are spaced.** With a fixed 10 to 20 s, 80,000 refused sessions would make 10,700 handshakes a second.

## What remains

Latency rises only near saturation, and no session is ever evicted, so lasting excess demand still adds a few percent
after each cooldown. A cluster without joins, saves or recoveries has no samples. The save delay was measured only with
the benchmark's peers; the SDK counts a node's silence during a transfer toward replacing its socket.
