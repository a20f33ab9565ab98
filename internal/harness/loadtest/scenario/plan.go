package scenario

import (
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"time"
)

// The range of the scale factor.
const (
	minScale = 0.01
	maxScale = 10.0
)

// minNodeCount is the smallest scaled node count of a role.
const minNodeCount = 3

// Plan is a scenario expanded at one scale factor. It is a pure function of the
// scenario and the factor, so each process of a run computes its own. It is
// read-only and safe for concurrent use.
type Plan struct {
	Scenario *Scenario
	Scale    float64
	// Cluster and Regions are scaled.
	Cluster Cluster
	Regions Regions
	// Sites, Sessions and Links refer to each other by index.
	Sites    []Site
	Sessions []Session
	Links    []LinkInstance
	// Occurrences is ordered by start, then by position in the file.
	Occurrences []*Occurrence

	sitesBySet      map[string][]int
	linkOccurrences map[int][]*Occurrence
	peerOccurrences map[peerKey][]*Occurrence
}

// Site is a group of sessions whose field peers share their links.
type Site struct {
	Index                int
	Group                *Group
	Region, ExpertRegion int
	RelayOnly            bool
	Sessions             []int
	// FieldLinks is in order of preference.
	FieldLinks []int
	// TraceOffset is the position in each trace at time 0, as a share of its length.
	TraceOffset float64
}

// Session is one field peer and one expert peer, or a group call.
type Session struct {
	Index int
	Site  int
	// ExpertLinks has the link of each expert.
	ExpertLinks []int
	// Initial sessions join before time 0, the others at JoinAt.
	Initial bool
	JoinAt  time.Duration
	// SendsFiles is true if the field peer sends files one after another; see [Plan.DrawFileSize].
	SendsFiles bool
	// IsRecorded is true for a group call that is created with its recording on.
	IsRecorded bool
}

// LinkInstance is one field link of a site, or the expert link of a session.
type LinkInstance struct {
	// Name is a key of [Scenario.Links].
	Name string
	Site int
	Side Side
	// Region, if not 0, replaces that of the site's experts.
	Region int
}

// ParsePlan parses a scenario and expands it at scale factor 1.
func ParsePlan(text []byte) (*Plan, error) {
	parsed, err := Parse(text)
	if err != nil {
		return nil, err
	}
	return parsed.Expand(1)
}

// Expand draws the population and the event occurrences at a scale factor.
func (s *Scenario) Expand(scale float64) (*Plan, error) {
	if math.IsNaN(scale) || scale < minScale || scale > maxScale {
		return nil, fmt.Errorf("scale factor %v is outside the range %v to %v", scale, minScale, maxScale)
	}
	regions := s.Regions.applyScale(scale)
	plan := &Plan{Scenario: s, Scale: scale, Cluster: s.Cluster.applyScale(scale, regions), Regions: regions}
	sessionCount := 0
	for _, group := range s.Groups {
		sessionCount += plan.countSessions(&group)
	}
	if sessionCount > maxSessionCount {
		return nil, fmt.Errorf("%d sessions at scale factor %v exceed the limit of %d", sessionCount, scale, maxSessionCount)
	}
	for index := range s.Groups {
		plan.addGroup(&s.Groups[index])
	}
	plan.resolveSets()
	if err := plan.expandEvents(); err != nil {
		return nil, err
	}
	return plan, nil
}

func scaleUp(count int, scale float64) int {
	// The tolerance keeps 100 x 0.07 = 7.000000000000001 from rounding up to 8.
	return int(math.Ceil(float64(count)*scale - 1e-9))
}

// applyScale takes the node counts from regions, which are already scaled, if there are any.
func (c Cluster) applyScale(scale float64, regions Regions) Cluster {
	signalingCount := max(minNodeCount, scaleUp(c.SignalingCount, scale))
	relayCount := max(minNodeCount, scaleUp(c.RelayCount, scale))
	if signaling, relays := regions.ListNodeRegions(); len(regions) > 0 {
		signalingCount, relayCount = len(signaling), len(relays)
	}
	sfuCount, sfuLegCount := c.scaleSFUs(scale, regions)
	return Cluster{
		SFUCount:           sfuCount,
		SFULegCount:        sfuLegCount,
		SignalingCount:     signalingCount,
		RelayCount:         relayCount,
		AdmissionPerSecond: c.AdmissionPerSecond * scale,
		RelayMbps:          c.RelayMbps * float64(c.RelayCount) * scale / float64(relayCount),
	}
}

// NewRandom returns a random stream that depends only on the seed and on labels,
// which are strings and integers. With one stream per purpose, an edit to one
// part of a scenario does not change the draws of another.
func (p *Plan) NewRandom(labels ...any) *rand.Rand {
	digest := sha256.Sum256(fmt.Appendf(nil, "%d %#v", p.Scenario.Seed, labels))
	return rand.New(rand.NewPCG(binary.BigEndian.Uint64(digest[:]), binary.BigEndian.Uint64(digest[8:])))
}

func roundShare(share float64, count int) int { return int(math.Round(share * float64(count))) }

// pickShare returns round(share x count) distinct random indexes below count.
func pickShare(random *rand.Rand, share float64, count int) []int {
	return random.Perm(count)[:roundShare(share, count)]
}

func (p *Plan) countSessions(group *Group) int {
	return max(1, roundShare(p.Scale, group.SessionCount))
}

func (p *Plan) addGroup(group *Group) {
	firstSite, firstSession := len(p.Sites), len(p.Sessions)
	sizes := p.NewRandom("site_size", group.Name)
	for remaining := p.countSessions(group); remaining > 0; {
		size := min(remaining, int(group.SiteSize.Draw(sizes)))
		p.addSite(group, size)
		remaining -= size
	}
	sites, sessions := p.Sites[firstSite:], p.Sessions[firstSession:]

	regions, offsets := p.NewRandom("region", group.Name), p.NewRandom("trace_offset", group.Name)
	region, expertRegions := p.Scenario.Region, p.NewRandom("expert_region", group.Name)
	if group.Region != nil {
		region = group.Region
	}
	for index := range sites {
		sites[index].Region = int(region.Draw(regions))
		sites[index].ExpertRegion = sites[index].Region
		if group.ExpertRegion != nil {
			sites[index].ExpertRegion = int(group.ExpertRegion.Draw(expertRegions))
		}
		sites[index].TraceOffset = offsets.Float64()
	}
	for _, index := range pickShare(p.NewRandom("relay_only", group.Name), group.RelayOnlyShare, len(sites)) {
		sites[index].RelayOnly = true
	}
	for _, index := range pickShare(p.NewRandom("files", group.Name), group.FileShare, len(sessions)) {
		sessions[index].SendsFiles = true
	}
	for _, index := range pickShare(p.NewRandom("recorded", group.Name), group.RecordedShare, len(sessions)) {
		sessions[index].IsRecorded = true
	}
	if group.JoinAtSeconds != nil {
		joins := p.NewRandom("join_at_s", group.Name)
		for index := range sessions {
			sessions[index].JoinAt = convertSeconds(group.JoinAtSeconds.Draw(joins))
		}
	}
}

func (p *Plan) addSite(group *Group, sessionCount int) {
	site := Site{Index: len(p.Sites), Group: group}
	for _, name := range group.FieldLinks {
		site.FieldLinks = append(site.FieldLinks, p.addLink(LinkInstance{Name: name, Site: site.Index, Side: Field}))
	}
	for range sessionCount {
		site.Sessions = append(site.Sessions, len(p.Sessions))
		p.Sessions = append(p.Sessions, Session{
			Index:       len(p.Sessions),
			Site:        site.Index,
			ExpertLinks: p.addExpertLinks(&site, len(p.Sessions)),
			Initial:     group.JoinAtSeconds == nil,
		})
	}
	p.Sites = append(p.Sites, site)
}

func (p *Plan) addLink(link LinkInstance) (index int) {
	p.Links = append(p.Links, link)
	return len(p.Links) - 1
}

// ListInitialSessions returns the sessions that join before time 0, in the order in which they do.
func (p *Plan) ListInitialSessions() []int {
	shuffled := p.NewRandom("join_order").Perm(len(p.Sessions))
	return slices.DeleteFunc(shuffled, func(index int) bool { return !p.Sessions[index].Initial })
}

// GetSite returns the site of a session.
func (p *Plan) GetSite(session int) *Site { return &p.Sites[p.Sessions[session].Site] }

// ListLinks returns the indexes of a peer's link instances, in order of preference.
func (p *Plan) ListLinks(session int, side Side) []int {
	if side != Field {
		return []int{p.Sessions[session].ExpertLinks[side.GetNumber()-1]}
	}
	return p.GetSite(session).FieldLinks
}

// FormatUplinkName returns the interface name of a link instance. A peer may have two links of one name.
func (p *Plan) FormatUplinkName(link int) string {
	return fmt.Sprintf("%s-%d", p.Links[link].Name, link)
}

// DrawFileSize returns the size of file number fileIndex of a session with SendsFiles.
func (p *Plan) DrawFileSize(session, fileIndex int) int64 {
	return int64(p.GetSite(session).Group.FileSizeBytes.Draw(p.NewRandom("size_bytes", session, fileIndex)))
}
