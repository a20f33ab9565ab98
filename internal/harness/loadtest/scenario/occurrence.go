package scenario

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/galewright/galewright/internal/platform/clock"
)

// maxOccurrenceCount limits a plan to about 400 MB.
const maxOccurrenceCount = 5_000_000

// Occurrence is one repetition of an event on one link instance, one peer or, for
// a node event, the cluster.
type Occurrence struct {
	Event      *Event
	Repetition int
	// Interval is when the effect applies. Start is before the end of the run. End
	// equals Start for an instant event, and is [clock.Never] without for_s.
	Interval
	// Link is the index of the link instance of a link event.
	Link int
	// Session and Side are the peer of a peer event.
	Session int
	Side    Side
	// SizeBytes is the file size of a [SendFile] action.
	SizeBytes int64
}

type peerKey struct {
	session int
	side    Side
}

// ListLinkOccurrences returns the occurrences on one link instance, in order.
func (p *Plan) ListLinkOccurrences(link int) []*Occurrence { return p.linkOccurrences[link] }

// ListPeerOccurrences returns the occurrences of peer events on one peer, in order.
func (p *Plan) ListPeerOccurrences(session int, side Side) []*Occurrence {
	return p.peerOccurrences[peerKey{session, side}]
}

// Pick is the rule by which a node event selects its nodes.
type Pick string

// Values of Pick. PickFirst selects the same nodes in every repetition and every event.
const (
	PickRandom  Pick = "random"
	PickBusiest Pick = "busiest"
	PickFirst   Pick = "first"
)

// PickNodes returns the indexes of the nodes that an occurrence of a node event acts
// on. sentBytes holds, for each node of the role, the bytes sent in the last 10 s.
func (p *Plan) PickNodes(occurrence *Occurrence, sentBytes []int64) []int {
	event := occurrence.Event
	nodes := p.NewRandom("pick", event.Index, occurrence.Repetition).Perm(len(sentBytes))
	switch event.Pick {
	case PickBusiest:
		slices.SortStableFunc(nodes, func(a, b int) int { return cmp.Compare(sentBytes[b], sentBytes[a]) })
	case PickFirst:
		slices.Sort(nodes)
	case PickRandom:
	}
	return nodes[:min(len(nodes), max(1, roundShare(event.Share, len(nodes))))]
}

func (p *Plan) expandEvents() error {
	for index := range p.Scenario.Events {
		event := &p.Scenario.Events[index]
		for _, target := range p.listTargets(event) {
			for _, side := range p.listEventSides(event, target) {
				p.addOccurrences(event, target, side)
			}
			if len(p.Occurrences) > maxOccurrenceCount {
				return fmt.Errorf("events[%d]: targets times repeat exceed the limit of %d occurrences", index, maxOccurrenceCount)
			}
		}
	}
	slices.SortStableFunc(p.Occurrences, func(a, b *Occurrence) int { return cmp.Compare(a.Start, b.Start) })

	p.linkOccurrences, p.peerOccurrences = map[int][]*Occurrence{}, map[peerKey][]*Occurrence{}
	for _, occurrence := range p.Occurrences {
		switch event := occurrence.Event; {
		case event.Kind.isLinkEvent():
			p.linkOccurrences[occurrence.Link] = append(p.linkOccurrences[occurrence.Link], occurrence)
		case event.Kind.isPeerEvent():
			key := peerKey{occurrence.Session, occurrence.Side}
			p.peerOccurrences[key] = append(p.peerOccurrences[key], occurrence)
		}
	}
	return nil
}

// listTargets returns one session index per independent draw of spread_s and for_s.
// A site's first session represents its field links; a node event has one draw.
func (p *Plan) listTargets(event *Event) []int {
	if event.Kind.IsNodeEvent() {
		return []int{0}
	}
	sessions := p.ListSessions(event.Target)
	if event.Kind.isLinkEvent() && event.Side == Field {
		return slices.DeleteFunc(sessions, func(session int) bool { return p.GetSite(session).Sessions[0] != session })
	}
	return sessions
}

func (p *Plan) addOccurrences(event *Event, session int, side Side) {
	labels := []any{"event", event.Index, session}
	if side != event.Side {
		labels = append(labels, string(side))
	}
	random := p.NewRandom(labels...)
	start := event.At + convertSeconds(random.Float64()*event.Spread.Seconds())
	for repetition := 0; repetition < event.RepeatCount && start < p.Scenario.Duration; repetition++ {
		occurrence := Occurrence{Event: event, Repetition: repetition, Interval: Interval{start, clock.Never}}
		if event.Kind.isInstant() {
			occurrence.End = start
		} else if event.ForSeconds != nil {
			occurrence.End = start + convertSeconds(event.ForSeconds.Draw(random))
		}
		if event.SizeBytes != nil {
			occurrence.SizeBytes = int64(event.SizeBytes.Draw(random))
		}
		if event.Kind.isLinkEvent() {
			p.addLinkOccurrences(occurrence, p.ListLinks(session, side))
		} else {
			occurrence.Session, occurrence.Side = session, side
			p.Occurrences = append(p.Occurrences, &occurrence)
		}
		start += event.Period
	}
}

func (p *Plan) addLinkOccurrences(occurrence Occurrence, links []int) {
	for _, link := range links {
		if name := occurrence.Event.LinkName; name == "" || name == p.Links[link].Name {
			occurrence.Link = link
			p.Occurrences = append(p.Occurrences, new(occurrence))
		}
	}
}
