package engine

import (
	"slices"

	"github.com/galewright/galewright/internal/peer/engine/recovery"
	"github.com/galewright/galewright/internal/wire"
)

func (e *Engine) describeRoute(path wire.PathID) recovery.Route {
	return recovery.Route{
		PathKind:    e.authority.GetGrant().FindPath(path).GetKind(),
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
	if freezes == nil {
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
	selected := e.freezes.SelectStored(e.now, e.state.UnreportedFreezes, e.lifecycle != running)
	if !slices.Equal(selected, e.state.UnreportedFreezes) {
		e.state.UnreportedFreezes = selected
		e.state.markChanged()
	}
}
