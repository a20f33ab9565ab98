package gateway

import (
	"time"

	"github.com/galewright/galewright/internal/server/signaling/nodewire"
	"github.com/galewright/galewright/internal/wire"
)

// clockAnnouncementInterval only covers lost messages: a node that starts gets an answer at the next tick.
const clockAnnouncementInterval = time.Second

func (g *Gateway) announceSharedClock(now time.Time) {
	if g.config.SharedClock != nil && now.Sub(g.clockAnnouncedAt) >= clockAnnouncementInterval {
		g.clockAnnouncedAt = now
		g.sendToOtherNodes(&nodewire.GatewayMessage{SharedClock: g.config.SharedClock.BuildReading()})
	}
}

// HandleClockReading takes another node's announcement of its shared clock.
func (g *Gateway) HandleClockReading(reading *nodewire.SharedClockReading) {
	if g.config.SharedClock != nil && g.config.SharedClock.HandleReading(reading) {
		g.clockAnnouncedAt = time.Time{}
	}
}

func (g *Gateway) sendToOtherNodes(message *nodewire.GatewayMessage) {
	if g.config.ListOtherNodes == nil {
		return
	}
	for _, node := range g.config.ListOtherNodes() {
		message.Send(g.config.Network, node)
	}
}

// datePong sets the times of response.
func (s *Socket) datePong(response *wire.ServerMessage) {
	config := &s.gateway.config
	response.PongTimeMs = config.Clock.GetWallTime().UnixMilli()
	offsetMs, isCompared := config.SharedClock.GetOffsetMs()
	if !isCompared {
		return
	}
	response.PongClockOffsetMs = &offsetMs
	if id := config.SharedClock.GetID(); id != s.sharedClockID {
		response.PongClockId, s.sharedClockID = id, id
	}
}
