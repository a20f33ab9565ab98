package relay

import (
	"cmp"
	"net/netip"
	"slices"
	"sync"
	"time"

	"github.com/pion/stun/v4"

	"github.com/galewright/galewright/internal/wire/turnwire"
)

const (
	// Lifetimes fixed by RFC 8656 sections 9 and 12.
	permissionLifetime = 5 * time.Minute
	channelLifetime    = 10 * time.Minute
	// maxPeers limits an allocation's permissions, and its channels. A session needs
	// one for each candidate of the other peer, and for each of its address changes.
	maxPeers = 64
)

type permission struct {
	address   netip.Addr
	expiresAt time.Duration
}

type channelBinding struct {
	peer      netip.AddrPort
	channel   turnwire.Channel
	expiresAt time.Duration
}

// peerTable holds one allocation's permissions and channel bindings. They are
// slices because there is rarely more than one of each.
type peerTable struct {
	mutex       sync.Mutex
	permissions []permission
	bindings    []channelBinding
}

// findPeer returns the peer to which channel is bound. ChannelData from the client
// needs no permission (RFC 8656 section 12.6).
func (t *peerTable) findPeer(now time.Duration, channel turnwire.Channel) (netip.AddrPort, bool) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for _, binding := range t.bindings {
		if binding.channel == channel {
			return binding.peer, now < binding.expiresAt
		}
	}
	return netip.AddrPort{}, false
}

// findChannel returns the channel bound to peer, or 0, and the remaining lifetime
// of its permission, which is positive if peer is permitted.
func (t *peerTable) findChannel(now time.Duration, peer netip.AddrPort) (channel turnwire.Channel, permittedFor time.Duration) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for _, binding := range t.bindings {
		if binding.peer == peer && now < binding.expiresAt {
			channel = binding.channel
			break
		}
	}
	return channel, t.getExpiryLocked(peer.Addr()) - now
}

// permit installs or refreshes permissions for all of addresses, or for none.
func (t *peerTable) permit(now time.Duration, addresses ...netip.Addr) stun.ErrorCode {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return t.permitLocked(now, addresses...)
}

// permitWithEviction permits address, if necessary in place of the permission that expires first.
func (t *peerTable) permitWithEviction(now time.Duration, address netip.Addr) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.permitLocked(now, address) != codeSuccess {
		oldest := slices.MinFunc(t.permissions, func(a, b permission) int { return cmp.Compare(a.expiresAt, b.expiresAt) })
		t.permissions[slices.Index(t.permissions, oldest)] = permission{address, now + permissionLifetime}
	}
}

// bindChannel creates or refreshes a channel binding and its permission.
func (t *peerTable) bindChannel(now time.Duration, channel turnwire.Channel, peer netip.AddrPort) stun.ErrorCode {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.bindings = slices.DeleteFunc(t.bindings, func(b channelBinding) bool { return now >= b.expiresAt })
	index := slices.IndexFunc(t.bindings, func(b channelBinding) bool { return b.channel == channel || b.peer == peer })
	switch {
	case index >= 0 && (t.bindings[index].channel != channel || t.bindings[index].peer != peer):
		return stun.CodeBadRequest
	case index < 0 && len(t.bindings) == maxPeers, t.permitLocked(now, peer.Addr()) != codeSuccess:
		return stun.CodeInsufficientCapacity
	case index < 0:
		t.bindings = append(t.bindings, channelBinding{peer, channel, now + channelLifetime})
	default:
		t.bindings[index].expiresAt = now + channelLifetime
	}
	return codeSuccess
}

func (t *peerTable) permitLocked(now time.Duration, addresses ...netip.Addr) stun.ErrorCode {
	updated := slices.DeleteFunc(slices.Clone(t.permissions), func(p permission) bool {
		return now >= p.expiresAt || slices.Contains(addresses, p.address)
	})
	for index, address := range addresses {
		if !slices.Contains(addresses[:index], address) {
			updated = append(updated, permission{address, now + permissionLifetime})
		}
		if len(updated) > maxPeers {
			return stun.CodeInsufficientCapacity
		}
	}
	t.permissions = updated
	return codeSuccess
}

// getExpiryLocked returns when the permission for address ends, or 0 if there is none.
func (t *peerTable) getExpiryLocked(address netip.Addr) time.Duration {
	for _, p := range t.permissions {
		if p.address == address {
			return p.expiresAt
		}
	}
	return 0
}
