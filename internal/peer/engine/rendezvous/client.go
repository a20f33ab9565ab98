// Package rendezvous heals a call without a signaling node. With the instance's relay ticket it meets the other peer
// at relays when no route answers, exchanges descriptions there, and obtains relay paths. See docs/tickets.md.
package rendezvous

import (
	"cmp"
	"math/rand/v2"
	"time"

	"github.com/galewright/galewright/internal/peer/engine/paths"
	"github.com/galewright/galewright/internal/peer/transport"
	"github.com/galewright/galewright/internal/platform/clock"
	"github.com/galewright/galewright/internal/wire"
	"github.com/galewright/galewright/internal/wire/ticket"
)

const (
	// The delay between two requests for a ticket doubles from minTicketRetry to maxTicketRetry.
	minTicketRetry, maxTicketRetry = 2 * time.Second, 5 * time.Minute
	// meetingLinkCount relays carry the signals, so that the peers still meet if only one of them reaches the first.
	meetingLinkCount = 2
	// maxBlindLinkCount relays are tried while none answers and the peer's own link is the probable cause.
	maxBlindLinkCount = 3
	// answerMargin is added to three round trips before the next relay is tried too.
	answerMargin = 200 * time.Millisecond
	// peerTimeout is how long the other peer counts as present at a relay. It covers one lost refresh.
	peerTimeout = 2*maxRefreshInterval + time.Second
)

var refusalCauses = map[wire.TicketRefusal]string{
	wire.TicketRefusal_TICKET_INVALID:   "the relay does not accept the ticket's key",
	wire.TicketRefusal_TICKET_EXPIRED:   "the ticket has expired",
	wire.TicketRefusal_TICKET_REVOKED:   "the ticket is revoked: the session has ended, or an instance is replaced",
	wire.TicketRefusal_RENDEZVOUS_FULL:  "the relay holds its limit of tickets",
	wire.TicketRefusal_PATH_UNAVAILABLE: "the relay has no capacity or admission budget for a path",
}

// Config is fixed for the life of a Client.
type Config struct {
	// Output is nil if the driver cannot reach a rendezvous. The Client then does nothing.
	Output Output
	Role   wire.Role
	// Secret is the Instance.RendezvousSecret of this instance.
	Secret       []byte
	KeepsStandby bool
	Paths        *paths.Set
	Exchange     *paths.Exchange
	Failures     *paths.Failures
	Random       *rand.Rand
	// GetLateness returns for how long every route of a path has owed a report, or false if it has no route.
	GetLateness func(wire.PathID) (time.Duration, bool)
	// PathsChanged is called after a ticket path has been opened or closed.
	PathsChanged func()
}

// Client is one instance's use of its relay ticket.
type Client struct {
	config  Config
	links   linkSet
	monitor monitor
	keeper  pathKeeper
	// instances are those that tickets must name. It is zero unless both are admitted and can use one.
	instances       instancePair
	isRemoteBrowser bool
	// The next request for a ticket is due at requestAt, and the one after it retryDelay later.
	requestAt, retryDelay time.Duration
}

type instancePair struct{ field, expert uint64 }

// NewClient returns a Client without a ticket.
func NewClient(config Config) *Client {
	c := &Client{config: config, links: linkSet{output: config.Output, role: config.Role}}
	c.keeper = pathKeeper{config: &c.config, links: &c.links, monitor: &c.monitor, backoff: paths.NewBackoff(config.Random)}
	return c
}

// SetInstances takes the grant in force, and the other peer's instance that it names. With a nil grant, all links close.
func (c *Client) SetInstances(now time.Duration, grant *wire.Grant, remote *wire.Instance) {
	instances := instancePair{grant.GetFieldGeneration(), grant.GetExpertGeneration()}
	if c.config.Output == nil || len(c.config.Secret) == 0 || len(remote.GetRendezvousSecret()) == 0 {
		instances = instancePair{}
	}
	if instances == c.instances {
		return
	}
	for _, l := range c.links.links {
		c.keeper.releasePath(now, l)
		c.links.setOpen(now, l, false)
	}
	secrets := [2][]byte{c.config.Secret, remote.GetRendezvousSecret()}
	if c.config.Role == wire.Role_EXPERT {
		secrets[0], secrets[1] = secrets[1], secrets[0]
	}
	c.links.links, c.links.signalKey = nil, ticket.DeriveKey(secrets[0], secrets[1])
	c.instances, c.isRemoteBrowser, c.requestAt, c.retryDelay = instances, remote.GetIsBrowser(), 0, minTicketRetry
	c.monitor = monitor{}
	c.keeper.backoff.Reset()
}

// TakeTicketRequest returns the signal that asks for a ticket, if one is due.
func (c *Client) TakeTicketRequest(now time.Duration) *wire.Signal {
	if c.instances == (instancePair{}) || now < c.requestAt || !c.monitor.isSteady() {
		return nil
	}
	c.requestAt, c.retryDelay = now+c.retryDelay, min(2*c.retryDelay, maxTicketRetry)
	return &wire.Signal{RequestsTicket: true}
}

// HandleTicket takes a ticket from signaling, which may be nil.
func (c *Client) HandleTicket(now time.Duration, issued *wire.RelayTicket) {
	var claims wire.TicketClaims
	if issued == nil || c.instances == (instancePair{}) || claims.UnmarshalVT(issued.Claims) != nil ||
		c.instances != (instancePair{claims.FieldGeneration, claims.ExpertGeneration}) {
		return
	}
	c.links.setTicket(issued)
	c.requestAt, c.retryDelay = now+max(time.Duration(issued.RenewAfterMs)*time.Millisecond, minTicketRetry), minTicketRetry
}

// SetLocalDescription gives the relay of a ticket path the credentials that it needs for migration.
func (c *Client) SetLocalDescription(path wire.PathID, description transport.LocalDescription) {
	l := c.links.findLink(func(l *link) bool { return l.path == path })
	if l != nil && (l.iceUfrag != description.ICEUfrag || l.icePassword != description.ICEPassword) {
		l.iceUfrag, l.icePassword, l.isChanged = description.ICEUfrag, description.ICEPassword, true
	}
}

// HandlePacket handles a packet of the link id.
func (c *Client) HandlePacket(now time.Duration, id LinkID, encoded []byte) {
	l := c.links.findLink(func(l *link) bool { return l.id == id })
	var packet wire.RendezvousPacket
	if l == nil || id == 0 || packet.UnmarshalVT(encoded) != nil {
		return
	}
	var response wire.RendezvousResponse
	switch {
	case !l.key.Open(ticket.Response, packet.Sealed, &response):
		// Anybody can send this refusal, so it only informs the user. The relay counts as silent.
		c.recordRefusal(l, packet.Refusal)
	case response.Part != nil:
		if signal := c.links.openSignal(now, l, response.Part); signal != nil {
			c.handleSignal(now, signal)
		}
	default:
		l.roundTrip, l.unansweredSince, c.links.heardAt = cmp.Or(l.roundTrip, max(now-l.openedAt, 1)), 0, now
		c.recordRefusal(l, response.Refusal)
		l.refusesTicket = response.Refusal != wire.TicketRefusal_NO_TICKET_REFUSAL && response.Refusal != wire.TicketRefusal_PATH_UNAVAILABLE
		c.keeper.handleResponse(now, l, &response, c.instances.expert, c.isRemoteBrowser)
	}
}

func (c *Client) recordRefusal(l *link, refusal wire.TicketRefusal) {
	if cause := refusalCauses[refusal]; cause != "" && c.monitor.silentSince != 0 {
		c.config.Failures.RecordRelayRefusal(l.relay.RelayId, cause)
	}
}

func (c *Client) handleSignal(now time.Duration, signal *wire.Signal) {
	isFirst := c.monitor.recordPeer(now)
	c.config.Exchange.HandleRendezvousAcknowledgements(signal.Acknowledgements)
	c.ApplyDescriptions(now, signal.Descriptions)
	answer := &wire.Signal{ReplyRequested: isFirst && !signal.ReplyRequested}
	for _, description := range signal.Descriptions {
		answer.Acknowledgements = append(answer.Acknowledgements, &wire.Description{Path: description.Path, Sequence: description.Sequence})
	}
	if isFirst || signal.ReplyRequested || answer.Acknowledgements != nil {
		c.links.sendSignal(now, now-time.Nanosecond, answer)
	}
}

// ApplyDescriptions takes descriptions that have not passed signaling, and opens the ticket paths that the expert has added.
func (c *Client) ApplyDescriptions(now time.Duration, descriptions []*wire.Description) {
	for _, description := range descriptions {
		offered := description.TicketPath
		if offered == nil || c.config.Role.ControlsRecovery() {
			continue
		}
		// The URLs are those of this peer's own ticket, so that the expert cannot make it dial another host.
		if l := c.links.findLink(func(l *link) bool { return l.relay.RelayId == offered.RelayId }); l != nil {
			c.config.Paths.OpenTicketPath(now, l.buildPathConfig(wire.PathID(description.Path), offered.Username, offered.Password, c.isRemoteBrowser))
			c.config.PathsChanged()
		}
	}
	c.config.Exchange.ApplyDescriptions(descriptions)
}

// Advance does the work that is due, and returns when it must be called again.
func (c *Client) Advance(observed *Observation) time.Duration {
	if c.instances == (instancePair{}) {
		return clock.Never
	}
	now := observed.Now
	deadline := min(c.monitor.observe(observed), c.keeper.advance(now))
	if len(c.links.links) == 0 {
		return clock.Never
	}
	isMeeting := c.monitor.needsMeeting(now)
	c.links.setMeeting(now, isMeeting)
	deadline = min(deadline, c.updateLinks(now, isMeeting))
	if c.monitor.hasMet(now) {
		// The parts of one description are lost together, so each has its own signal.
		for _, description := range c.config.Exchange.TakeRendezvousDescriptions(now, observed.RoundTrip) {
			c.links.sendSignal(now, now-peerTimeout, &wire.Signal{Descriptions: []*wire.Description{description}})
		}
	}
	return min(deadline, c.links.sendDueRequests(now, observed.RoundTrip))
}

// updateLinks opens the links that a path or the meeting needs, and closes the others. Both peers
// walk the same list, and each skips the relays that do not answer it.
func (c *Client) updateLinks(now time.Duration, isMeeting bool) (deadline time.Duration) {
	deadline = clock.Never
	timeout := 3*c.monitor.RoundTrip + answerMargin
	missingCount, maxOpenCount := meetingLinkCount, len(c.links.links)
	if c.monitor.needsAllRelays(now) {
		missingCount = maxOpenCount
	}
	if c.monitor.suspectsOwnLink(now) && c.links.findLink(func(l *link) bool { return l.roundTrip != 0 }) == nil {
		maxOpenCount = maxBlindLinkCount
	}
	for index, l := range c.links.links {
		isForMeeting := l.roundTrip != 0 && (isMeeting || now < c.monitor.lingerUntil) || isMeeting && missingCount > 0 && index < maxOpenCount
		c.links.setOpen(now, l, isForMeeting || l.need != wire.PathNeed_NO_PATH_NEED || l.id != 0 && now < l.releaseBy)
		if l.id != 0 && !l.refusesTicket && !l.isOverdue(now, timeout) {
			missingCount--
			if isMeeting && l.roundTrip == 0 {
				deadline = min(deadline, cmp.Or(l.unansweredSince, now)+timeout)
			}
		}
	}
	return deadline
}
