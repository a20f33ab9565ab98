package network

import (
	"context"
	"net"
	"net/netip"
	"time"
)

const (
	// lookupTimeout only releases resources: callers have their own deadlines, and lookups overlap.
	lookupTimeout = 30 * time.Second
	// lookupRetryInterval is the least gap between lookups of a name without known addresses.
	// A new query finds a returned link sooner than the resolver's retransmission after 5 s.
	lookupRetryInterval = 500 * time.Millisecond
	// lookupRefreshInterval is the least gap between lookups of a name with known addresses.
	lookupRefreshInterval = 5 * time.Second
)

type nameEntry struct {
	// addresses is the newest answer. It never expires, since the resolver may fail with the link.
	addresses []netip.Addr
	// resolved is closed once addresses is set.
	resolved chan struct{}
	newest   *lookup
}

type lookup struct {
	startedAt time.Duration
	// failed is closed once err is set.
	failed chan struct{}
	err    error
}

// LookupHost returns the read-only addresses of host, which may be an IP address. Known addresses are returned
// at once and refreshed in the background. A lookup outlives ctx, so a slow answer serves the next call.
// If host has only IPv4 and an uplink only IPv6, the result includes the addresses that NAT64 translates.
func (a *Access) LookupHost(ctx context.Context, host string) ([]netip.Addr, error) {
	if literal, err := netip.ParseAddr(host); err == nil {
		return a.appendNAT64Addresses(ctx, []netip.Addr{literal.Unmap()}), nil
	}
	addresses, err := a.lookupCached(ctx, "ip", host)
	if err != nil {
		return nil, err
	}
	return a.appendNAT64Addresses(ctx, addresses), nil
}

// PrefetchHost looks host up for a later DialTCP, unless its addresses are known or a proxy applies.
func (a *Access) PrefetchHost(ctx context.Context, host string) {
	a.mutex.Lock()
	isKnown := a.names[host] != nil && a.names[host].addresses != nil
	a.mutex.Unlock()
	if proxyURL, _ := a.FindProxy(host); proxyURL == nil && !isKnown && !a.hasOwnResolver() {
		_, _ = a.LookupHost(ctx, host)
	}
}

// hasOwnResolver is true for a Network of the application, which may be a tunnel with names of its own.
func (a *Access) hasOwnResolver() bool {
	_, listsUplinks := a.network.(UplinkLister)
	return !listsUplinks
}

// lookupCached returns known addresses even if ctx is done. Each host is always used with the same family.
func (a *Access) lookupCached(ctx context.Context, family, host string) ([]netip.Addr, error) {
	entry, pending := a.startLookupIfDue(family, host)
	var err error
	select {
	case <-entry.resolved:
	case <-pending.failed:
		err = pending.err
	case <-ctx.Done():
		err = &net.DNSError{Name: host, Err: ctx.Err().Error(), UnwrapErr: ctx.Err(), IsTimeout: true}
	}
	a.mutex.Lock()
	defer a.mutex.Unlock()
	if entry.addresses == nil {
		return nil, err
	}
	return entry.addresses, nil
}

func (a *Access) startLookupIfDue(family, host string) (*nameEntry, *lookup) {
	now := a.clock.Now()
	a.mutex.Lock()
	defer a.mutex.Unlock()
	entry := a.names[host]
	if entry == nil {
		entry = &nameEntry{resolved: make(chan struct{})}
		a.names[host] = entry
	}
	interval := lookupRetryInterval
	if entry.addresses != nil {
		interval = lookupRefreshInterval
	}
	if entry.newest == nil || now-entry.newest.startedAt >= interval {
		entry.newest = &lookup{startedAt: now, failed: make(chan struct{})}
		go a.runLookup(entry, entry.newest, family, host)
	}
	return entry, entry.newest
}

// runLookup asks the system's resolver first, and then the DNS servers through each uplink.
func (a *Access) runLookup(entry *nameEntry, pending *lookup, family, host string) {
	attempts := []attempt[[]netip.Addr]{func(ctx context.Context) ([]netip.Addr, error) {
		return a.lookupInSystem(ctx, family, host)
	}}
	if uplinks := a.ListInternetUplinks(); len(uplinks) > 1 || len(uplinks) == 1 && uplinks[0].Resolvers != nil {
		// The first uplink comes last, since the system's resolver has probably used it.
		for _, uplink := range append(uplinks[1:], uplinks[0]) {
			attempts = append(attempts, func(ctx context.Context) ([]netip.Addr, error) {
				return a.LookupOnUplink(ctx, uplink, family, host)
			})
		}
	}
	ctx, cancel := context.WithTimeout(context.Background(), lookupTimeout)
	defer cancel()
	addresses, err := raceAttempts(ctx, a.clock, attempts, func([]netip.Addr) {})
	if err != nil {
		pending.err = err
		close(pending.failed)
		return
	}
	for index, address := range addresses {
		addresses[index] = address.Unmap()
	}
	a.mutex.Lock()
	defer a.mutex.Unlock()
	if entry.addresses == nil {
		close(entry.resolved)
	}
	entry.addresses = addresses
}
