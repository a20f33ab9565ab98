package ice

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"net/netip"
	"slices"
	"strings"
	"time"

	"github.com/pion/stun/v4"

	"github.com/galewright/galewright/internal/peer/transport/turnclient"
	"github.com/galewright/galewright/internal/platform/clock"
	"github.com/galewright/galewright/internal/wire/turnwire"
)

const (
	// maxResponseDelay rejects a replayed response. It is the consent timeout of RFC 7675.
	maxResponseDelay = 30 * time.Second
	// maxTimelyQueueDelay is the delay of a response above which a queue explains why the engine reports silence.
	maxTimelyQueueDelay = 100 * time.Millisecond
	// checkTimeUnit is the resolution of the send time in a transaction ID.
	checkTimeUnit = 10 * time.Microsecond
	// browserKeepaliveInterval keeps a browser from deleting a pair on which it does not send.
	browserKeepaliveInterval = 10 * time.Second
)

// tieBreaker wins every role conflict, so a browser is always the controlled agent and follows this end's routes.
var tieBreaker = bytes.Repeat([]byte{0xff}, 8)

func (a *Agent) sendCheck(now time.Duration, p *pair) {
	if p.credentials.Password == "" {
		return
	}
	p.checkCount++
	var id [stun.TransactionIDSize]byte
	binary.BigEndian.PutUint32(id[copy(id[:], p.transactionPrefix[:]):], uint32(now/checkTimeUnit))
	setters := []stun.Setter{
		stun.NewTransactionIDSetter(id), stun.BindingRequest,
		stun.NewUsername(p.credentials.Ufrag + ":" + a.local.Ufrag),
		turnwire.Uint32{Type: stun.AttrPriority, Value: computePriority(PeerReflexive, p.local.preference)},
	}
	if a.isExpert() || !a.remote.IsNative {
		setters = append(setters,
			stun.RawAttribute{Type: stun.AttrICEControlling, Value: tieBreaker},
			stun.RawAttribute{Type: stun.AttrUseCandidate})
	} else {
		setters = append(setters, stun.RawAttribute{Type: stun.AttrICEControlled, Value: tieBreaker})
	}
	setters = append(setters, stun.NewShortTermIntegrity(p.credentials.Password), stun.Fingerprint)
	// Building cannot fail, because ParseDescription bounds the length of the ufrag.
	a.writePacket(now, p, stun.MustBuild(setters...).Raw)
}

// handleCheck accepts any remote ufrag, because a browser changes its credentials before signaling can say so.
func (a *Agent) handleCheck(now time.Duration, local *endpoint, source netip.AddrPort, check *stun.Message) {
	username, _ := check.Get(stun.AttrUsername)
	remoteUfrag, isForThisAgent := strings.CutPrefix(string(username), a.local.Ufrag+":")
	integrity := stun.NewShortTermIntegrity(a.local.Password)
	// A route that could not answer must not open.
	isDiverted := local.socket != nil && local.uplink.IsDiverted(source.Addr())
	if !isForThisAgent || isDiverted || integrity.Check(check) != nil {
		return
	}
	p := a.findPair(local, source)
	if p == nil {
		isRelay := func(server netip.AddrPort) bool { return server.Addr() == source.Addr() }
		if !a.allowsRemote(PeerReflexive) && !slices.ContainsFunc(a.servers.addresses, isRelay) {
			return
		}
		a.evictPair(maxPairCount, func(*pair) bool { return true })
		priority, _ := turnwire.GetUint32(check, stun.AttrPriority, 0)
		p = a.addPair(now, local, Candidate{PeerReflexive, source, priority})
	}
	if remoteUfrag == a.remote.Ufrag {
		p.credentials = a.remote.Credentials
	} else if remoteUfrag != p.credentials.Ufrag {
		p.credentials = Credentials{Ufrag: remoteUfrag}
	}
	a.writePacket(now, p, stun.MustBuild(check, stun.BindingSuccess,
		turnwire.Address{Type: stun.AttrXORMappedAddress, Value: source}, integrity, stun.Fingerprint).Raw)
	// The triggered check of RFC 8445 section 7.3.1.4. The other end's pacing limits its rate.
	if !p.isOpen() {
		a.sendCheck(now, p)
		p.schedule = turnclient.NewSchedule(now + triggeredCheckTimeout)
	}
	a.pairAuthenticated(now, p)
}

func (a *Agent) handleCheckResponse(now time.Duration, local *endpoint, source netip.AddrPort, response *stun.Message) {
	p := a.findPair(local, source)
	if p == nil || p.credentials.Password == "" || [8]byte(response.TransactionID[:8]) != p.transactionPrefix ||
		stun.NewShortTermIntegrity(p.credentials.Password).Check(response) != nil {
		return
	}
	elapsedUnits := uint32(now/checkTimeUnit) - binary.BigEndian.Uint32(response.TransactionID[8:])
	roundTrip := (time.Duration(elapsedUnits) + 1) * checkTimeUnit
	if roundTrip > maxResponseDelay {
		return
	}
	p.roundTrip = min(roundTrip, cmp.Or(p.roundTrip, roundTrip))
	p.schedule = turnclient.NewSchedule(clock.Never)
	if !a.remote.IsNative {
		p.schedule.DueAt = now + browserKeepaliveInterval - roundTrip
	}
	p.outage.responseReceived(now, roundTrip > p.roundTrip+maxTimelyQueueDelay)
	a.pairAuthenticated(now, p)
}
