package sfu

import (
	"slices"
	"time"

	"github.com/galewright/galewright/internal/peer/engine"
	"github.com/galewright/galewright/internal/wire"
)

// The leg of a participant who has left with unfinished uploads is in call.uploadingLegs. Nothing is forwarded to or from it.

// detachLegLocked moves l there, unless it is in neither list.
func (c *call) detachLegLocked(l *leg) {
	if index := slices.Index(c.legs, l); index >= 0 {
		c.legs, c.uploadingLegs = slices.Delete(c.legs, index, index+1), append(c.uploadingLegs, l)
		c.history.RemoveLatestValues(l.participant.Id)
	}
}

func (c *call) listAllLegsLocked() []*leg { return slices.Concat(c.legs, c.uploadingLegs) }

// pauseUploadingLegsLocked also stops the camera of a device that does not know of its departure.
func (c *call) pauseUploadingLegsLocked() {
	input := engine.LegInput{IsMuted: true, IsVideoPaused: true, Source: engine.VideoSource{Fault: wire.Reason_PEER_ABSENT}}
	for _, l := range c.uploadingLegs {
		l.session.UpdateLeg(func(now time.Duration, end *engine.Leg) {
			end.SetInput(now, input)
			c.server.uploadMemory.adjustWindow(l, end)
		})
	}
}
