package dataplane

import (
	"github.com/galewright/galewright/internal/peer/engine/dataplane/packet"
	"github.com/galewright/galewright/internal/peer/engine/dataplane/route"
)

// sendUnrepairedAudio sends each packet at most once, to a peer that has not announced wire.FeatureSpeechRepair.
func (p *Plane) sendUnrepairedAudio(best *route.Route) {
	for p.canSend() && p.speech.sender.HasRecord() {
		record := append(p.writer.startRecord(packet.KindAudio), p.speech.sender.TakeSymbol()...)
		p.sendRecord(best, packet.ReportLater, record, 0, route.Payload{Kind: packet.KindAudio})
	}
	p.speech.sender.DiscardAll()
}
