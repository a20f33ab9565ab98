// Package transport defines how a peer reaches the other peer. A transport
// connects paths, paces packets and repairs lost video packets. It makes no
// recovery decisions.
package transport

import (
	"time"

	"github.com/galewright/galewright/internal/wire"
)

// Transport opens the paths of one peer. Both peers must use the same kind.
type Transport interface {
	// OpenPath returns without waiting for the network. The expert offers and
	// allocates the relay; the field peer answers and sends video. A path waits
	// for its first remote description without a time limit.
	OpenPath(role wire.Role, config *wire.PathConfig, handler Handler) (Path, error)
}

// Path is one route to the other peer. Calls to its methods do not overlap and
// must not block. The path owns the byte slices that it is given. Anything sent
// before PathConnected is dropped.
type Path interface {
	// SetRemoteDescription passes the other peer's newest description. Earlier
	// ones may have been skipped.
	SetRemoteDescription(payload []byte)
	// SendDatagrams sends at once, unreliably, ahead of queued video. The engine
	// paces file segments itself. The outer slice is not retained.
	SendDatagrams(datagrams []wire.Datagram)
	// SendFrame packetizes, paces and repairs frame. A keyframe discards the
	// queued packets and the repair history of earlier frames.
	SendFrame(frame wire.Frame)
	// SendAudio sends one Opus packet of the given duration.
	SendAudio(packet []byte, duration time.Duration)
	// SetConditions updates the inputs of pacing and repair.
	SetConditions(conditions Conditions)
	// Close releases sockets and the relay allocation, possibly after it returns.
	Close()
}

// Conditions are the engine's current estimates for a path.
type Conditions struct {
	// PacingRate is the rate at which video packets may leave; 0 if unknown.
	PacingRate wire.Bitrate
	// RoundTrip excludes queueing. Until the path is measured, it is a guess.
	RoundTrip time.Duration
	// QueueDelay is what queueing adds to RoundTrip now.
	QueueDelay time.Duration
	// BurstScale is below 1 if bursts overflow a short queue; 0 if unknown.
	BurstScale float64
	// LossRatio is the share of packets lost, from 0 to 1.
	LossRatio float64
}

// LocalDescription is the complete state of one end of a path.
type LocalDescription struct {
	Payload []byte
	// ICEUfrag and ICEPassword let a relay authenticate the other peer's new address.
	ICEUfrag, ICEPassword string
}

// Handler receives the events of one path and owns the byte slices in them.
//
// Its methods may be called from any goroutine, concurrently, from inside a
// Path method and after Close. They may call Path methods before they return,
// so the caller must hold no lock that those methods take.
type Handler interface {
	// DescriptionChanged is called again whenever candidates are added.
	DescriptionChanged(description LocalDescription)
	// PathConnected is called once, when frames and datagrams can be sent.
	PathConnected()
	// RouteChanged reports that a connected path now uses other addresses.
	RouteChanged()
	// PathFailed is final: setup failed or connectivity expired.
	PathFailed(err error)
	// DatagramsReceived does not retain the outer slice.
	DatagramsReceived(datagrams []wire.Datagram)
	// FrameReceived delivers complete frames in order. After a frame that could
	// not be repaired, the next one delivered is a keyframe.
	FrameReceived(frame wire.Frame)
	// VideoPacketsReceived reports arrivals for bandwidth estimation, without
	// the delay of repair. It is called about once per frame.
	VideoPacketsReceived(arrival VideoArrival)
	AudioReceived(packet []byte)
	// KeyframeNeeded reports an unrepairable frame at the receiver, or a
	// picture loss indication at the sender.
	KeyframeNeeded()
}

// VideoArrival summarizes the first transmission of one frame, at the moment
// when its last packet arrives. A frame whose last packet is lost is counted in
// the next arrival.
type VideoArrival struct {
	wire.FrameHeader
	// Size is the number of unique frame bytes, elided ones included, received since the previous arrival.
	Size int
	// PacketCount and LostPacketCount count first transmissions since the previous arrival.
	PacketCount, LostPacketCount int
}
