package registry

import (
	"cmp"
	"fmt"
	"math"
	"slices"
	"strings"

	"google.golang.org/protobuf/encoding/protowire"

	"github.com/galewright/galewright/internal/server/registry/sessionindex"
	"github.com/galewright/galewright/internal/wire"
)

// transfersField is the field number of Session.transfers.
const transfersField = 8

// packedSession is an ended session in its encoded form, which takes a tenth of the memory
// and nothing for the collector to trace. Packing changes no result and no snapshot.
type packedSession struct {
	row           sessionindex.Row
	encoded       []byte
	activeClockMs uint64
}

// packedSessions holds the ended sessions that are not in Registry.sessions.
type packedSessions struct {
	byID  map[string]*packedSession
	index *sessionindex.Index
	// size is the sum of their encoded sizes.
	size int
}

func newPackedSessions() packedSessions {
	return packedSessions{byID: map[string]*packedSession{}, index: sessionindex.New()}
}

// IsSettled reports whether the session has ended, and awaits no confirmation of a transfer.
func (s *Session) IsSettled() bool {
	return s.HasEnded() && !slices.ContainsFunc(s.Transfers, func(t *wire.Transfer) bool { return !t.State.IsTerminal() })
}

// GetSite returns the site label of the technician's token, or else of the expert's or of the invitation.
func (s *Session) GetSite() string {
	return cmp.Or(s.Field.GetSite(), s.Expert.GetSite(), s.Invitation.GetSite())
}

// BuildRow returns the session's row in a listing, without a freeze.
func (s *Session) BuildRow(status wire.Status) sessionindex.Row {
	return sessionindex.Row{
		ID: s.Id, CallID: s.CallId, Status: uint8(status), FieldSubject: s.Field.GetSubject(), ExpertSubject: s.Expert.GetSubject(), Site: s.GetSite(),
		InvitedSubjects: strings.Join(s.ListAbsentInvitees(), "\n"),
		LongestFreezeMs: s.GetLongestFreezeMs(), FrozenMs: uint32(min(s.Freezes.GetTotalMs(), math.MaxUint32)),
	}
}

func (p *packedSessions) addSession(session *Session) {
	packed := &packedSession{row: session.BuildRow(wire.Status_ENDED), activeClockMs: session.ActiveClockMs}
	packed.row.SetFreeze(session.Freezes.GetLatest(), false)
	packed.encoded, _ = session.MarshalVT() // Generated encoders have no failure case.
	p.byID[session.Id], p.size = packed, p.size+len(packed.encoded)
	p.index.Add(&packed.row)
}

func (p *packedSessions) removeSession(id string) {
	if packed := p.byID[id]; packed != nil {
		delete(p.byID, id)
		p.size -= len(packed.encoded)
		p.index.Remove(&packed.row)
	}
}

// decodeSession merges encoded parts, as Protocol Buffers defines it.
func decodeSession(parts ...[]byte) *Session {
	session := new(Session)
	for _, part := range parts {
		if err := session.UnmarshalVT(part); err != nil {
			panic(fmt.Errorf("registry: decode packed session: %w", err))
		}
	}
	return session
}

// GetSessionWithoutTransfers is [Registry.GetSession] for a caller that ignores Transfers, which may then be missing.
func (r *Registry) GetSessionWithoutTransfers(id string) *Session {
	packed := r.packed.byID[id]
	if packed == nil {
		return r.GetSession(id)
	}
	// The encoder writes the transfers one after another.
	var start, end int
	for end < len(packed.encoded) {
		number, _, size := protowire.ConsumeField(packed.encoded[end:])
		if number > transfersField || size < 0 {
			break
		}
		if end += size; number < transfersField {
			start = end
		}
	}
	return decodeSession(packed.encoded[:start], packed.encoded[end:])
}

// UnpackSession returns the session with the given ID, or nil. Later commands modify the result, until it is packed.
func (r *Registry) UnpackSession(id string) *Session {
	if session := r.sessions[id]; session != nil {
		return session
	}
	if packed := r.packed.byID[id]; packed != nil {
		r.sessions[id] = decodeSession(packed.encoded)
		r.packed.removeSession(id)
	}
	return r.decodeUnlessPacked(id)
}

// PackSession packs the session with the given ID if it is settled.
func (r *Registry) PackSession(id string) {
	if session := r.sessions[id]; session != nil && session.IsSettled() {
		r.packed.addSession(session)
		r.removeDecodedSession(session)
	}
}

// SetManualPacking decides whether ended sessions stay unpacked until [Registry.PackSession], as a
// shard leader needs. Otherwise each command packs the sessions that it ends or changes, and encodes idle ones.
func (r *Registry) SetManualPacking(isManual bool) {
	if r.isPackingManual, r.idleChecks = isManual, nil; !isManual {
		for id, session := range r.sessions {
			r.PackSession(id)
			r.scheduleIdleCheck(session)
		}
	}
}

func (r *Registry) packUnlessManual(id string) {
	if !r.isPackingManual {
		r.PackSession(id)
	}
}

// GetPackedIndex returns the index of the packed sessions. The caller must not modify it.
func (r *Registry) GetPackedIndex() *sessionindex.Index { return r.packed.index }

// MeasurePackedSessions returns the number of packed sessions, and the sum of their encoded sizes.
func (r *Registry) MeasurePackedSessions() (count, size int) {
	return len(r.packed.byID), r.packed.size
}

// HasSession reports whether a session with the given ID exists.
func (r *Registry) HasSession(id string) bool {
	return r.sessions[id] != nil || r.findEncodedSession(id) != nil
}

// GetSession returns the session with the given ID, or nil. The caller must not modify it.
// Later commands do, unless it is packed or idle, in which case the result is a copy.
func (r *Registry) GetSession(id string) *Session {
	if encoded := r.findEncodedSession(id); encoded != nil {
		return decodeSession(encoded)
	}
	return r.sessions[id]
}
