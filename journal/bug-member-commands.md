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
