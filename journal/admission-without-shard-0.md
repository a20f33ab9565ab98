# Admissions without shard 0

## Problem

The leader of shard 0 granted every admission. Three of its five voters that fail within 3 s stop that shard until one returns, and with it every join, rejoin and relay
allocation, also of the shards that still work. In a region's blackout with one more crash, that happens to about a third of the shards.

## Options

| Option | Without shard 0 | Why not |
|---|---|---|
| Each shard owns 1/24 of the budget, and lends it to the admission leader | 383/s, with priorities only within a shard | The limit is on whole grants in each second. At 4/s, twenty shards would own nothing. Each stopped shard withholds its part |
| A majority of *nodes* elects the admission leader | 400/s | Needs its own safe membership changes. The number of shards never changes |
| A majority of shards endorses a *node* | 400/s | Every crash of that node would cost a lease instead of an election |
| **A majority of shards endorses a *shard*** | 400/s, one queue | |

Only the last was built. Each shard has a record in its log of the shard that it endorses. Its leader confirms its own leadership twice a second, and answers the admission leader's requests with
a lease on that record, which ends 3.5 s after the start of the confirmation. A node that hears no endorsed admission leader for 2 s selects the first shard with a recent leader. The choice
stays when shard 0 returns, because a change back would stop admissions for another lease.

## Safety

1. A leader proposes another record only after all leases on the old one have expired, and issues none meanwhile. A new leader assumes that its predecessor has just issued one.
2. So no shard endorses two shards at once, and two majorities share a shard. Shard 0 breaks a tie.
3. Within the endorsed shard, leaders exclude each other as before.
4. Whenever an admitter gains a majority, its bucket starts again one burst in debt, as [after an election](admission-budget.md).
5. Before format 5 the leader of shard 0 needs no endorsement. It sends its first request only after its own shard has a record, which every later leader of that shard reads. No
   other shard writes a record before it has seen a request. A partition during an upgrade therefore cannot leave one admitter under each rule.

Leases are relative to the request, so only the rates of the monotonic clocks matter, within 1%.

## Results

Virtual time: nine nodes and nine shards on real replication cores, with a backlog at every admitter, and 1 or 40 ms between nodes. The time runs to the first second with 90% of the budget.

| Fault | Before | After |
|---|---|---|
| The admission leader crashes | An election | An election: 0.33 s |
| It crashes with two more voters of its shard | Until one returns | 3.5-4.0 s |
| Confirmations take 0.3 to 1.5 s at random | Most are void on arrival | Over 90% of the budget |

`TestBudgetHoldsThroughRandomFaults` begins with an upgrade from format 4, and then crashes, pauses or cuts off the admission leader, alone or with a majority of its shard.

## Saturated nodes

A confirmation was valid for 250 ms, or for 2.5 times the *fastest* recent one. On nodes short of CPU nearly all arrived void, so no rejoin was admitted, which fed the storm. After two void confirmations
the admitter now records a *long lease* in its shard. It then grants for 3.5 s after each confirmation, and a successor that finds the record waits that long. Ten seconds without a void confirmation clear it.

## A leader that runs but is not heard

In a run with 40,000 sessions, admissions stopped for 32 s. The admission leader's machine had timeouts on its mesh connections, yet it led shard 0 for 55 s without a break, so every node kept selecting that shard. Its logs do not show
whether the leases or its confirmations were missing, so an admitter now claims to be endorsed only with both. After 6 s without such a claim, while most shards have a leader, the nodes select a shard by their wall clocks, another every 6 s. That needs no
state and converges after any fault. Round numbers, as in a view change, would save up to one interval, but need messages between all shard leaders. With an admission leader that gets the others' messages 5 s late, admissions now stop for 4.5 to 9 s instead of for good.

The time does not count while most shards have no leader. Otherwise the survivors of a long outage would be rotating when the others return to the recorded shard.

## Wrong guesses

- **The change would take one lease.** It took 6.7 s. The substitutes that heal the other shards start 3 s after the crash, and each start makes its leader win an election again, which restarted the wait of rule 1.
  The core now reports when no other term lies between a node's two leaderships, and such a leader keeps its own expiry.
- **A lease of 3 s would do.** Two confirmations of 1.5 s, which an existing test requires to work, leave a gap.
- **The long lease would cost only at a failover.** With 40,000 sessions, admissions stopped for 4 s just as a rebooted node returned. Its start had made the admission leader win
  another election, after which it waited for its own long lease. A re-elected leader now waits only for what it had inherited.

## What is given up

Admissions need a majority of the shards. With most shards stopped, the others used to admit if shard 0 happened to be among them. Round trips to the majority of over 1.7 s leave gaps between
the leases. Each shard has one more heartbeat round in ten. An ID that the application chooses still decides its shard, and so does one from `galewright sessions create`, which generates it first in order to retry safely.
