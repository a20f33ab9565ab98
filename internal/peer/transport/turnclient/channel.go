package turnclient

import (
	"cmp"
	"net/netip"
	"slices"
	"time"

	"github.com/pion/stun/v4"

	"github.com/galewright/galewright/internal/platform/clock"
	"github.com/galewright/galewright/internal/wire/turnwire"
)

const (
	// channelRefreshInterval renews a channel before its permission, which lasts 5 minutes, expires.
	channelRefreshInterval = 4 * time.Minute
	// maxChannelCount bounds the peers of one allocation. The least recently used one is replaced.
	maxChannelCount = 32
	// channelNumberCount is the size of the range of RFC 8656 section 12.
	channelNumberCount = 0x1000
)

type channel struct {
	peer       netip.AddrPort
	number     turnwire.Channel
	bound      bool
	request    transaction
	lastUsedAt time.Duration
}

// Send relays payload to peer. The first call for a peer binds a channel, which
// also installs the permission; until it is confirmed, data goes in Send indications.
func (a *Allocation) Send(now time.Duration, payload []byte, peer netip.AddrPort) {
	channel := a.getChannel(peer)
	channel.lastUsedAt = now
	if channel.request.DueAt == clock.Never {
		channel.request = newTransaction(now)
		a.sendDueChannelBind(now, channel)
	}
	if channel.bound {
		a.buffer = turnwire.AppendChannelData(a.buffer[:0], channel.number, payload)
		a.config.Write(a.buffer)
		return
	}
	var indication stun.Message
	turnwire.BuildIndication(&indication, stun.MethodSend, peer, payload)
	a.config.Write(indication.Raw)
}

// IsBound reports whether Send uses a channel for peer.
func (a *Allocation) IsBound(peer netip.AddrPort) bool {
	return slices.ContainsFunc(a.channels, func(c *channel) bool { return c.peer == peer && c.bound })
}

func (a *Allocation) getChannel(peer netip.AddrPort) *channel {
	for _, channel := range a.channels {
		if channel.peer == peer {
			return channel
		}
	}
	if len(a.channels) == maxChannelCount {
		slices.SortFunc(a.channels, func(x, y *channel) int { return cmp.Compare(y.lastUsedAt, x.lastUsedAt) })
		a.channels = a.channels[:maxChannelCount-1]
	}
	created := &channel{peer: peer, number: a.nextChannel, request: newTransaction(clock.Never)}
	a.nextChannel = turnwire.MinChannel + (a.nextChannel+1)%channelNumberCount
	a.channels = append(a.channels, created)
	return created
}

// sendDueChannelBind lets an unused channel expire. Its number stays reserved for the same peer.
func (a *Allocation) sendDueChannelBind(now time.Duration, channel *channel) {
	if now >= channel.request.DueAt && now-channel.lastUsedAt > channelRefreshInterval {
		channel.bound, channel.request = false, newTransaction(clock.Never)
	} else if channel.request.TakeDue(now, a.config.RetryInterval) {
		a.sendRequest(stun.MethodChannelBind, channel.request.id,
			turnwire.Uint32{Type: stun.AttrChannelNumber, Value: uint32(channel.number) << 16},
			turnwire.Address{Type: stun.AttrXORPeerAddress, Value: channel.peer})
	}
}
