package dataplane

import (
	"cmp"

	"github.com/galewright/galewright/internal/wire"
)

// SetLegSequence replaces the wire.FrameHeader.LegSequence of later frames. The encoders of
// the thumbnails may have served another leg meanwhile, so they need a keyframe.
func (p *Plane) SetLegSequence(sequence uint8) {
	p.legSequence = sequence
	for _, track := range p.tracks.sent {
		track.thumbnail.needsKeyframe = true
	}
}

// getLegSequence returns 0 for a peer that cannot parse it.
func (p *Plane) getLegSequence(frame wire.Frame) uint8 {
	if !p.remoteFeatures.Has(wire.FeatureGroupCalls) {
		return 0
	}
	return cmp.Or(frame.LegSequence, p.legSequence)
}

// CountUnconfirmedMessages calls [message.Stream.CountUnconfirmed].
func (p *Plane) CountUnconfirmedMessages() int { return p.messages.Application.CountUnconfirmed() }

// WithdrawMessages calls [message.Stream.Withdraw].
func (p *Plane) WithdrawMessages() []wire.Message { return p.messages.Application.Withdraw() }
