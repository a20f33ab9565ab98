package nodewire

import (
	"encoding/binary"
	"io"
	"maps"
	"time"
)

// guardPurgeInterval separates the removals of nonces that no call has used.
const guardPurgeInterval = time.Second

// GuardTable holds the nonces that one node has issued for [CallGuard]. Its zero value is empty.
type GuardTable struct {
	nonces   map[uint64]issuedNonce // by operation ID
	purgedAt time.Time
}

type issuedNonce struct {
	value     uint64
	expiresAt time.Time
	isInUse   bool
}

// AdmitCall reports whether a call may execute, after which [GuardTable.FinishCall] must follow. Otherwise
// nonce, unless it is 0, is the answer for [CallResult.Nonce]. random must not fail.
func (t *GuardTable) AdmitCall(guard *CallGuard, now time.Time, random io.Reader) (isAdmitted bool, nonce uint64) {
	if guard == nil {
		return true, 0
	}
	if t.nonces == nil {
		t.nonces = map[uint64]issuedNonce{}
	}
	if now.Sub(t.purgedAt) >= guardPurgeInterval {
		t.purgedAt = now
		maps.DeleteFunc(t.nonces, func(_ uint64, issued issuedNonce) bool { return now.After(issued.expiresAt) })
	}
	issued, exists := t.nonces[guard.OperationId]
	if !exists || now.After(issued.expiresAt) {
		issued = issuedNonce{expiresAt: now.Add(ToDuration(guard.TimeoutMs))}
		if err := binary.Read(random, binary.BigEndian, &issued.value); err != nil {
			panic(err)
		}
		issued.value |= 1
	}
	if issued.isInUse {
		return false, 0
	}
	issued.isInUse = guard.Nonce == issued.value
	t.nonces[guard.OperationId] = issued
	return issued.isInUse, issued.value
}

// FinishCall revokes the nonce of an admitted call, whatever its outcome.
func (t *GuardTable) FinishCall(guard *CallGuard) { delete(t.nonces, guard.GetOperationId()) }
