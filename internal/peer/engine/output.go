package engine

import (
	"github.com/galewright/galewright/internal/peer/engine/channel"
	"github.com/galewright/galewright/internal/peer/engine/paths"
	"github.com/galewright/galewright/internal/peer/engine/rendezvous"
	"github.com/galewright/galewright/internal/peer/engine/track"
	"github.com/galewright/galewright/internal/peer/engine/transfer"
	"github.com/galewright/galewright/internal/peer/transport"
	"github.com/galewright/galewright/internal/wire"
)

// Output receives the engine's commands. Its methods must not block, call the
// engine, or modify their arguments. Results come back as later events.
type Output interface {
	channel.Output
	PathOutput
	StorageOutput
	ApplicationOutput
}

// SecondaryOutput receives the commands of a secondary leg. See [DeviceLeg.StartSecondary].
type SecondaryOutput interface {
	Output
	rendezvous.Output
	// TracksChanged is that of Config.
	TracksChanged(statuses []track.Status)
}

// PathOutput drives a transport. See [transport.Path].
type PathOutput interface {
	paths.Output
	// SendDatagrams must not retain the outer slice.
	SendDatagrams(id wire.PathID, route transport.RouteID, datagrams []wire.Datagram)
	CheckRoute(id wire.PathID, route transport.RouteID)
	// RequestStreams calls [transport.StreamOpener] on a relay path, if the transport has it.
	RequestStreams(id wire.PathID, uplink string)
}

// StorageOutput drives a store.
type StorageOutput interface {
	// SaveState persists state for Config.State. Only the newest value matters.
	SaveState(state []byte)
	// StartOperation is answered by Engine.HandleOperationResult.
	StartOperation(operation transfer.Operation)
}

// ApplicationOutput informs the application.
type ApplicationOutput interface {
	StatusChanged(status Status)
	SettingsChanged(settings Settings)
	// GrantAdopted reports each new epoch, attempt outcome and set of paths.
	GrantAdopted(grant *wire.Grant)
	TransferProgressed(progress transfer.Progress)
	// DecodeFrame is answered by Engine.HandleDecodedFrame or Engine.HandleDecodeFailure.
	DecodeFrame(path wire.PathID, frame wire.Frame)
	PlayAudio(packet wire.AudioPacket)
	DeliverMessage(message wire.Message)
	// ResetDecoder discards the decoder's state. The next frame is a keyframe.
	ResetDecoder()
	// EngineStopped is the last command.
	EngineStopped()
}
