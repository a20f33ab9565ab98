# A third relay path

## Problem

In `server-loss.yaml` a third of 30 relays fail at once, and the p99 excess freeze of relayed calls should be 1 s. On virtual time, without a queue, a call that loses both of its relays freezes for 1.1-1.3 s beyond
the floor, and 1.8 s on a satellite link: 1 s until the relay counts as lost, then a commit and a handshake. But 10.3% of the 10,000 relayed calls lose both, and the leader has 280 admissions a second
while the dead relays' [shares](relay-tickets.md#shares-that-expire) are withheld. The call at p99 so waits over 3 s for the budget. A faster ticket path or admission cannot change that; only fewer frozen calls can.

## Options

| Option | Calls that lose all paths | Wait for admission at p99, by arithmetic | Further allocations | Verdict |
|---|---|---|---|---|
| Two paths | 1,030 | 3.3 s | | Before |
| The relays own only half of the budget | 1,030 | 2.7 s | 0 | Halves the budget of a signaling outage |
| Replace a relay after 0.5 s of silence | 1,030 | 3.3 s, which starts 0.5 s earlier | 0 | Not built. Late reports of busy relays have caused a [cascade](second-standby.md#a-cascade) |
| **Three paths** | 296 | 0.7 s | 10,000 of 50,000 | Chosen |
| Four paths | 77 | None: under 1% freeze | 20,000 | Not built. It meets the target only while at most a third fail, and replacing the lost paths takes over 80 s of the budget |

The third path has the lowest admission class, and needs six relays: in a smaller fleet, two paths already cover a third of it. A cluster with regions keeps two, because those are in independent failure domains.

## Results

Real processes on 16 cores of a quiet machine: 1,000 relayed calls with the links of `server-loss.yaml`, 18 relays of which 6 fail, 40 admissions a second, `--byte-scale 0.01`. That keeps the scenario's ratio of relayed calls to
budget. Each build ran four seeds, and every run was valid.

| | Two paths | Three |
|---|---|---|
| Calls that stall | 91-123 | 18-40 |
| p99 excess freeze, s | 4.2-5.0 | **1.4-2.1** |
| Longest, s | 4.5-5.4 | 2.1-4.3 |
| Sum of the waits for admission, s | 121-209 | 0.3-15 |
| Median overhead ratio before the fault | 1.086-1.087 | 1.087 |
| CPU time of all processes, for two seeds, s | 1,831-1,913 | 1,865-1,881 |

The target of 1 s is missed. What remains is the second in which the loss is detected.

**Earlier peers.** With six relays, an expert of cea17701 kept two paths, and its field peer worked with three, through a restart of all nodes and relays. That was one run: on a machine that pauses, the link looks fading, so no
real-time test waits for the third path.

**Browsers.** One call in each browser ran with the limit lowered to three relays, on a busy machine. The third path is three more peer connections in Chromium (nine instead of six), and two in Firefox. Just after it had opened, the
field peer's engine sent 2.4 and 4.6 kbit/s on it, without ICE's checks. With the nodes and two relays killed, the video continued on the remaining path. The browser tests have no cluster of six relays.

## Fading links

The first version added the path to every relayed call after 3 s. In `everyday-links.yaml`, with 400 relayed calls and six relays on virtual time, the median excess freeze rose by 2-4% on all three recordings, and the p99 on UMTS from
5.6 to 7.0 s. Each pause probes every route, and the probes wait in the link's queue. The path is now added only after 15 s of evidence on a link that is neither fading nor narrow.

That rule helps only in part, because a recorded link has steady periods too. On virtual time, all of 90 calls on steady links got the path, but so did 18 of 30 on UMTS and all 30 on AT&T. With five and with six relays, their
median excess freeze was 1.52 and 1.87 s on UMTS, and 3.12 and 3.17 s on AT&T; the p99 on UMTS was 8.2 and 5.5 s. That is one seed, so a small cost probably remains. Dropping the path when the link fades would remove it, but
a pause of a peer's machine looks like a fade. The table above precedes this rule. With it, two of those seeds had a p99 of 1.6 and 2.2 s, and 30 and 38 calls stalled.
