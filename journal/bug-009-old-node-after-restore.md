# A node of the lost cluster overwrote the restored one

**Found by** an independent model tester.

**Symptom.** After a restore, one old machine booted with its old disk. The new nodes adopted its member list, deleted their replicas, and
after a restart copied its logs. Sessions that were confirmed after the restore were gone.

**Cause.** Only the configured cluster ID identified a cluster, and a restore keeps it. Topology versions and terms began again at 1, so
the old ones looked newer.

**Fix.** The first committed topology has a random incarnation, every envelope repeats it, and a node drops the envelopes of any other. The
topology was the natural place: groups bootstrap independently, and it is the first value on which all nodes agree. A cluster from before format 4
keeps incarnation 0, which needs no migration and still differs from every new one.

An empty node has to choose, and taking the first topology that it hears would let one old node capture it. It follows only a sender that
hears enough of its own incarnation for some group to work, since it could copy nothing from fewer. A sender that is not among its
configured members counts only after those have been silent for 3 s. Refusing such senders altogether would strand a wiped node
whose configured members have all been replaced. That fallback was [later removed](bug-old-majority-boots.md#other-node-ids).

Two clusters that were both created before format 4 still cannot be told apart, once the old node runs the new release too.

**Cost.** Up to 13 bytes in an envelope.

**Tests.** `TestNodeOfAnEarlierClusterIsIgnored` and `TestMemberWithADiskOfAnEarlierClusterIsNotReady`.
