package pool

import (
	"slices"
	"time"
)

// SampleURLs returns the STUN and TURN URLs of up to count random relays that take new paths.
func (p *Pool) SampleURLs(count int) (urls [][]string) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	now := time.Now()
	candidates := filterRelays(p.relays, func(r *relay) bool { return r.isAvailable(now) })
	for _, r := range p.sampleRelaysLocked(candidates, count) {
		urls = append(urls, slices.Concat(r.hello.StunUrls, r.hello.TurnUrls))
	}
	return urls
}
