package pool

import (
	"math/rand/v2"
	"time"
)

// SampleBridgeURLs returns the bridge URLs of up to relayCount random live relays.
func (p *Pool) SampleBridgeURLs(relayCount int) []string {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	var urls []string
	now := time.Now()
	for _, index := range rand.Perm(len(p.relays)) {
		if r := p.relays[index]; relayCount > 0 && r.isAlive(now) && !r.draining && len(r.hello.BridgeUrls) > 0 {
			urls = append(urls, r.hello.BridgeUrls...)
			relayCount--
		}
	}
	return urls
}
