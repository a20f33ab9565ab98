package scenario

import "slices"

// listSites returns the ascending site indexes of a group, a set or [AllSet].
func (p *Plan) listSites(setName string) []int { return p.sitesBySet[setName] }

// ListSessions returns the ascending session indexes of a group, a set or [AllSet].
func (p *Plan) ListSessions(setName string) []int {
	var sessions []int
	for _, site := range p.listSites(setName) {
		sessions = append(sessions, p.Sites[site].Sessions...)
	}
	return sessions
}

func (p *Plan) resolveSets() {
	p.sitesBySet = map[string][]int{}
	for _, site := range p.Sites {
		p.sitesBySet[AllSet] = append(p.sitesBySet[AllSet], site.Index)
		p.sitesBySet[site.Group.Name] = append(p.sitesBySet[site.Group.Name], site.Index)
	}
	for _, set := range p.Scenario.Sets {
		p.sitesBySet[set.Name] = p.resolveSet(set)
	}
}

func (p *Plan) resolveSet(set Set) []int {
	sites, excluded := p.computeUnion(set.From), p.computeUnion(set.Except)
	from := slices.Compact(slices.Sorted(slices.Values(set.From)))
	p.NewRandom("shuffle", from).Shuffle(len(sites), func(i, j int) { sites[i], sites[j] = sites[j], sites[i] })
	sites = slices.DeleteFunc(sites, func(index int) bool {
		site := &p.Sites[index]
		_, isExcluded := slices.BinarySearch(excluded, index)
		return isExcluded ||
			(set.Regions != nil && !slices.Contains(set.Regions, site.Region)) ||
			(set.RelayOnly != nil && *set.RelayOnly != site.RelayOnly)
	})
	sites = sites[roundShare(set.Slice[0], len(sites)):roundShare(set.Slice[1], len(sites))]
	slices.Sort(sites)
	return sites
}

func (p *Plan) computeUnion(setNames []string) []int {
	var sites []int
	for _, name := range setNames {
		sites = append(sites, p.listSites(name)...)
	}
	slices.Sort(sites)
	return slices.Compact(sites)
}
