package scenario

import (
	"fmt"
	"math"
	"slices"
	"strconv"
	"strings"

	"go.yaml.in/yaml/v3"

	"github.com/galewright/galewright/internal/wire"
)

const (
	// maxExpertCount is the product's limit for a group call.
	maxExpertCount = 7
	// minSFUCount is the smallest scaled count of SFUs, which leaves one for the calls of another.
	minSFUCount = 2
)

// GetParticipantSide returns the side with a participant's number: 0 is [Field], 1 is [Expert], and only group calls have more.
func GetParticipantSide(number int) Side {
	if number < 2 {
		return []Side{Field, Expert}[number]
	}
	return Expert + Side(strconv.Itoa(number))
}

// GetNumber is the inverse of [GetParticipantSide].
func (s Side) GetNumber() int {
	if s == Field {
		return 0
	}
	number, _ := strconv.Atoi(strings.TrimPrefix(string(s), string(Expert))) // The first expert has no suffix.
	return max(number, 1)
}

// GetRole returns the role of the side's device.
func (s Side) GetRole() wire.Role {
	if s == Field {
		return wire.Role_FIELD
	}
	return wire.Role_EXPERT
}

// HasGroupCalls reports whether the group's sessions are calls through an SFU.
func (g *Group) HasGroupCalls() bool { return g.ExpertCount != nil }

// HasGroupCalls reports whether any group has them.
func (s *Scenario) HasGroupCalls() bool {
	return slices.ContainsFunc(s.Groups, func(group Group) bool { return group.HasGroupCalls() })
}

// IsGroupCall reports whether a session is a call through an SFU.
func (p *Plan) IsGroupCall(session int) bool { return p.GetSite(session).Group.HasGroupCalls() }

// ListSides returns the participants of a session, in the order of their numbers.
func (p *Plan) ListSides(session int) []Side {
	sides := make([]Side, 1+len(p.Sessions[session].ExpertLinks))
	for number := range sides {
		sides[number] = GetParticipantSide(number)
	}
	return sides
}

// CountLegs returns the number of the product's sessions that carry a session of the plan.
func (p *Plan) CountLegs(session int) int {
	if p.IsGroupCall(session) {
		return 1 + len(p.Sessions[session].ExpertLinks)
	}
	return 1
}

// ListSFURegions returns the region of each SFU, which is 0 in a plan without regions.
func (p *Plan) ListSFURegions() []int {
	if len(p.Regions) == 0 {
		return make([]int, p.Cluster.SFUCount)
	}
	return p.Regions.ListSFURegions()
}

// ListSFURegions returns the region of each SFU.
func (r Regions) ListSFURegions() (regions []int) {
	for index, region := range r {
		regions = append(regions, slices.Repeat([]int{index + 1}, region.SFUCount)...)
	}
	return regions
}

// scaleSFUs returns the scaled count of SFUs, and the limit on each one's legs that scales their total.
func (c Cluster) scaleSFUs(scale float64, regions Regions) (count, maxLegCount int) {
	if c.SFUCount == 0 {
		return 0, 0
	}
	if count = max(min(minSFUCount, c.SFUCount), scaleUp(c.SFUCount, scale)); len(regions) > 0 {
		count = len(regions.ListSFURegions())
	}
	return count, max(1+maxExpertCount, int(math.Ceil(float64(c.SFULegCount*c.SFUCount)*scale/float64(count))))
}

// addExpertLinks draws the experts of a session. Those of a group call each have a region of their own.
func (p *Plan) addExpertLinks(site *Site, session int) (links []int) {
	group, count := site.Group, 1
	if !group.HasGroupCalls() && len(group.ExpertLinks) == 1 {
		return []int{p.addLink(LinkInstance{Name: group.ExpertLinks[0], Site: site.Index, Side: Expert})}
	}
	random := p.NewRandom("experts", session)
	if group.HasGroupCalls() {
		count = int(group.ExpertCount.Draw(random))
	}
	for range count {
		link := LinkInstance{Name: group.ExpertLinks[random.IntN(len(group.ExpertLinks))], Site: site.Index, Side: Expert}
		if group.HasGroupCalls() && group.ExpertRegion != nil {
			link.Region = int(group.ExpertRegion.Draw(random))
		}
		links = append(links, p.addLink(link))
	}
	return links
}

// listEventSides returns the participants of a session on whom a link or peer event acts.
func (p *Plan) listEventSides(event *Event, session int) []Side {
	if event.Side != Expert {
		return []Side{event.Side}
	}
	return slices.DeleteFunc(p.ListSides(session)[1:], func(side Side) bool {
		return event.ExpertNumber != 0 && side.GetNumber() != event.ExpertNumber || event.Action == Remove && !p.IsGroupCall(session)
	})
}

// readExperts reads the keys experts, expert_link and recorded of a group.
func (p *parser) readExperts(o *object, group *Group) {
	count, links := o.getOptional("experts"), o.getRequired("expert_link")
	if !links.hasKind(yaml.SequenceNode) {
		group.ExpertLinks = []string{p.readLinkName(links)}
	} else if group.ExpertLinks = readList(links, p.readLinkName); len(group.ExpertLinks) == 0 {
		links.failExpecting("at least one link name")
	}
	group.ExpertCount = count.readIntegerDistribution(maxExpertCount, fmt.Sprintf("1 to %d experts", maxExpertCount))
	if count.isPresent() && p.scenario.Cluster.SFUCount == 0 {
		count.failf("a group call needs an SFU, but the cluster has none")
	}
	recorded := o.getOptional("recorded")
	if group.RecordedShare = recorded.readShare(); group.RecordedShare > 0 && !count.isPresent() {
		recorded.failf("only a group call can be recorded, so the group needs the key experts")
	}
}
