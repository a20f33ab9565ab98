# Absent sessions, drains and restore

## Absent or degraded

Abandoned tabs stayed degraded for 24 hours and raised the alert. But a region that is cut off is silent too.

| Rule | Why not, or why |
|---|---|
| Absent when a lease expires | Hides a regional outage after 5 s |
| Absent on a WebSocket close frame | A killed process and the Go SDK send none |
| **Absent if the other end closes within 5 s of a message; otherwise after 15 minutes, or 2 hours while a peer waits** | Chosen: a close that arrives shows a working network. The two timeouts are judgement, not measurement |

A proxy that dies closes every socket in the same way, so a second alert watches the number of working sessions.

Releasing the relay paths of absent sessions would not have fixed drains: among thousands of sessions, one has always gone
silent within the last 15 minutes. Releasing those of degraded sessions would cut calls that lack only signaling. The
relay knows better than the registry, so a drain now ignores paths without traffic for 15 s. With a killed call on the
relay, `cluster drain` took 0.5 s; such a path used to hold a drain until its timeout.

## Restore

| Option | Why not, or why |
|---|---|
| Write data directories offline | Needs the file on every host, and a second writer of the log format |
| One command for each session | A session can exceed the 1 MiB of a command |
| **Chunks of a shard's snapshot through the log, applied by the last** | Chosen: atomic for a shard, for any set of nodes, and the same command skips the epochs |

An empty registry tells peers that their sessions have expired, and tells relays to drop their paths. The first procedure
kept out only peers and passed its test, but a relay obeys an empty snapshot unless its term is lower; it now keeps out
relays too. With the old cluster's terms raised by ten restarts, the test took 46 s in place of 22 s, the restarts
included, because relays refuse a lower term until their 30 s lease ends. The surviving calls' longest frame gap was 74 ms.

40,000 sessions without peers or history, 12 nodes in one process on memory disks, three runs: backup 282 to 339 ms,
restore 461 to 550 ms. Shards near their size limit were not measured.

## Choices after a restore

The independent check found an unmute that a restore had undone. Suppose the backup has "muted", device A unmutes, and
the registry is restored. A's store looks the same whether or not device B muted again before the failure.

| Option | Why not, or why |
|---|---|
| Take the registry's intent | Undoes a mute or pause |
| Repeat stored pauses, mutes and cancellations (bda89d1) | Undoes an unmute or resume |
| Repeat the whole stored intent if its version was lost | Undoes B's later mute, and opens a microphone |
| **Store the session version with the state, and end a session that has skipped it** | Chosen: no rule can be right in both cases. It is the rule that running peers already had |

The version costs no write of its own, and lost attempts and chunks do not end a session. Only skipped versions count: a
version that is merely too high may be from a deleted session with the same ID, which a store may still join.

## Outcomes after a restore or an early end

| Option | Why not, or why |
|---|---|
| Store every finished transfer | 8 bytes each in every state write, and any bound forgets some |
| Count `finalizing` as completed when the session ends | False if the receiver never publishes |
| Accept `completed` after the end | Gives the sender and webhooks two outcomes |
| **The registry marks the failures that it only assumes** | Chosen |

A store that knew the transfer and no longer lists it ignores such a record. Any other receiver opens, verifies and
publishes the file. All three can be repeated, so the public store interface needs no new method, and a verified file is
no longer deleted because its sender hung up. The Go SDK stores an outcome before it reports it.

The first version failed 2 of 3,000 simulation seeds: a sender on a new store knew a transfer without listing it, ignored
its end and showed `finalizing` for good. The store now lists every unfinished transfer, with its description, so
that a restarted receiver can also end one that the registry has forgotten.

The added writes cost less than the noise of two busy cores: 2,000 tiny files took 7.8 to 9.4 s, and 7.1 to 11.1 s before.
