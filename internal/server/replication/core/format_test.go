package core_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/galewright/galewright/internal/server/replication/core"
	"github.com/galewright/galewright/internal/server/replication/raftlog"
	"github.com/galewright/galewright/internal/server/replication/schema"
)

func openDiskOfFormat(t *testing.T, format *schema.Format) (*core.Core, *raftlog.Disk, error) {
	disk, err := raftlog.Load(nil)
	require.NoError(t, err)
	disk.SetIdentity(&schema.Identity{Format: format, Node: 1})
	members := []core.Member{{ID: 1, Address: "first"}, {ID: 2, Address: "second"}, {ID: 3, Address: "third"}}
	node, err := core.New(core.Config{ID: 1, Disk: disk, Options: core.Options{ShardCount: 1, Members: members}})
	return node, disk, err
}

func TestNodeIgnoresAnEarlierFormatAndKeepsItsDiskUsableByIt(t *testing.T) {
	node, disk, err := openDiskOfFormat(t, &schema.Format{Version: 1, ShardCount: 1})
	require.NoError(t, err)
	for sender, version := range map[core.NodeID]uint32{2: 1, 3: 2} {
		node.Receive(sender, schema.Encode(&schema.Envelope{
			Format:       &schema.Format{Version: version, ShardCount: 1},
			Announcement: &schema.Announcement{HearsRecipient: true},
		}))
	}
	node.Tick(core.TickInterval)
	require.Equal(t, []core.NodeID{2}, node.GetStatus().Unreachable)
	require.EqualValues(t, 1, disk.GetIdentity().Format.Version)
}

func TestDiskOfALaterFormatIsRefused(t *testing.T) {
	_, _, err := openDiskOfFormat(t, &schema.Format{Version: core.MaxFormatVersion + 1, ShardCount: 1})
	require.ErrorContains(t, err, "a later release")
}

func (f *fixture) restartWithFormat(id core.NodeID, version uint32) {
	f.adjustOptions = func(options *core.Options) { options.MaxFormatVersion = version }
	f.Node(id).Kill()
	f.Node(id).Start()
}

func (f *fixture) listFormatVersions() (versions []uint32) {
	for _, node := range f.Nodes {
		if node.Core != nil {
			versions = append(versions, node.Core.GetStatus().FormatVersion)
		}
	}
	return versions
}

func TestNewClusterHasTheLatestFormatBeforeItsFirstLeader(t *testing.T) {
	for _, nodeCount := range []int{1, 3, 8} {
		f := newFixture(t, 1, nodeCount, 2)
		f.waitUntil("a leader", func() bool { return f.FindLeader(0) != nil })
		require.EqualValues(t, core.MaxFormatVersion, f.FindLeader(0).Core.GetStatus().FormatVersion)
	}
}

func TestFormatRisesOnlyOnceEveryMemberSupportsIt(t *testing.T) {
	f := newFixture(t, 1, 5, 2)
	for _, node := range f.Nodes {
		f.restartWithFormat(node.ID, 2)
	}
	f.waitUntil("balance", f.IsBalanced)
	for _, step := range []struct {
		id      core.NodeID
		version uint32
	}{{1, 3}, {2, 3}, {1, 2}, {3, 3}, {4, 3}, {5, 3}} {
		f.restartWithFormat(step.id, step.version)
		f.waitUntil("balance", f.IsBalanced)
		f.commitToAllShards()
		require.Equal(t, []uint32{2, 2, 2, 2, 2}, f.listFormatVersions())
	}
	require.Equal(t, []core.NodeID{1}, f.Node(2).Core.GetStatus().Outdated)

	f.Node(1).Kill()
	f.RunUntil(5*time.Second, func() bool { return false })
	require.Equal(t, []uint32{2, 2, 2, 2}, f.listFormatVersions(), "a stopped member must block the format")

	f.restartWithFormat(1, 3)
	f.waitUntil("format 3", func() bool { return !slices.Contains(f.listFormatVersions(), 2) })
	f.commitToAllShards()
	require.EqualValues(t, 3, f.Node(1).Image.GetIdentity().Format.Version)

	f.Node(1).Kill()
	f.Node(1).Records = nil
	f.restartWithFormat(1, 2)
	require.False(t, f.RunUntil(5*time.Second, f.Node(1).Core.IsReady), "an earlier release joined with an empty disk")
	require.True(t, f.Node(1).Image.GetLog(0).IsEmpty())
	f.restartWithFormat(1, 3)
	f.waitUntil("balance", f.IsBalanced)
}
