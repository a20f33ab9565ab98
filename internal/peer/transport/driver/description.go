package driver

import (
	"fmt"
	"strings"
	"time"

	"github.com/galewright/galewright/internal/peer/transport"
	"github.com/galewright/galewright/internal/peer/transport/ice"
	"github.com/galewright/galewright/internal/platform/clock"
	"github.com/galewright/galewright/internal/wire"
)

// gatherDelay is how long a description waits for outstanding candidates. It
// saves a signaling message on all but satellite links.
const gatherDelay = 120 * time.Millisecond

// CandidatesChanged implements [ice.Owner].
func (c *Core) CandidatesChanged(now time.Duration) { c.describeAt = now }

// updateDescription publishes the local description if it has changed. An answer
// waits for the offer, and an offer for its first candidate.
func (c *Core) updateDescription() {
	c.describeAt = clock.Never
	local, complete := c.agent.DescribeLocal()
	if c.role.IsOfferer() && len(local.Candidates) == 0 ||
		!c.role.IsOfferer() && c.state == stateAwaitingDescription {
		return
	}
	c.unpublishedSince = min(c.unpublishedSince, c.now)
	if !complete && c.now < c.unpublishedSince+gatherDelay {
		c.describeAt = c.unpublishedSince + gatherDelay
		return
	}
	c.unpublishedSince = clock.Never
	if text := local.Format() + c.protocol.FormatDescription() + c.standby.description; text != c.lastDescription {
		c.lastDescription = text
		description := transport.LocalDescription{Payload: []byte(text), ICEUfrag: local.Ufrag, ICEPassword: local.Password}
		c.events.addCall(func(handler transport.Handler) { handler.DescriptionChanged(description) })
	}
}

func (c *Core) setRemoteDescription(payload []byte) error {
	if len(payload) > wire.MaxDescriptionSize {
		return fmt.Errorf("%w: %d bytes exceed the limit of %d",
			ice.ErrInvalidDescription, len(payload), wire.MaxDescriptionSize)
	}
	// An empty line separates the descriptions of a path's connections.
	descriptions := strings.Split(string(payload), "\r\n\r\n")
	text := descriptions[0]
	remote, err := ice.ParseDescription(text)
	if err != nil {
		return err
	}
	c.agent.SetRemoteDescription(c.now, remote)
	c.updateStandby(descriptions)
	if c.state != stateAwaitingDescription {
		return nil
	}
	c.state = stateHandshaking
	if err := c.protocol.SetRemoteDescription(text); err != nil {
		return err
	}
	c.CandidatesChanged(c.now)
	for _, route := range c.routes {
		c.protocol.RouteAuthenticated(route.ID)
	}
	for _, early := range c.earlyPackets {
		c.protocol.PacketReceived(early.route, early.packet)
	}
	c.earlyPackets = nil
	return nil
}
