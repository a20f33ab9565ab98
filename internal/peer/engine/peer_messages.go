package engine

import "github.com/galewright/galewright/internal/wire"

// sendPeerMessage queues what signaling has not delivered on the routes, and reports whether there was any. A message
// waits for the receipt of the previous one, so an outage leaves no backlog of outdated messages.
func (e *Engine) sendPeerMessage() (isQueued bool) {
	if !e.plane.GetRemoteFeatures().Has(wire.FeaturePeerMessages) || !e.isReceiving() || e.plane.HasTunnelBacklog() {
		return false
	}
	message := wire.PeerMessage{Descriptions: e.signals.TakeOverdueDescriptions(e.now, e.channel.IsServed(e.now))}
	if e.plane.GetTransfers().Sender.TakePeerOffers(e.now, &message); message.SizeVT() == 0 {
		return false
	}
	// Generated encoders have no failure case.
	frame, _ := (&wire.TunnelFrame{PeerMessage: &message}).MarshalVT()
	e.plane.SendTunnelFrame(frame)
	return true
}

func (e *Engine) handlePeerMessage(message *wire.PeerMessage) {
	e.tickets.ApplyDescriptions(e.now, message.Descriptions)
	if e.lifecycle != running || !e.outcomes.hasRecords || e.channel.IsListIncomplete() {
		// Their records may be on the way, and the sender repeats its offers.
		message.Offers = nil
	}
	if e.state.HasSfu {
		e.plane.GetTransfers().Receiver.ExpectPrefetches()
	}
	e.plane.GetTransfers().HandlePeerOffers(message, e.state.PeerState)
}

func (e *Engine) receiveTunnelFrames() {
	for _, encoded := range e.plane.TakeTunnelFrames() {
		e.leg.requireDecisions()
		var frame wire.TunnelFrame
		if frame.UnmarshalVT(encoded) == nil && frame.PeerMessage != nil {
			e.handlePeerMessage(frame.PeerMessage)
		} else if id, message := e.channel.HandleTunnelFrame(e.now, encoded); message != nil {
			e.HandleMessage(e.now, id, message)
		}
	}
}
