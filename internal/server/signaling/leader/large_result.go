package leader

import (
	"maps"
	"time"

	"github.com/galewright/galewright/internal/server/replication/core"
	"github.com/galewright/galewright/internal/server/signaling/nodewire"
)

const (
	// largeResultSize is the size from which a result would noticeably delay the peers' messages on its connection.
	largeResultSize = 64 << 10
	// minResultRate is the bytes per second at which a large result is assumed to be still on its way.
	minResultRate = 2 << 20
	// resultRetention keeps its call ID for as long after that as the caller may repeat a write.
	resultRetention = 5 * time.Second
)

// sendCallResult answers a call. A large result takes a connection of its own, and the caller's repetitions do not queue copies behind it.
func (s *shard) sendCallResult(caller core.NodeID, call *nodewire.Call, buildResult func(*nodewire.Call) *nodewire.CallResult) {
	now := s.config.Clock.Now()
	if now.Before(s.resultDeadlines[call.Id]) {
		return
	}
	payload, _ := (&nodewire.GatewayMessage{CallResult: buildResult(call)}).MarshalVT() // It has no failure case.
	channel := nodewire.GatewayChannel
	if len(payload) >= largeResultSize && call.AcceptsResultChannels {
		channel = nodewire.LargeResultChannel
		if call.Operation == nodewire.Operation_BACK_UP_SHARD {
			channel = nodewire.BackupChannel
		}
	}
	if s.config.Network.Send(caller, channel, payload) && len(payload) >= largeResultSize {
		maps.DeleteFunc(s.resultDeadlines, func(_ uint64, deadline time.Time) bool { return now.Sub(deadline) > resultRetention })
		s.resultDeadlines[call.Id] = now.Add(time.Duration(len(payload)) * time.Second / minResultRate)
	}
}
