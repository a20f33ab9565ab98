package network

import (
	"context"
	"net"
	"net/netip"
	"slices"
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
	// dialLookupTimeout is below the shortest timeout of a dial, so that its error names the lookup.
	dialLookupTimeout = 5 * time.Second
)

// nameKey identifies a cached answer. uplink is empty for the answer that all uplinks share.
type nameKey struct{ family, host, uplink string }

type nameEntry struct {
	// addresses is the newest answer. It never expires, since the resolver may fail with the link.
	addresses []netip.Addr
	// resolved is closed once addresses is set.
	resolved chan struct{}
	newest   *lookup
	// Until recheckUntil, the resolver has answered so recently that a dial waits for its next answer.
	recheckUntil time.Duration
}

type lookup struct {
	startedAt time.Duration
	// done is closed once err or the entry's addresses are set.
	done chan struct{}
	err  error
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

// lookupForDial returns the addresses of host for a dial on the uplink called uplinkName, which may be empty.
//
// A captive portal answers every query with its own address. So each uplink prefers an answer of its own, and a
// dial that follows an answer closely, probably because an earlier dial has failed, waits briefly for a new one.
func (a *Access) lookupForDial(ctx context.Context, uplinkName, host string) ([]netip.Addr, error) {
	ctx, cancel := context.WithTimeout(ctx, dialLookupTimeout)
	defer cancel()
	if _, err := netip.ParseAddr(host); err == nil {
		return a.LookupHost(ctx, host)
	}
	key := nameKey{family: "ip", host: host}
	a.mutex.Lock()
	needsRecheck := a.names[key] != nil && a.clock.Now() < a.names[key].recheckUntil
	a.mutex.Unlock()
	shared, err := a.lookupCached(ctx, key.family, host)
	if err != nil {
		return nil, err
	}
	if len(a.ListInternetUplinks()) > 1 {
		key.uplink = uplinkName
	}
	refreshInterval := lookupRefreshInterval
	if needsRecheck {
		refreshInterval = lookupRetryInterval
	}
	entry, pending := a.startLookupIfDue(key, refreshInterval)
	if needsRecheck {
		a.waitForLookup(ctx, pending)
	}
	a.mutex.Lock()
	if entry.addresses == nil {
		// The uplink keeps these addresses if it has no resolver, and a portal later replaces the shared ones.
		entry.addresses = shared
		close(entry.resolved)
	}
	addresses := slices.Clone(entry.addresses)
	a.mutex.Unlock()
	if key.uplink != "" {
		for _, address := range shared {
			addresses = appendUnique(addresses, address)
		}
	}
	return a.appendNAT64Addresses(ctx, addresses), nil
}

// waitForLookup returns once pending has ended, or has run for lookupRetryInterval.
func (a *Access) waitForLookup(ctx context.Context, pending *lookup) {
	ctx, cancel := context.WithTimeout(ctx, pending.startedAt+lookupRetryInterval-a.clock.Now())
	defer cancel()
	select {
	case <-pending.done:
	case <-ctx.Done():
	}
}

// PrefetchHost looks host up for a later DialTCP, unless its addresses are known or a proxy applies.
func (a *Access) PrefetchHost(ctx context.Context, host string) {
	a.mutex.Lock()
	entry := a.names[nameKey{family: "ip", host: host}]
	isKnown := entry != nil && entry.addresses != nil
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

// lookupCached returns known addresses even if ctx is done.
func (a *Access) lookupCached(ctx context.Context, family, host string) ([]netip.Addr, error) {
	entry, pending := a.startLookupIfDue(nameKey{family: family, host: host}, lookupRefreshInterval)
	var err error
	select {
	case <-entry.resolved:
	case <-pending.done:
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

func (a *Access) startLookupIfDue(key nameKey, refreshInterval time.Duration) (*nameEntry, *lookup) {
	now := a.clock.Now()
	a.mutex.Lock()
	defer a.mutex.Unlock()
	entry := a.names[key]
	if entry == nil {
		entry = &nameEntry{resolved: make(chan struct{})}
		a.names[key] = entry
	}
	interval := lookupRetryInterval
	if entry.addresses != nil {
		interval = refreshInterval
	}
	if entry.newest == nil || now-entry.newest.startedAt >= interval {
		entry.newest = &lookup{startedAt: now, done: make(chan struct{})}
		go a.runLookup(entry, entry.newest, key)
	}
	return entry, entry.newest
}

// listAttempts asks through the uplink of key. Without one, it asks the system's resolver and then through each uplink.
func (a *Access) listAttempts(key nameKey) []attempt[[]netip.Addr] {
	var attempts []attempt[[]netip.Addr]
	uplinks := a.ListInternetUplinks()
	index := slices.IndexFunc(uplinks, func(u Uplink) bool { return u.Name == key.uplink })
	if key.uplink != "" && index >= 0 {
		uplinks = uplinks[index : index+1]
	} else {
		attempts = append(attempts, func(ctx context.Context) ([]netip.Addr, error) {
			return a.lookupInSystem(ctx, key.family, key.host)
		})
		if len(uplinks) == 0 || len(uplinks) == 1 && uplinks[0].Resolvers == nil {
			return attempts
		}
	}
	// The first uplink comes last, since the system's resolver has probably used it.
	for _, uplink := range slices.Concat(uplinks[1:], uplinks[:1]) {
		attempts = append(attempts, func(ctx context.Context) ([]netip.Addr, error) {
			return a.LookupOnUplink(ctx, uplink, key.family, key.host)
		})
	}
	return attempts
}

func (a *Access) runLookup(entry *nameEntry, pending *lookup, key nameKey) {
	defer close(pending.done)
	ctx, cancel := context.WithTimeout(context.Background(), lookupTimeout)
	defer cancel()
	addresses, err := raceAttempts(ctx, a.clock, a.listAttempts(key), func([]netip.Addr) {})
	if err != nil {
		pending.err = err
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
	entry.addresses, entry.recheckUntil = addresses, a.clock.Now()+lookupRefreshInterval
}
