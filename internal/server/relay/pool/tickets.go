package pool

import (
	"time"

	"github.com/galewright/galewright/internal/server/relay/control"
	"github.com/galewright/galewright/internal/server/signaling/nodewire"
	"github.com/galewright/galewright/internal/wire"
)

// ticketCommands is what remains to be sent to one relay about tickets.
type ticketCommands struct {
	// share is the newest value that was queued, or nil. hasNewShare is true until it is sent.
	share       *uint32
	hasNewShare bool
	revoked     [][]byte
}

func (t *ticketCommands) fillCommand(command *control.Command) {
	if t.hasNewShare {
		command.Share = t.share
	}
	command.RevokedTickets, t.revoked, t.hasNewShare = t.revoked, nil, false
}

// IssueTicket returns the ticket for claims, or nil if no relay accepts one.
func (p *Pool) IssueTicket(claims *wire.TicketClaims) *wire.RelayTicket {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return p.tickets.IssueTicket(time.Now(), claims)
}

// CountUnlentShares returns the admissions a second that relays may spend on tickets.
func (p *Pool) CountUnlentShares() int {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return p.tickets.CountUnlentShares(time.Now())
}

// ListShares returns the shares of the relays that this node has heard.
func (p *Pool) ListShares() []*nodewire.RelayShare {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return p.tickets.ListShares(time.Now())
}

// AddShares takes the ListShares of another node.
func (p *Pool) AddShares(shares []*nodewire.RelayShare) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.tickets.AddShares(time.Now(), shares)
}

// WithholdShare counts a relay that an earlier process last heard at reportedAt as an owner of a share.
func (p *Pool) WithholdShare(relayID string, reportedAt time.Time) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.tickets.AddSilentRelay(relayID, reportedAt)
}

func (c *connection) applyTicketReportLocked(now time.Time, hello *control.Hello, report *control.Report) {
	c.pool.tickets.HandleReport(now, hello, report)
	if share := c.pool.tickets.GetShare(now); len(hello.TicketSecret) > 0 && (c.tickets.share == nil || *c.tickets.share != share) {
		c.tickets.share, c.tickets.hasNewShare = &share, true
		c.wakeup.Notify()
	}
}

// checkTickets revokes those of tickets that Config.FindRevokedTickets names.
func (c *connection) checkTickets(tickets [][]byte) {
	if find := c.pool.config.FindRevokedTickets; find != nil && len(tickets) > 0 {
		find(tickets, func(revoked [][]byte) {
			c.pool.mutex.Lock()
			defer c.pool.mutex.Unlock()
			c.tickets.revoked = append(c.tickets.revoked, revoked...)
			c.wakeup.Notify()
		})
	}
}
