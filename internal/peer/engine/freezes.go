package engine

import (
	"slices"
	"time"

	"github.com/galewright/galewright/internal/peer/engine/probe"
	"github.com/galewright/galewright/internal/peer/engine/recovery"
	"github.com/galewright/galewright/internal/wire"
)

// maxPictureAge bounds the age of a picture in a heartbeat. A session expires after that long without its peers.
const maxPictureAge = 24 * time.Hour

// pictureWitness is the field peer's record of the expert's last picture. It outlives the expert's
// instances, so that a new one can measure the freeze that its restart has caused or interrupted.
type pictureWitness struct {
	shownAt time.Duration
	// generation is that of the expert's instance that reported shownAt; 0 if none has.
	generation uint64
}

// fillPictureAge sets Heartbeat.PictureAgeMs, if the other peer can use it.
func (e *Engine) fillPictureAge(now time.Duration, heartbeat *wire.Heartbeat) {
	age, isDue := e.freezes.GetPictureAge(now)
	if witness := e.expertPicture; e.config.Role == wire.Role_FIELD {
		age = now - witness.shownAt
		isDue = witness.generation != 0 && witness.generation != e.authority.GetGrant().GetExpertGeneration()
	}
	if isDue {
		heartbeat.PictureAgeMs = new(uint32(min(max(age, 0), maxPictureAge).Milliseconds()))
	}
}

func (e *Engine) handlePictureAge(heartbeat *wire.Heartbeat) {
	if heartbeat.PictureAgeMs == nil {
		return
	}
	age := min(time.Duration(*heartbeat.PictureAgeMs)*time.Millisecond, maxPictureAge)
	delay := e.getRoundTrip() / 2
	if e.config.Role == wire.Role_EXPERT {
		// A new instance's bound of the heartbeat's age may still be loose.
		e.freezes.SetEarlierPicture(e.now - age - min(delay, time.Second))
		return
	}
	// The heartbeat's greatest possible age includes the way back.
	shownAt := e.now - age - max(e.control.GetNewestAge()-delay, 0)
	e.expertPicture = pictureWitness{shownAt, e.authority.GetGrant().GetExpertGeneration()}
}

// fillReport implements channel.Channel.FillReport.
func (e *Engine) fillReport(now time.Duration, report *wire.Report) {
	if e.config.Role == wire.Role_EXPERT {
		report.Picture = e.freezes.BuildReport(now)
	}
}

func (e *Engine) getReachability() recovery.Reachability {
	switch {
	case e.isReceiving():
		return recovery.HearsPeerOnRoute
	case probe.IsRecent(e.now, e.signals.GetActivity().LastAt):
		return recovery.HearsPeerOnSignaling
	case e.channel.IsResponsive(e.now):
		return recovery.HearsNode
	default:
		return recovery.HearsNothing
	}
}

func (e *Engine) describeRoute(path wire.PathID) recovery.Route {
	return recovery.Route{
		PathKind: e.authority.GetGrant().FindPath(path).GetKind(), RelayID: e.paths.GetRelayID(path),
		FieldUplink: e.remoteVideo.GetUplink(), ExpertUplink: e.delivery.Uplink,
	}
}

// submitFreezes precedes submitIntent, so that a user's last freeze is recorded before the session ends.
func (e *Engine) submitFreezes() {
	if e.lifecycle == leaving {
		e.freezes.Finish(e.now)
	}
	outstanding := e.channel.GetRequest(slotFreezes)
	freezes := e.freezes.GetUnreported(outstanding.GetRecordFreezes())
	// A report that waited in a stalled socket would be dated late.
	if freezes == nil || e.lifecycle == running && !e.channel.IsPrompt(e.now) {
		return
	}
	if outstanding != nil {
		e.channel.Cancel(slotFreezes)
	}
	e.submit(slotFreezes, &wire.Request{Operation: &wire.Request_RecordFreezes{
		RecordFreezes: &wire.RecordFreezes{Freezes: freezes},
	}})
}

// storeFreezes keeps the freezes that no node has taken for the next instance.
func (e *Engine) storeFreezes() {
	if e.lifecycle != running {
		e.freezes.Flush()
	}
	selected := e.freezes.SelectStored(e.now, e.state.UnreportedFreezes, e.lifecycle != running)
	if !slices.Equal(selected, e.state.UnreportedFreezes) {
		e.state.UnreportedFreezes = selected
		e.state.markChanged()
	}
}
