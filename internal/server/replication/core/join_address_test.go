package core_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/galewright/galewright/internal/harness/replicationsim"
	"github.com/galewright/galewright/internal/server/replication/core"
)

// startWithOtherAddresses starts nodes on empty disks, with addresses of the other members that no running node announces.
func (f *fixture) startWithOtherAddresses(nodes []*replicationsim.Node) {
	for _, node := range nodes {
		f.adjustOptions = func(options *core.Options) {
			options.Members = listMembers(f.Nodes)
			for index, member := range options.Members {
				if member.ID != node.ID {
					options.Members[index].Address = "other-" + member.Address
				}
			}
		}
		restartFromBackup(node, nil)
	}
}

// A restore has moved IDs 2 to 5 to hosts that node 1 cannot reach. Their previous hosts still run, with leaders.
func TestEmptyNodeIgnoresConfiguredIDsOnOtherHosts(t *testing.T) {
	f := newLoadedFixture(t, 1, 5, 2)
	f.blockLinks(func(from, _ core.NodeID) bool { return from == 1 })
	f.startWithOtherAddresses(f.Nodes[:1])
	knowsLeader := func() bool { return f.Node(1).Core.GetLeader(0) != 0 }
	require.False(t, f.RunUntil(20*time.Second, knowsLeader), "node 1 follows the earlier cluster")
}

func TestEmptyNodeJoinsThroughAliasesOfTheAnnouncedAddresses(t *testing.T) {
	f := newLoadedFixture(t, 1, 5, 2)
	f.startWithOtherAddresses(f.Nodes[:1])
	f.requireEqualReplicas()
}

func TestClusterBootstrapsThroughAliasesOfTheAnnouncedAddresses(t *testing.T) {
	f := newLostFixture(t, core.MaxFormatVersion)
	f.startWithOtherAddresses(f.Nodes)
	f.requireEqualReplicas()
}
