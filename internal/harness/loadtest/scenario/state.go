package scenario

import (
	"cmp"
	"slices"
	"time"

	"github.com/galewright/galewright/internal/platform/clock"
)

// LinkState is a link instance with all effects of one instant applied.
type LinkState struct {
	Link
	// Blocked holds, per [Direction], the paths whose packets are dropped, by a
	// [LinkDown] event or because the site is relay-only.
	Blocked [2]Path
	// ReaddressCount is the number of [LinkReaddress] occurrences so far.
	ReaddressCount int
	// Region is where the link enters the core network.
	Region int
}

// PeerState is the sum of the lasting effects on one peer at one instant.
type PeerState struct {
	Crashed bool
	Paused  bool
	// Media is true if capture (field) or decoding (expert) works.
	Media       bool
	ClockOffset time.Duration
	// SyncDelay is the added time per disk sync.
	SyncDelay time.Duration
	Writable  bool
}

// ResolveLinkState returns the state of a link instance at instant, which may be negative.
func (p *Plan) ResolveLinkState(link int, instant time.Duration) LinkState {
	instance := p.Links[link]
	state := LinkState{Link: p.Scenario.Links[instance.Name], Region: p.Sites[instance.Site].Region}
	if instance.Side == Expert {
		state.Region = cmp.Or(instance.Region, p.Sites[instance.Site].ExpertRegion)
	}
	// The experts of a group call have routes of their own to the SFU.
	if site := &p.Sites[instance.Site]; site.RelayOnly && (instance.Side == Field || !site.Group.HasGroupCalls()) {
		state.Blocked = [2]Path{PathDirect, PathDirect}
	}
	for _, occurrence := range p.ListLinkOccurrences(link) {
		event := occurrence.Event
		if event.Kind == LinkReaddress && occurrence.Start <= instant {
			state.ReaddressCount++
		}
		if occurrence.Contains(instant) {
			event.linkValues.apply(&state.Link)
			state.Region = cmp.Or(event.Region, state.Region)
			state.Blocked[Up] |= event.Blocked[Up]
			state.Blocked[Down] |= event.Blocked[Down]
		}
	}
	return state
}

// ResolvePeerState returns the state of a peer at instant, which may be negative.
func (p *Plan) ResolvePeerState(session int, side Side, instant time.Duration) PeerState {
	state := PeerState{Media: true, Writable: true}
	for _, occurrence := range p.ListPeerOccurrences(session, side) {
		if event := occurrence.Event; occurrence.Contains(instant) {
			event.peerValues.apply(&state)
			state.Crashed = state.Crashed || event.Kind == PeerCrash
			state.Paused = state.Paused || event.Kind == PeerPause
		}
	}
	return state
}

// ListTransitions returns the ascending, distinct instants at which one of
// occurrences starts or ends. A resolved state is constant between them.
func ListTransitions(occurrences []*Occurrence) []time.Duration {
	var instants []time.Duration
	for _, occurrence := range occurrences {
		instants = append(instants, occurrence.Start)
		if occurrence.End != clock.Never {
			instants = append(instants, occurrence.End)
		}
	}
	slices.Sort(instants)
	return slices.Compact(instants)
}
