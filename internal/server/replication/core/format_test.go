package core_test

import (
	"testing"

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
	_, _, err := openDiskOfFormat(t, &schema.Format{Version: 3, ShardCount: 1})
	require.ErrorContains(t, err, "a later release")
}
