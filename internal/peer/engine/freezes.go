package engine

import (
	"time"

	"github.com/galewright/galewright/internal/peer/engine/freezes"
	"github.com/galewright/galewright/internal/peer/engine/probe"
	"github.com/galewright/galewright/internal/wire"
)

// These functions describe the engine to its freezes.Observer.

func describeCall(e *Engine) freezes.Call {
	return freezes.Call{
		Now: e.now, Generation: e.authority.GetGeneration(), ViewerGeneration: e.authority.GetGrant().GetExpertGeneration(),
		IsLeaving: e.lifecycle == leaving, IsLeaveConfirmed: e.lifecycle == leaving && e.authority.IsAdmitted() && !e.intents.AwaitsReceipt(),
		HasPeerLeft: e.intents.GetRemote().GetLeft(),
		HasEnded:    e.lifecycle == confirming || e.lifecycle == sessionEnded, IsStopped: e.lifecycle == stopped,
		IsStalled:  e.recovery.GetStallTime() != 0 && e.recovery.GetCause() != wire.Reason_VIDEO_LATE,
		AnsweredAt: e.delivery.AnsweredAt, NodeHeardAt: e.channel.GetHeardAt(),
		RoundTrip: e.getRoundTrip(), HeartbeatAge: e.control.GetNewestAge(),
	}
}

func getReachability(e *Engine) freezes.Reachability {
	switch {
	case e.isReceiving():
		return freezes.PeerReachableByRoute
	case probe.IsRecent(e.now, e.signals.GetActivity().LastAt):
		return freezes.PeerReachableBySignaling
	case e.channel.IsResponsive(e.now):
		return freezes.SignalingReachable
	default:
		return freezes.NothingReachable
	}
}

func describeRoute(e *Engine, path wire.PathID) freezes.Route {
	return freezes.Route{
		PathKind: e.authority.GetGrant().GetPathKind(path), RelayID: e.paths.GetRelayID(path),
		FieldUplink: e.tracks.GetRemoteUplink(), ExpertUplink: e.delivery.Uplink,
	}
}

// fillReport implements channel.Channel.FillReport.
func (e *Engine) fillReport(now time.Duration, report *wire.Report) {
	report.DeviceChoices = e.intents.BuildStops(e.getDeviceTimeMs(now))
	e.freezes.FillReport(now, report)
}

// submitObservations precedes submitIntent, so that a user's last freeze is recorded before the session ends.
func (e *Engine) submitObservations() {
	outstanding := e.channel.GetRequest(slotFreezes)
	if !e.freezes.HasUnreported() || outstanding == nil && !e.channel.IsFree(e.now, slotFreezes) {
		return
	}
	if report := e.freezes.BuildRequest(describeCall(e), outstanding.GetRecordFreezes()); report != nil {
		e.channel.Cancel(slotFreezes)
		e.submit(slotFreezes, &wire.Request{Operation: &wire.Request_RecordFreezes{RecordFreezes: report}})
	}
}
