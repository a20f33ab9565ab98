# What routes, second standbys and freeze reports cost the servers

**Problem.** The full-scale flap gives only totals, and two equal runs differ by more than any of the three mechanisms costs.

**Method.** The load report now counts message parts by kind, commits, syncs, bytes and relay packets. Each mechanism was run
with and without, at the same time, twice: 3 signaling nodes and 3 relays with one thread each and disks in memory, `udp` at byte scale 0.01,
no files, and an outage of every session at 20 s. The second standby used 250 sessions that are all relayed, and the others 300 of which a
quarter are. The two mechanisms that have no switch were removed in a temporary build, because a switch would serve nothing else.

| | One freeze report | One second standby | One session's second uplink |
|---|---|---|---|
| Messages from peers | 1, of 81 bytes | 1 request and 4 signals, 0.8 kB | Under 1 more |
| Commits; admissions | 1; 0 | 2; 1 | 0; 0 |
| Bytes in each replica's log | 150 | 340 | 0 |
| Bytes between nodes; to peers | 600; 85 | 3,300; 1,300 | No change seen |
| CPU of all signaling nodes, ms | 0.6 and 0.0 | 2.8 and 2.5 | 0.7 and 0.8 more for an outage; nothing when steady |
| Memory of each signaling node | No change seen | 3 to 7 kB | No change seen |
| Relay allocations | 0 | 1 | 0 |
| Relay packets a second, steady | 0 | 1.3 | 5.6, or 12% more |
| Relay CPU, steady | No change | 1% more | 7% more |
| Relay memory | No change | 4 to 9 kB | No change seen |

The counts repeat within a few percent. CPU and memory are near the noise, so both runs' values are given.

In the 40,000-session flap that makes 8,000 commits for freeze reports, which is about one second's worth of saves, and 20,000 commits and
10,000 allocations for second standbys, once. A second uplink needs no allocation, because the
expert holds the allocation and each of the field peer's uplinks reaches it. Relay egress is 60% higher in the two-uplink flap but only 8%
higher here, so most of that is probably files that use both uplinks.
