// Package registry is the replicated state machine of one shard: sessions, peer
// instances, attempts, paths, intents and transfers.
//
// It is deterministic: times and random values arrive in commands. Every command
// except a sweep and the mark of a rollback is idempotent, so a proposer may repeat one whose outcome it
// does not know.
package registry

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"slices"

	"github.com/galewright/galewright/internal/wire"
)

// Limits per session.
const (
	// MaxAttemptHistory is the number of attempts kept for inspection.
	MaxAttemptHistory = 32
	// MaxFinishedTransferCount is the number of finished transfers kept. It covers
	// all unfinished transfers of both senders ending at once.
	MaxFinishedTransferCount = 2 * wire.MaxUnfinishedTransferCount
	// maxFinishedOfferSize limits the sum of their encoded FileInfo in the same way.
	maxFinishedOfferSize = 2 * wire.MaxUnfinishedOfferSize
	// maxSavedRangeCount keeps a full update below wire.MaxServerMessageSize.
	maxSavedRangeCount = 1 << 16
	// maxReplacedCount is the number of replaced instances remembered per role.
	maxReplacedCount = 32
)

// Result is the outcome of a command.
type Result struct {
	// Code is APPLIED, STALE or INVALID. For a peer's request that would apply, it
	// is QUEUED if admission is missing, and RETRY_LATER if a relay is missing.
	Code    wire.Result
	Message string
	// Error is set if the command's session or instance is not current.
	Error wire.ErrorCode
	// SweptSessionIDs lists the sessions that a sweep ended or deleted, sorted, or that the change of a call created or ended.
	SweptSessionIDs []string
}

var (
	applied         = Result{Code: wire.Result_APPLIED}
	sessionEnded    = rejectAsStale("the session has ended")
	sessionNotFound = Result{
		Code: wire.Result_INVALID, Error: wire.ErrorCode_SESSION_NOT_FOUND, Message: "the session does not exist",
	}
	instanceNotFound = Result{
		Code: wire.Result_INVALID, Error: wire.ErrorCode_SESSION_NOT_FOUND,
		Message: "the session has no record of this instance: it was created again, or the registry was rolled back",
	}
	instanceReplaced = Result{
		Code: wire.Result_INVALID, Error: wire.ErrorCode_INSTANCE_REPLACED, Message: "a newer instance has taken over",
	}
)

func rejectAsStale(message string) Result { return Result{Code: wire.Result_STALE, Message: message} }

func rejectAsInvalid(err error) Result {
	return Result{Code: wire.Result_INVALID, Message: err.Error()}
}

// Registry is one replica of one shard. It is not safe for concurrent use.
type Registry struct {
	// clockMs is the shard clock: the sum of the sweeps' elapsed times.
	clockMs uint64
	// idleTimeoutMs is that of the newest sweep. No session counts as idle from before idleLoweredClockMs.
	idleTimeoutMs, idleLoweredClockMs uint64
	// format is that of snapshots: the latest of any applied command, and at least format2.
	format format
	// Each session is in one of sessions, idle and packed.
	sessions map[string]*Session
	idle     map[string]idleSession
	packed   packedSessions
	// idleChecks is a queue with an entry for each live member of sessions, unless isPackingManual.
	idleChecks []idleCheck
	// commandTimeMs is the time of the latest command.
	commandTimeMs int64
	// transferIndexes has the indexes that have been built, for members of sessions.
	transferIndexes map[*Session]*transferIndex
	isPackingManual bool
	outbox          *outbox
	// restoration is nil unless the shard has received part of a backup.
	restoration *Restoration
	// restoredAt is that of Snapshot.
	restoredAt  int64
	preparation snapshotPreparation
	// tombstones is that of Snapshot.
	tombstones []byte
	// unconfirmedTransfers is that of Snapshot, and has unconfirmedIDCount IDs in all.
	unconfirmedTransfers []*UnconfirmedTransfers
	unconfirmedIDCount   int
	// freezesCompleteSinceMs is that of Snapshot.
	freezesCompleteSinceMs int64
	admission              admissionRecord
	calls                  map[string]*Call
}

// New returns an empty registry.
func New() *Registry {
	return &Registry{
		format: format2, sessions: map[string]*Session{}, packed: newPackedSessions(), outbox: newOutbox(nil),
		transferIndexes: map[*Session]*transferIndex{}, idle: map[string]idleSession{}, calls: map[string]*Call{},
	}
}

// ListSessionIDs returns the IDs of all sessions, sorted.
func (r *Registry) ListSessionIDs() []string {
	ids := slices.AppendSeq(r.collectUnpackedIDs(), maps.Keys(r.packed.byID))
	slices.Sort(ids)
	return ids
}

// ListUnpackedSessionIDs returns the IDs of the sessions that are not packed, sorted.
func (r *Registry) ListUnpackedSessionIDs() []string {
	ids := r.collectUnpackedIDs()
	slices.Sort(ids)
	return ids
}

func (r *Registry) collectUnpackedIDs() []string {
	ids := slices.AppendSeq(make([]string, 0, r.countSessions()), maps.Keys(r.sessions))
	return slices.AppendSeq(ids, maps.Keys(r.idle))
}

func (r *Registry) countSessions() int { return len(r.sessions) + len(r.idle) + len(r.packed.byID) }

// GetClockMs returns the shard clock.
func (r *Registry) GetClockMs() uint64 { return r.clockMs }

// Encode returns the command's log entry. Its format version defaults to the latest.
func (c *Command) Encode() []byte {
	c.FormatVersion = cmp.Or(c.FormatVersion, FormatVersion)
	encoded, _ := c.MarshalVT() // Generated encoders have no failure case.
	return encoded
}

// Apply executes an encoded command and returns its [Result]. It panics on an
// entry that it cannot read, because a replica that skipped one would diverge.
func (r *Registry) Apply(encoded []byte) any {
	command := new(Command)
	err := command.UnmarshalVT(encoded)
	if err = errors.Join(err, checkFormat(command.FormatVersion, format(FormatVersion))); err != nil {
		panic(fmt.Errorf("registry: decode committed command: %w", err))
	}
	r.format, r.commandTimeMs = max(r.format, format(command.FormatVersion)), command.TimeMs
	r.preparation.invalidateEncodings(command)
	r.applyRelayTotals(command)
	result := r.executeCommand(command)
	r.encodeIdleSessions(idleChecksPerCommand)
	if result.Code == wire.Result_APPLIED && command.Sweep == nil && command.ChangeCall == nil {
		return boxedApplied
	}
	return result
}

// boxedApplied saves the allocation that converts the usual [Result] to an interface.
var boxedApplied any = applied

func (r *Registry) executeCommand(command *Command) Result {
	if command.Sweep != nil {
		return r.sweep(command)
	}
	if command.MarkRollback {
		return r.markRollback(command)
	}
	if r.admission.applyCommand(command) {
		return applied
	}
	if command.Restore != nil {
		return r.restoreChunk(command)
	}
	if command.ChangeCall != nil {
		return r.changeCall(command)
	}
	if len(command.AcknowledgedEvents) > 0 {
		return r.outbox.deleteEvents(command.AcknowledgedEvents)
	}
	defer r.packUnlessManual(command.SessionId)
	session := r.UnpackSession(command.SessionId)
	if session == nil {
		mayCreate := command.Create || command.Register.GetTokenRecent() && !command.Register.GetSessionKnown()
		if !mayCreate {
			return sessionNotFound
		}
		if wire.IsLegID(command.SessionId) && !command.getRules().hasNoCalls {
			return legIDReserved
		}
		session = r.buildSession(command.SessionId, command)
		if result := r.checkToken(session, command.Register); result.Code != wire.Result_APPLIED {
			return result
		}
		r.addSession(session)
	} else if command.Create {
		return rejectAsStale("the session exists")
	}
	session.FieldRegion = cmp.Or(session.FieldRegion, command.FieldRegion)
	return r.beginMutation(session, command).execute(command)
}

// buildSession returns the session id as command creates it.
func (r *Registry) buildSession(id string, command *Command) *Session {
	session := &Session{
		Id: id, Version: 1, Grant: &wire.Grant{Version: 1},
		CreatedAtMs: command.TimeMs, ActiveClockMs: r.clockMs, MinTokenIssuedAt: r.findMinTokenIssuedAt(id), Invitation: command.Invitation,
	}
	if !command.getRules().ignoresClocks {
		session.CreatedClockId = command.ClockId
		if session.CreatedClockMs = r.clockMs; command.ClockOffsetMs != 0 {
			session.Freezes = &FreezeLog{CreatedClockOffsetMs: command.ClockOffsetMs}
		}
	}
	return session
}

// recordIdleTimeout restarts all idle times if the timeout of a sweep is lower than the last, or if that is unknown.
// Presence is written once in a fraction of the timeout, so the earlier marks are too coarse for the new one.
func (r *Registry) recordIdleTimeout(command *Command) {
	if command.getRules().ignoresIdleTimeoutChange {
		return
	}
	if r.idleTimeoutMs == 0 || command.Sweep.IdleTimeoutMs < r.idleTimeoutMs {
		r.idleLoweredClockMs = r.clockMs
	}
	r.idleTimeoutMs = command.Sweep.IdleTimeoutMs
}

func (r *Registry) sweep(command *Command) Result {
	sweep := command.Sweep
	// A change between two sweeps carries the earlier one's clock reading. Measuring
	// ages before advancing the clock keeps them from exceeding the real age.
	previousClockMs := r.clockMs
	r.recordIdleTimeout(command)
	hasExpired := func(activeClockMs uint64) bool {
		return max(activeClockMs, r.idleLoweredClockMs)+sweep.IdleTimeoutMs <= previousClockMs
	}
	r.clockMs += sweep.ElapsedMs
	for _, id := range sweep.ActiveSessionIds {
		if session := r.decodeUnlessPacked(id); session != nil && !session.HasEnded() && !session.hasDeparted() {
			session.ActiveClockMs = r.clockMs
		}
	}
	result := applied
	for id, session := range r.sessions {
		isDue := hasExpired(session.ActiveClockMs)
		if session.HasEnded() {
			isDue = session.ActiveClockMs+sweep.RetentionMs <= previousClockMs
		}
		if isDue {
			result.SweptSessionIDs = append(result.SweptSessionIDs, id)
		}
	}
	for id, idle := range r.idle {
		if hasExpired(idle.activeClockMs) {
			result.SweptSessionIDs = append(result.SweptSessionIDs, id)
		}
	}
	for id, packed := range r.packed.byID {
		if packed.activeClockMs+sweep.RetentionMs <= previousClockMs {
			result.SweptSessionIDs = append(result.SweptSessionIDs, id)
		}
	}
	// Sorting gives the events the same sequences on every replica.
	slices.Sort(result.SweptSessionIDs)
	for _, id := range result.SweptSessionIDs {
		if session := r.decodeUnlessPacked(id); session == nil || session.HasEnded() {
			r.deleteEndedSession(id, command)
		} else {
			r.beginMutation(session, command).endSession(wire.Reason_EXPIRED)
			r.packUnlessManual(id)
		}
	}
	r.encodeIdleSessions(idleChecksPerSweep)
	return result
}
