# Replicas could diverge in silence

**Found by** independent model testers, as leads from reading. We reproduced them on the simulated cluster.

**Symptom.** Four nodes continued from older copies of their disks, and the fifth returned with the commits that they had lost. It was ready
with another state than the others, never caught up, or panicked in Raft. A disk from before a restore, and two damaged logs, led to the same state;
see [bug 9](bug-009-old-node-after-restore.md) and [bug 10](bug-010-damaged-log.md).

**Cause.** The second history used the terms of the first again, and Raft takes entries with equal term and index to be equal.

**Fix.** Every restart raises the term to at least the Unix time in milliseconds, and a forced start also adds 10,000. The first step of 2^20 put terms
17 minutes ahead of the clock, in which a further rollback would not have been ordered.
Losing commits takes a restart, so the second history has higher terms than the first. A replica of the first wins no election, and sees the
conflict in a log copy, an append or a snapshot. It logs an error, stops, and replaces its whole log in one write.

We considered keeping such a replica stopped until an operator wipes it. Its commits cannot be merged, and the shard would lack a replica
meanwhile. A hash chain over entries would need no clock, but would change every record, and would not say which history should win.

A lost history that also changed the members is not covered, since its topology is still taken to be newer. Lost nodes must therefore stay off.
`TestMemberListOfALostHistoryIsIgnored` shows that, and is expected to fail.

**Cost.** Terms have 13 digits. Replicas that restart together, but in different seconds, no longer share an election.

**Test.** `TestReplicaOfALostHistoryIsReplaced`; 14 of its 16 cases failed before.
