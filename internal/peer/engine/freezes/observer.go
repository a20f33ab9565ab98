// Package freezes observes the expert's picture, and keeps the observations until the registry has them. The expert
// measures them with a Meter. The field peer is a Witness, which outlives the expert's instances. Neither decides
// what a freeze across a restart is: the registry derives that.
package freezes

import (
	"time"

	"github.com/galewright/galewright/internal/wire"
)

// Call is the state of the instance on which its observations depend.
type Call struct {
	Now time.Duration
	// Generation is 0 until the instance is registered. ViewerGeneration is that of the expert in the grant.
	Generation, ViewerGeneration uint64
	// IsLeaving follows the local user's leave, and IsLeaveConfirmed the other peer's receipt for it.
	IsLeaving, IsLeaveConfirmed bool
	HasPeerLeft                 bool
	// HasEnded is true once the registry has ended the session, and IsStopped once the instance has released everything.
	HasEnded, IsStopped bool
	// IsStalled is true while the instance's recovery knows that the picture does not move.
	IsStalled bool
	// AnsweredAt is when the other peer last acknowledged a packet, and NodeHeardAt when a signaling node sent anything.
	AnsweredAt, NodeHeardAt time.Duration
	// HeartbeatAge is the greatest possible age of the newest heartbeat at its arrival, which includes the way back.
	RoundTrip, HeartbeatAge time.Duration
}

// Observer is what both roles do.
type Observer interface {
	// Advance follows leaves, the session's end and the expert's instances. It precedes the heartbeat that tells of them.
	Advance(call Call)
	// HandleMessage takes a node's message, and the request that it answers, which may be nil.
	HandleMessage(now time.Duration, message *wire.ServerMessage, answered *wire.RecordFreezes)
	// HandleHeartbeat takes the other peer's newest heartbeat, of any epoch. It may be nil.
	HandleHeartbeat(call Call, heartbeat *wire.Heartbeat)
	FillHeartbeat(now time.Duration, heartbeat *wire.Heartbeat)
	FillReport(now time.Duration, report *wire.Report)
	// HasOpenFreeze reports whether FillReport describes a wait for a picture.
	HasOpenFreeze() bool
	// BuildRequest returns the oldest observations that the registry may lack, or nil if outstanding, which may be nil, holds them.
	BuildRequest(call Call, outstanding *wire.RecordFreezes) *wire.RecordFreezes
	// HasUnreported reports whether BuildRequest has anything to send.
	HasUnreported() bool
	// UpdateState brings state up to date, and reports whether it has changed. A working call with signaling changes nothing.
	UpdateState(call Call, state *wire.PeerState) bool
	// DiscardInherited forgets what an earlier session has left in the store.
	DiscardInherited()
}
