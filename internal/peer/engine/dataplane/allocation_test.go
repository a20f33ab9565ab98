package dataplane_test

import (
	"bytes"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/galewright/galewright/internal/peer/engine/dataplane"
	"github.com/galewright/galewright/internal/peer/transport"
	"github.com/galewright/galewright/internal/wire"
)

func TestPaddingRevealsNothingOfReusedMemory(t *testing.T) {
	pollDatagrams := func(allocate func(int) []byte) []wire.Datagram {
		plane := dataplane.New(dataplane.Config{Role: wire.Role_FIELD, BuildControl: buildLargestControl, AllocateDatagram: allocate})
		plane.SetEpoch(time.Second, 1)
		plane.SetPaths(time.Second, []*wire.Path{{Id: 1, InUse: true}})
		plane.HandleRouteOpen(time.Second, 1, transport.Route{ID: 1, Overhead: headerSize})
		plane.OpenSendTrack(1, dataplane.TrackLimits{}).SetPadding(3000)
		return plane.Poll(time.Second).Transmissions[0].Datagrams
	}
	expected := pollDatagrams(nil)
	require.True(t, slices.ContainsFunc(expected, func(d wire.Datagram) bool { return bytes.HasSuffix(d.Bytes, make([]byte, 1000)) }), "a padded datagram")
	require.Equal(t, expected, pollDatagrams(func(size int) []byte { return bytes.Repeat([]byte{0xff}, size)[:0] }))
}
