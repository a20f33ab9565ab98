# Listing sessions, and holding ended ones

With 200,000 ended sessions, `sessions list` took up to 70 s and made every node refuse new calls. For each page, every shard
visited and sorted all its sessions on the Raft goroutine, and then returned a whole page, of which one part in 24 was used. An ended
session also kept its decoded state on five replicas and its soft state on the leader: 2.3 kB for 65 encoded bytes.

| Option | Result |
|---|---|
| List from a copy, on another goroutine | Rejected. It protects commits, but a page still costs all sessions |
| One ordered set by ID, and filters applied while scanning it | Rejected. The console's usual question, which sessions are degraded, would scan all ended ones |
| B-trees for each status and class of freeze duration, and by subject | Chosen. Each row is in at most four trees, and a filter selects whole trees |
| A trigram index for the substring search | Rejected. An ID of 26 characters would need 24 entries, more than the whole budget of 300 bytes. A search skips at most 400 rows of a tree in one call, and the caller continues it |
| Only the leader indexes ended sessions | Rejected. A new leader would decode all of them before it serves. Every replica indexes a session when it packs it |

Each shard is asked for its share of the page plus two standard deviations, and again only if it may hold more of the first rows.

`BenchmarkEndedSessionMemory` gives 266 bytes for a session of 53 encoded bytes, the same on a leader and a follower. A session that still
awaits a receiver's confirmation is not packed, because the leader's timeout needs its soft state.

## Finished transfers

Each save visited all of a session's transfers about six times, on every replica. The stored order had to stay, since
old replicas compute the same snapshots. Remembering only how long a prefix of the list is finished would fail behind one paused
file, so each session with transfers has a derived index. In `BenchmarkFileAfterFinishedFiles`, the four commits of a small file take
18 to 20 µs in a new session and 25 µs after 4,096 finished files, where each also deletes the oldest (two runs, load average 50).

## The size of a shard

A shard's limit of 64 MiB follows from one mesh message for a copy, and from the time that a snapshot holds the Raft goroutine.
Raising it for live sessions would need snapshots on another goroutine, which was not built. Ended sessions are only copied, so they
got 64 MiB of their own. The rest was the default of 24 shards, which also leaves half of 48 nodes without a leadership; `generate` now gives a
new cluster two for each node. A cluster that was created with 24 shards keeps them.

## Measured

Three four-core machines, 24 shards, 2,000 live and 200,000 ended sessions, 95 probe commits a second, one run each (`bench/signaling -ended-sessions`).
Commit p99 was 18.4 ms without a listing, 17.3 ms while `sessions list` ran in a loop (17 s each), and 23.7 ms with four console views at 20 times the
console's rate. A page took 13 to 15 ms, and a search without a match 263 ms. With 2,000 skipped rows a call, that search took 109 ms but raised commit p99 to 34 ms.

The driver's own `listing` phase shows a p99 of 65 ms, with a warning that the driver is overloaded: it holds the whole list in the process that times the commits. So the figure above
comes from the command line tool on another machine.
