package relay

import (
	"net/netip"
	"slices"
	"time"

	"github.com/pion/stun/v4"

	"github.com/galewright/galewright/internal/server/relay/control"
	"github.com/galewright/galewright/internal/wire/turnwire"
)

// Limits of the paths of network checks, which anybody can open.
const (
	maxCheckPaths          = 64
	maxCheckPathsPerSource = 12
	// maxCheckAllocations covers the two peer connections of a page, on each of four local addresses.
	maxCheckAllocations = 8
	// checkPathLifetime covers a browser's handshakes at a round trip of 3 s.
	checkPathLifetime = time.Minute
	// checkRateCap is in bits per second.
	checkRateCap = 96_000
	// checkCapacityPercent of Config.MaxAllocations may be in use when a check allocates. The rest is kept for calls.
	checkCapacityPercent = 75
)

// checkPath lets a network check try what a call needs, without a session. Its allocations reach only each other.
type checkPath struct {
	path
	source    netip.Prefix
	expiresAt time.Duration
}

// checkPathTable maps usernames to check paths. Server.mutex protects it.
type checkPathTable map[string]*checkPath

// authenticate sets r.path. An Allocate creates the path of a new username, if the relay hasCapacity.
func (t checkPathTable) authenticate(r *request, username string, hasCapacity bool) stun.ErrorCode {
	key := stun.NewLongTermIntegrity(username, turnwire.Realm, turnwire.CheckPassword)
	isAllocate := r.message.Type.Method == stun.MethodAllocate
	p := t[username]
	if key.Check(r.message) != nil || p == nil && !isAllocate {
		return stun.CodeUnauthorized
	}
	if p == nil {
		source := getSourcePrefix(r.client.address.Addr())
		if !hasCapacity || len(t) >= maxCheckPaths || t.countPaths(source) >= maxCheckPathsPerSource {
			return stun.CodeAllocQuotaReached
		}
		p = &checkPath{path: path{key: key, isCheck: true}, source: source, expiresAt: r.now + checkPathLifetime}
		p.settings.Store(&control.Path{RateCap: checkRateCap})
		t[username] = p
	}
	if isAllocate && (!hasCapacity || len(p.allocations) >= maxCheckAllocations) {
		return stun.CodeAllocQuotaReached
	}
	r.path = &p.path
	return codeSuccess
}

// getSourcePrefix returns an IPv4 address, or the /64 of an IPv6 address.
func getSourcePrefix(address netip.Addr) netip.Prefix {
	return netip.PrefixFrom(address, min(address.BitLen(), 64)).Masked()
}

func (t checkPathTable) countPaths(source netip.Prefix) (count int) {
	for _, p := range t {
		if p.source == source {
			count++
		}
	}
	return count
}

// removeEnded removes the paths that have expired at now, or have no allocation left.
func (t checkPathTable) removeEnded(now time.Duration, deleteAllocation func(*allocation)) {
	for username, p := range t {
		if now >= p.expiresAt || len(p.allocations) == 0 {
			for _, a := range slices.Backward(p.allocations) {
				deleteAllocation(a)
			}
			delete(t, username)
		}
	}
}
