package signaling_test

import (
	"fmt"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/galewright/galewright/internal/harness/signalingtest"
	"github.com/galewright/galewright/internal/harness/testsupport"
	"github.com/galewright/galewright/internal/server/signaling"
	"github.com/galewright/galewright/internal/wire"
	"github.com/galewright/galewright/internal/wire/token"
)

func TestNodeWithAWrongClockIsNotReadyAndServesNewCalls(t *testing.T) {
	t.Parallel()
	for _, offset := range []time.Duration{2 * time.Hour, 48 * time.Hour, -2 * time.Hour} {
		t.Run(offset.String(), func(t *testing.T) {
			t.Parallel()
			var currentOffset atomic.Int64
			cluster := signalingtest.Start(t, 3, func(config *signaling.Config) {
				if config.ID == 1 {
					config.GetWallTime = func() time.Time { return time.Now().Add(time.Duration(currentOffset.Load())) }
				}
			})
			node := cluster.GetNode(1)
			currentOffset.Store(int64(offset))
			testsupport.WaitUntil(t, "the node finds its clock wrong", func() bool {
				return node.GetReplication().GetStatus().ClockError != 0
			})
			require.False(t, node.IsReady())
			require.Contains(t, node.GetStats().NotReadyCause, "wall clock")
			require.WithinDuration(t, time.Now(), node.GetClusterTime(), time.Minute)
			for index := range 20 {
				peer := cluster.Connect(1, cluster.NewHello(fmt.Sprint("call-", index), token.RoleField))
				peer.WaitForGrant(func(grant *wire.Grant) bool { return grant != nil })
			}
			currentOffset.Store(0)
			testsupport.WaitUntil(t, "the node is ready", node.IsReady)
		})
	}
}

// measuredFS reports availableBytes as its free space.
type measuredFS struct {
	vfs.FS
	availableBytes *atomic.Uint64
}

func (fs measuredFS) GetDiskUsage(string) (vfs.DiskUsage, error) {
	return vfs.DiskUsage{AvailBytes: fs.availableBytes.Load(), TotalBytes: 1 << 30}, nil
}

func TestIdleNodeWithAFullDiskIsNotReady(t *testing.T) {
	t.Parallel()
	availableBytes := new(atomic.Uint64)
	availableBytes.Store(1 << 30)
	node := signalingtest.Start(t, 1, func(config *signaling.Config) {
		config.FS = measuredFS{config.FS, availableBytes}
	}).GetNode(1)
	availableBytes.Store(0)
	testsupport.WaitUntil(t, "the node is not ready", func() bool { return !node.IsReady() })
	require.Contains(t, node.GetStats().NotReadyCause, "disk")
	availableBytes.Store(1 << 30)
	testsupport.WaitUntil(t, "the node is ready", node.IsReady)
}
