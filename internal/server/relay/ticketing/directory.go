// Package ticketing is a signaling node's side of relay tickets. It issues them, divides the admission budget among the
// relays, and tracks which shares are lent back. It performs no I/O and is not safe for concurrent use. See docs/tickets.md.
package ticketing

import (
	"bytes"
	"cmp"
	"crypto/sha256"
	"maps"
	"slices"
	"sort"
	"time"

	"github.com/galewright/galewright/internal/server/relay/control"
	"github.com/galewright/galewright/internal/server/signaling/nodewire"
	"github.com/galewright/galewright/internal/wire"
	"github.com/galewright/galewright/internal/wire/ticket"
)

const (
	// The admission leader keeps 1/leaderDivisor of the budget, so that direct calls start while no relay is heard.
	leaderDivisor = 10
	// No relay owns more than 1/maxShareDivisor of it, which bounds the cost of a lost relay in a small cluster.
	maxShareDivisor = 4
	// silenceMargin exceeds the time for which a relay can hear a node that no longer hears it.
	silenceMargin = 3 * control.IdleTimeout
	// listingTimeout is the silence after which new tickets omit a relay. It spans a restart.
	listingTimeout = time.Minute
	// retention is the silence after which a relay is in no valid ticket.
	retention = ticket.Lifetime + listingTimeout
	// A ticket is renewed after renewalFactor times the time since a relay last appeared, so that it
	// follows a cluster that starts or grows, within these bounds.
	renewalFactor                    = 8
	minRenewalDelay, maxRenewalDelay = 5 * time.Second, 10 * time.Minute
	// The estimate of a relay's start may rise by 1/driftDivisor of the elapsed time, which exceeds any clock's drift.
	driftDivisor = 100
)

// relay is a relay that accepts tickets, or may.
type relay struct {
	id string
	// hello is nil if the relay has not connected to this process.
	hello *control.Hello
	// reportedAt is when this node last heard it, or zero.
	reportedAt time.Time
	// startedAt is the latest time at which its uptime can have been 0.
	startedAt time.Time
	// share is that of the newest report to any node, which arrived at heardAt.
	share   uint32
	heardAt time.Time
	// All but keptShare is lent until lentUntil.
	keptShare  uint32
	lentUntil  time.Time
	isDraining bool
}

// Directory holds the relays that tickets may name.
type Directory struct {
	// rate is the cluster's budget in admissions a second.
	rate   int
	relays map[string]*relay
	// changedAt is when a relay last appeared, or changed its secret.
	changedAt time.Time
}

// NewDirectory returns an empty Directory for a budget of ratePerSecond.
func NewDirectory(ratePerSecond float64) *Directory {
	return &Directory{rate: int(ratePerSecond), relays: map[string]*relay{}}
}

func (d *Directory) loadRelay(id string) *relay {
	if d.relays[id] == nil {
		d.relays[id] = &relay{id: id}
	}
	return d.relays[id]
}

// AddSilentRelay records a relay that an earlier process last heard at reportedAt, unless it is known.
func (d *Directory) AddSilentRelay(id string, reportedAt time.Time) {
	if d.relays[id] == nil {
		d.relays[id] = &relay{id: id, reportedAt: reportedAt, heardAt: reportedAt}
	}
}

// ListShares returns what this node has heard itself, for the AddShares of the admission leader's node.
func (d *Directory) ListShares(now time.Time) (shares []*nodewire.RelayShare) {
	for _, r := range d.relays {
		if silence := now.Sub(r.reportedAt); silence <= retention {
			shares = append(shares, &nodewire.RelayShare{RelayId: r.id, Share: r.share, SilenceMs: nodewire.ToMilliseconds(silence)})
		}
	}
	return shares
}

// AddShares takes the ListShares of another node.
func (d *Directory) AddShares(now time.Time, shares []*nodewire.RelayShare) {
	for _, listed := range shares {
		// A share of 0 may be unknown, as after AddSilentRelay.
		if r, heardAt := d.loadRelay(listed.RelayId), now.Add(-nodewire.ToDuration(listed.SilenceMs)); heardAt.After(r.heardAt) {
			r.share, r.heardAt = cmp.Or(listed.Share, r.share), heardAt
		} else {
			r.share = cmp.Or(r.share, listed.Share)
		}
	}
}

// HandleReport takes a report of the relay that has sent hello.
func (d *Directory) HandleReport(now time.Time, hello *control.Hello, report *control.Report) {
	maps.DeleteFunc(d.relays, func(_ string, r *relay) bool { return now.Sub(r.heardAt) > retention })
	// A relay of an earlier release accepts no ticket.
	if len(hello.TicketSecret) == 0 {
		delete(d.relays, hello.RelayId)
		return
	}
	r := d.loadRelay(hello.RelayId)
	if !bytes.Equal(r.hello.GetTicketSecret(), hello.TicketSecret) || now.Sub(r.reportedAt) > listingTimeout {
		d.changedAt = now
	}
	// A report that has waited in a connection must not extend its loan.
	startedAt := now.Add(-time.Duration(report.UptimeUs) * time.Microsecond)
	if limit := r.startedAt.Add(now.Sub(r.reportedAt) / driftDivisor); r.hello == hello && limit.Before(startedAt) {
		startedAt = limit
	}
	r.hello, r.reportedAt, r.heardAt, r.startedAt, r.share, r.isDraining = hello, now, now, startedAt, report.Share, report.Draining
	if report.ShareLentUntilUs != 0 {
		r.keptShare, r.lentUntil = report.KeptShare, startedAt.Add(time.Duration(report.ShareLentUntilUs)*time.Microsecond)
	}
}

// getSpendableShare returns the most that r can spend while the nodes assign share. A silent relay cannot learn that
// its share has fallen, and any ticket may have named a share of 1.
func (r *relay) getSpendableShare(now time.Time, share uint32) int {
	return int(control.GetRemainingShare(max(r.share, share, 1), now.Sub(r.heardAt)-silenceMargin))
}

// GetShare returns the admissions a second that each relay owns: the most with which all of them fit their part of the budget.
func (d *Directory) GetShare(now time.Time) uint32 {
	total := d.rate - max(d.rate/leaderDivisor, 1)
	return uint32(sort.Search(d.rate/maxShareDivisor, func(index int) bool {
		share, sum := index+1, 0
		for _, r := range d.relays {
			if now.Sub(r.reportedAt) > control.IdleTimeout {
				sum += r.getSpendableShare(now, uint32(share))
			} else {
				sum += share
			}
		}
		return sum > total
	}))
}

// CountUnlentShares returns the admissions a second that relays may spend, and the admission leader therefore must not.
func (d *Directory) CountUnlentShares(now time.Time) (count int) {
	share := d.GetShare(now)
	for _, r := range d.relays {
		if now.Before(r.lentUntil) {
			count += int(r.keptShare)
		} else {
			count += r.getSpendableShare(now, share)
		}
	}
	return count
}

// IssueTicket completes claims with the share of a restarted relay, and returns their ticket, or nil if no relay accepts one.
func (d *Directory) IssueTicket(now time.Time, claims *wire.TicketClaims) *wire.RelayTicket {
	claims.RelayShare = min(d.GetShare(now), 1)
	delay := min(max(now.Sub(d.changedAt), minRenewalDelay/renewalFactor), maxRenewalDelay/renewalFactor) * renewalFactor
	issued := &wire.RelayTicket{Claims: ticket.Encode(claims), RenewAfterMs: uint32(delay.Milliseconds())}
	for _, hello := range d.selectRelays(now, claims.SessionId) {
		key := ticket.DeriveKey(hello.TicketSecret, issued.Claims)
		issued.Relays = append(issued.Relays, &wire.TicketRelay{RelayId: hello.RelayId, Urls: hello.TurnUrls, Key: key[:]})
	}
	if len(issued.Relays) == 0 {
		return nil
	}
	return issued
}

// selectRelays orders the relays by rendezvous hashing, so that the tickets of both peers agree although
// they were issued at different times, and then alternates regions.
func (d *Directory) selectRelays(now time.Time, sessionID string) (selected []*control.Hello) {
	type candidate struct {
		hello       *control.Hello
		digest      [sha256.Size]byte
		regionIndex int
	}
	var candidates []candidate
	for _, r := range d.relays {
		if r.hello != nil && now.Sub(r.reportedAt) <= listingTimeout && !r.isDraining {
			candidates = append(candidates, candidate{hello: r.hello, digest: sha256.Sum256([]byte(sessionID + " " + r.id))})
		}
	}
	slices.SortFunc(candidates, func(a, b candidate) int { return bytes.Compare(a.digest[:], b.digest[:]) })
	countByRegion := map[string]int{}
	for index, c := range candidates {
		candidates[index].regionIndex = countByRegion[c.hello.Region]
		countByRegion[c.hello.Region]++
	}
	slices.SortStableFunc(candidates, func(a, b candidate) int { return cmp.Compare(a.regionIndex, b.regionIndex) })
	for _, c := range candidates[:min(len(candidates), ticket.MaxRelayCount)] {
		selected = append(selected, c.hello)
	}
	return selected
}
