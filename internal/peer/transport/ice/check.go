package ice

import (
	"cmp"
	"crypto/rand"
	"encoding/binary"
	"net/netip"
	"slices"
	"strings"
	"time"

	"github.com/pion/stun/v4"

	"github.com/galewright/galewright/internal/wire/turnwire"
)

const (
	// maxPairCount bounds the pairs of an agent. The one that has been silent longest is replaced.
	maxPairCount = 96
	// maxResponseDelay rejects a response that was replayed or held in a queue.
	maxResponseDelay = 5 * time.Second
	// checkTimeUnit is the resolution of the send time in a transaction ID.
	checkTimeUnit = 10 * time.Microsecond
)

// pair is a local endpoint and a remote address.
type pair struct {
	local  *endpoint
	remote Candidate
	// A check's transaction ID is transactionPrefix followed by the send time,
	// so any number of checks can be outstanding without a table.
	transactionPrefix [8]byte
	// authenticated is set by a valid check or response. Only then is data accepted.
	authenticated bool
	checked       bool
	// mapped is the local address as the other peer last saw it.
	mapped netip.AddrPort
	// roundTrip is the shortest one measured, or 0 before the first response.
	roundTrip                  time.Duration
	lastReceivedAt, lastDataAt time.Duration
	lastResponseAt             time.Duration
	// responseCount counts the responses since the last gap of maxFailbackGap.
	responseCount int
}

func (a *Agent) findPair(local *endpoint, remote netip.AddrPort) *pair {
	for _, route := range a.pairs {
		if route.local == local && route.remote.Address == remote {
			return route
		}
	}
	return nil
}

func (a *Agent) addPair(local *endpoint, remote Candidate) *pair {
	if len(a.pairs) == maxPairCount {
		slices.SortStableFunc(a.pairs, func(x, y *pair) int { return cmp.Compare(x.lastReceivedAt, y.lastReceivedAt) })
		index := slices.IndexFunc(a.pairs, func(route *pair) bool { return route != a.selected })
		a.pairs = slices.Delete(a.pairs, index, index+1)
	}
	route := &pair{local: local, remote: remote}
	rand.Read(route.transactionPrefix[:])
	a.pairs = append(a.pairs, route)
	return route
}

// allowsRemote reports whether a remote candidate of that type keeps the path
// of its kind: a relay path always crosses the expert's allocation, and a direct path none.
func (a *Agent) allowsRemote(remote CandidateType) bool {
	return a.usesAllocationOnly() || a.isRelayPath() == (remote == Relayed)
}

// formPairs pairs every endpoint with every remote candidate, and sends each pair's first check.
func (a *Agent) formPairs(now time.Duration) {
	var locals []*endpoint
	if !a.usesAllocationOnly() {
		locals = append(locals, a.endpoints...)
	}
	if a.relay.endpoint != nil {
		locals = append(locals, a.relay.endpoint)
	}
	for _, local := range locals {
		for _, remote := range a.remote.Candidates {
			if a.allowsRemote(remote.Type) && local.canReach(remote.Address) && a.findPair(local, remote.Address) == nil {
				a.addPair(local, remote)
			}
		}
	}
	for _, route := range a.pairs {
		if !route.checked {
			a.sendCheck(now, route)
		}
	}
}

func (a *Agent) sendCheck(now time.Duration, route *pair) {
	if a.remote.Ufrag == "" {
		return
	}
	route.checked = true
	var id [stun.TransactionIDSize]byte
	binary.BigEndian.PutUint32(id[copy(id[:], route.transactionPrefix[:]):], uint32(now/checkTimeUnit))
	setters := []stun.Setter{
		stun.NewTransactionIDSetter(id), stun.BindingRequest,
		stun.NewUsername(a.remote.Ufrag + ":" + a.local.Ufrag),
		turnwire.Uint32{Type: stun.AttrPriority, Value: computePriority(PeerReflexive, route.local.preference)},
	}
	if a.isExpert() {
		setters = append(setters, stun.RawAttribute{Type: stun.AttrICEControlling, Value: a.tieBreaker[:]}, stun.RawAttribute{Type: stun.AttrUseCandidate})
	} else {
		setters = append(setters, stun.RawAttribute{Type: stun.AttrICEControlled, Value: a.tieBreaker[:]})
	}
	// Building cannot fail, because ParseDescription bounds the length of the ufrag.
	a.writePacket(now, route, stun.MustBuild(append(setters, stun.NewShortTermIntegrity(a.remote.Password), stun.Fingerprint)...).Raw)
}

func (a *Agent) handleCheck(now time.Duration, local *endpoint, source netip.AddrPort, check *stun.Message) {
	var username stun.Username
	integrity := stun.NewShortTermIntegrity(a.local.Password)
	if username.GetFrom(check) != nil || !strings.HasPrefix(username.String(), a.local.Ufrag+":") || integrity.Check(check) != nil {
		return
	}
	route := a.findPair(local, source)
	newAddress := route == nil
	if newAddress {
		if !a.allowsRemote(PeerReflexive) {
			return
		}
		route = a.addPair(local, Candidate{Type: PeerReflexive, Address: source})
	}
	a.writePacket(now, route, stun.MustBuild(check, stun.BindingSuccess,
		turnwire.Address{Type: stun.AttrXORMappedAddress, Value: source}, integrity, stun.Fingerprint).Raw)
	// The triggered check of RFC 8445 section 7.3.1.4. Rounds repeat it if it is lost.
	if !route.authenticated {
		a.sendCheck(now, route)
	}
	route.authenticated = true
	a.checkReceived(now, route, newAddress)
	a.owner.PacketReceived(now, check.Raw)
}

func (a *Agent) handleCheckResponse(now time.Duration, local *endpoint, source netip.AddrPort, response *stun.Message) {
	route := a.findPair(local, source)
	if route == nil || !route.checked || stun.NewShortTermIntegrity(a.remote.Password).Check(response) != nil {
		return
	}
	if [8]byte(response.TransactionID[:8]) != route.transactionPrefix {
		a.owner.PacketReceived(now, response.Raw)
		return
	}
	roundTrip := time.Duration(uint32(now/checkTimeUnit)-binary.BigEndian.Uint32(response.TransactionID[8:]))*checkTimeUnit + checkTimeUnit
	mapped, err := turnwire.GetAddress(response, stun.AttrXORMappedAddress)
	if err != nil || roundTrip > maxResponseDelay {
		return
	}
	route.authenticated = true
	route.roundTrip = min(roundTrip, cmp.Or(route.roundTrip, roundTrip))
	a.responseReceived(now, route, mapped)
}
