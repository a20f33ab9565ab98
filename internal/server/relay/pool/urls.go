package pool

import (
	"slices"
	"time"

	"github.com/galewright/galewright/internal/wire"
)

// SampleEndpoints returns random relays that take new paths: one of each region, and others up to count.
func (p *Pool) SampleEndpoints(count int) (endpoints []wire.RelayEndpoint) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	now := time.Now()
	candidates := filterRelays(p.relays, func(r *relay) bool { return r.isAvailable(now) })
	if len(candidates) == 0 {
		candidates = filterRelays(p.relays, func(r *relay) bool { return r.isLastResort(now) })
	}
	var chosen, others []*relay
	for _, r := range p.sampleRelaysLocked(candidates, len(candidates)) {
		if slices.ContainsFunc(chosen, r.sharesRegion) {
			others = append(others, r)
		} else {
			chosen = append(chosen, r)
		}
	}
	for _, r := range append(chosen, others[:min(len(others), max(count-len(chosen), 0))]...) {
		urls := slices.Concat(r.hello.StunUrls, r.hello.TurnUrls)
		endpoints = append(endpoints, wire.RelayEndpoint{URLs: urls, Region: r.hello.Region})
	}
	return endpoints
}
