package dataplane

import (
	"time"

	"github.com/galewright/galewright/internal/peer/engine/dataplane/route"
	"github.com/galewright/galewright/internal/peer/engine/transfer"
	"github.com/galewright/galewright/internal/wire"
)

// Config is fixed for the life of a Plane.
type Config struct {
	Role wire.Role
	// StoreID identifies the local store. An incoming transfer bound to another store fails.
	StoreID string
	// These are the TrackLimits of the camera.
	MinVideoBitrate, MaxVideoBitrate wire.Bitrate
	AllowThumbnail, PreferSharpness  bool
	// LimitsDeepFades withholds most frames of a track with thumbnails while its link pauses again and again. It is for a
	// browser, whose encoder cannot shrink a frame at once and whose checks fill the same queue. With an encoder that follows
	// its plans, it would only prolong the time below half the frame rate (journal/deep-fades.md).
	LimitsDeepFades bool
	// MaxAudioDelay bounds how long the other peer keeps speech for this one; 0 for wire.DefaultAudioDelay.
	MaxAudioDelay time.Duration
	// DisableStandbyRepair leaves only probes on the paths that are not in use. It is off because each loss of
	// a direct route then causes a stall (journal/route-scheduling.md). Turn it on to model other products.
	DisableStandbyRepair bool
	// GetPossibleSleep returns the total time for which the clock may have stopped. It may be nil.
	GetPossibleSleep func() time.Duration
	// AllocateDatagram, if not nil, returns an empty slice with the capacity size for one datagram of a Poll. The Plane never reads it afterwards.
	AllocateDatagram func(size int) []byte
	// BuildControl returns an encoded wire.Control of at most wire.MaxControlSize bytes. The Plane copies it.
	BuildControl func(now time.Duration) []byte
}

// RouteKey identifies a route at this peer.
type RouteKey = route.Key

// Transmission is a burst of datagrams for one route.
type Transmission struct {
	Route RouteKey
	// Check asks for a call of transport.Path.CheckRoute before the datagrams, if there are any, are sent.
	Check     bool
	Datagrams []wire.Datagram
}

// ReceivedFrame is a complete frame whose references have been released before it.
type ReceivedFrame struct {
	// Path carried the packet that released the frame.
	Path wire.PathID
	// Index names the track. The Plane does not set the frame's wire.TrackID.
	Index wire.TrackIndex
	wire.Frame
}

// Output is the work that Poll returns. Its slices, those in Transmissions included, are
// valid until the next Poll. The caller owns the bytes of datagrams and payloads.
type Output struct {
	Transmissions []Transmission
	Frames        []ReceivedFrame
	Audio         []wire.AudioPacket
	Messages      []wire.Message
	Operations    []transfer.Operation
	Progress      []transfer.Progress
	// SkippedAudioCount is the number of audio packets that the other peer has given up.
	SkippedAudioCount uint64
	// StreamRequests names the uplinks whose UDP routes deliver so little that TCP or TLS is worth a trial.
	StreamRequests []string
}

// Delivery summarizes what the routes deliver now. A time is 0 if its event has not occurred.
type Delivery struct {
	// Route is the best ranked route, or zero if there is none. Uplink is its local interface.
	Route  RouteKey
	Uplink string
	// RoundTrip is the minimum of that route, and QueueDelay its present delay above the minimum.
	RoundTrip, QueueDelay time.Duration
	// ReturnQueueDelay is how long the newest report of that route has queued.
	ReturnQueueDelay time.Duration
	// ReceivedAt is the arrival of the newest packet, and AnsweredAt of the newest acknowledgement of any route.
	ReceivedAt, AnsweredAt time.Duration
	// ReachedAt is the departure of the newest packet that any route has delivered.
	ReachedAt time.Duration
	// IsInterrupted is true while the other peer's next packet is late, and for a round trip more. A new epoch would then fence off a failover.
	IsInterrupted bool
	// IsFading is true while the link of that route is likely to hold its packets for a while.
	IsFading bool
	// IsInDeepFade is true while that link pauses again and again, with Config.LimitsDeepFades.
	IsInDeepFade bool
	// IsScarce is true while that link is steadily slow, so that signaling must spare it.
	IsScarce bool
	// IsNarrow is true while that route is so slow and full, in either direction, that the handshakes of a new path would displace speech.
	IsNarrow bool
	// BelowMinBitrate is SendTrack.IsBelowMinBitrate of the main track.
	BelowMinBitrate bool
}

// Route states, as package route defines them.
const (
	RouteActive   = route.Active
	RouteReady    = route.Ready
	RouteImpaired = route.Impaired
	RouteSilent   = route.Silent
)

// RouteStatistics describes one route.
type RouteStatistics = route.Statistics

// Statistics are the current rates and totals. Sizes include elided bytes.
type Statistics struct {
	// Estimate, RoundTrip and LossRatio are those of the best ranked route.
	Estimate  wire.Bitrate
	RoundTrip time.Duration
	LossRatio float64
	// SendGoodput and ReceiveGoodput count unique file bytes over the last two seconds.
	SendGoodput, ReceiveGoodput wire.Bitrate
	// AcknowledgedBytes and ReceivedBytes count unique file bytes since New.
	AcknowledgedBytes, ReceivedBytes uint64
	Routes                           []RouteStatistics
}
