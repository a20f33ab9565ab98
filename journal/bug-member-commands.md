# Four faults in adding, replacing, removing and draining nodes

**Found by** an independent model tester, as leads. The tests below reproduced them.

**Symptom.** A repeated `cluster add` erased the node's zone. `cluster replace` of a dead node accepted a replacement that the registry
ignored. A removed node kept its sockets. Concurrent drains could drain every node.

**Cause.** The add replaced the whole entry. The replacement had only to answer a call for its counters. Only a drain or a shutdown sent
peers away. A drain checked for another ready node only beforehand.

**Fix.** An add keeps what it does not name. A new member must be ready or hold a replica. A node that is leaving or no member sends its
peers away. A drain checks again afterwards, and is undone if no other node is ready.

**Cost.** Two concurrent drains may both be refused.

**Test.** `TestRepeatedAddKeepsTheMembersLocation`, `TestReplacementThatTheClusterIgnoresRemovesNoNode`,
`TestRemovedNodeHandsOverItsSockets` and `TestConcurrentDrainsLeaveANode`.

## A removed node among the admin URLs

**Found by** an independent model tester, as two leads. Both repeated with real processes.

**Symptom.** `cluster status` exited with 0 and showed a working cluster without any leader. `cluster add` took 26.5 s instead of 1.5 s.

**Cause.** The commands used the first node that answered. A removed node learns of no leader, so it held a change until the request timed out. The wait of a drain read the same view, in which no node leads.

**Fix.** The status, each change and each wait skip nodes that have been removed or have not joined. The status fails if a removed node is all that it finds.

**Rejected.** Skipping every node without a leader would ask all URLs, and wait for each dead one, just when a cluster has failed.

**Cost.** One more request before a change, and 0.75 s for each skipped node.

**Test.** `TestClusterCommandsSkipNodesThatAreNoMembers`.

## Three unclear outcomes

**Found by** an independent model tester.

| Symptom | Fix | Test |
|---|---|---|
| On three nodes after a mistyped `add`, the removal of a real node waits for the mistyped one. Removing that one was refused with "add the replacement first" | The refusal names the unfinished removal, which `add` cancels. The wait stays, since the added node may only be late, and the shards keep working | `TestRemovalThatWaitsForAMistypedMemberCanBeUndone` |
| A `cluster remove` that timed out did not say that the removal continues | It says so | `TestMemberChangeThatTimesOutSaysThatItContinues` |
| `generate` accepted a `session-retention` of 4 s, which the nodes refuse | The setting's parser has the minimum, as has that of `session-idle-timeout` | `TestInvalidClusterFileWritesNothing` |
