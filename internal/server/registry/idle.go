package registry

// A follower reads a session only to apply a command, and most sessions have none for minutes. It holds those
// in their encoded form, which the collector need not trace and a snapshot only copies. No result changes.

const (
	// idleAfterMs exceeds the spacing of saves, so that a running transfer stays decoded.
	idleAfterMs = 10_000
	// maxIdleTransferCount bounds what the next command of an idle session must decode.
	maxIdleTransferCount = 16
	// idleChecksPerCommand exceeds the one check that a command can add. A shard without commands relies on its sweeps.
	idleChecksPerCommand, idleChecksPerSweep = 2, 2048
)

// idleSession is a session that has not ended, in its encoded form.
type idleSession struct {
	encoded       []byte
	activeClockMs uint64
}

// idleCheck is the version that a decoded session had at timeMs.
type idleCheck struct {
	session *Session
	version uint64
	timeMs  int64
}

// addSession stores a decoded session.
func (r *Registry) addSession(session *Session) {
	r.sessions[session.Id] = session
	r.scheduleIdleCheck(session)
}

func (r *Registry) scheduleIdleCheck(session *Session) {
	if !r.isPackingManual {
		r.idleChecks = append(r.idleChecks, idleCheck{session, session.Version, r.commandTimeMs})
	}
}

// encodeIdleSessions runs up to maxCheckCount checks that are due.
func (r *Registry) encodeIdleSessions(maxCheckCount int) {
	for range min(maxCheckCount, len(r.idleChecks)) {
		check := r.idleChecks[0]
		// The wall clocks of successive leaders may differ in either direction.
		if ageMs := r.commandTimeMs - check.timeMs; max(ageMs, -ageMs) < idleAfterMs {
			return
		}
		r.idleChecks[0], r.idleChecks = idleCheck{}, r.idleChecks[1:]
		switch session := check.session; {
		case r.sessions[session.Id] != session || session.HasEnded():
		case session.Version != check.version || len(session.Transfers) > maxIdleTransferCount:
			r.scheduleIdleCheck(session)
		default:
			encoded, _ := session.MarshalVT() // Generated encoders have no failure case.
			r.idle[session.Id] = idleSession{encoded, session.ActiveClockMs}
			r.removeDecodedSession(session)
		}
	}
}

// decodeUnlessPacked returns the session with the given ID, or nil if there is none or it is packed.
func (r *Registry) decodeUnlessPacked(id string) *Session {
	if idle, isIdle := r.idle[id]; isIdle {
		delete(r.idle, id)
		r.addSession(decodeSession(idle.encoded))
	}
	return r.sessions[id]
}

func (r *Registry) removeDecodedSession(session *Session) {
	delete(r.sessions, session.Id)
	delete(r.transferIndexes, session)
}

// findEncodedSession returns the encoding of an idle or packed session, or nil.
func (r *Registry) findEncodedSession(id string) []byte {
	if packed := r.packed.byID[id]; packed != nil {
		return packed.encoded
	}
	return r.idle[id].encoded
}
