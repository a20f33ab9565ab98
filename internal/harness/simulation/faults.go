package simulation

import (
	"time"

	"github.com/galewright/galewright/internal/wire"
)

var faultKinds = []faultKind{
	{"link outage", func(_ *world, target *peer) func() {
		return target.impairLinks(bothDirections, impairment{Routes: allRoutes, Loss: 1})
	}},
	{"blocked routes", func(w *world, target *peer) func() {
		return target.impairLinks(w.drawDirections(), impairment{Routes: 1 + routeSet(w.Random.IntN(int(allRoutes))), Loss: 1})
	}},
	{"packet loss", func(w *world, target *peer) func() {
		return target.impairLinks(w.drawDirections(), impairment{Routes: allRoutes, Loss: drawElement(w, 0.02, 0.1, 0.3, 0.6)})
	}},
	{"reordering and duplication", func(w *world, target *peer) func() {
		jitter := w.drawLogUniform(10*time.Millisecond, 3*time.Second)
		return target.impairLinks(w.drawDirections(), impairment{Routes: allRoutes, Jitter: jitter, Duplication: drawElement(w, 0, 0.3)})
	}},
	{"standing queue", func(w *world, target *peer) func() {
		return target.impairLinks(w.drawDirections(), impairment{Routes: allRoutes, Delay: w.drawLogUniform(100*time.Millisecond, 4*time.Second)})
	}},
	{"low bandwidth", func(w *world, target *peer) func() {
		return target.impairLinks(w.drawDirections(), impairment{Routes: allRoutes, Rate: drawElement[wire.Bitrate](w, 30_000, 100_000, 300_000)})
	}},
	{"MTU black hole", func(w *world, target *peer) func() {
		return target.impairLinks(w.drawDirections(), impairment{Routes: drawElement(w, routeDirect, routeRelay), DropsLargePackets: true})
	}},
	{"address change", changeAddress},
	{"peer crash", crashPeer},
	{"power loss inside a disk operation", crashPeerInOperation},
	{"peer suspension", suspendPeer},
	{"second instance", func(_ *world, target *peer) func() { target.startInstance(); return nil }},
	{"second device", func(_ *world, target *peer) func() { target.changeDevice(); return nil }},
	{"late callbacks", func(w *world, target *peer) func() {
		return setTemporarily(w, target.name, &target.maxCallbackDelay, w.drawLogUniform(10*time.Millisecond, 5*time.Second), 0)
	}},
	{"slow peer disk", func(w *world, target *peer) func() {
		return setTemporarily(w, target.name, &target.maxDiskDelay, w.drawLogUniform(100*time.Millisecond, 4*time.Second), healthyDiskDelay)
	}},
	{"failing peer disk", func(w *world, target *peer) func() {
		return setTemporarily(w, target.name, &target.getDisk().FailureRatio, drawElement(w, 0.05, 0.3, 1), 0)
	}},
	{"camera or decoder failure", failMedia},
	{"source edit", editSource},

	{"node crash", crashNode},
	{"node shutdown", shutDownNode},
	{"node disk rollback", rollBackNodeDisk},
	{"cluster power loss", crashCluster},
	{"node pause", pauseNode},
	{"slow node disk", func(w *world, _ *peer) func() {
		s := w.drawServer()
		return setTemporarily(w, s.Address, &s.SyncDelay, w.drawLogUniform(10*time.Millisecond, 3*time.Second), time.Millisecond)
	}},
	{"node clock step", func(w *world, _ *peer) func() {
		s, step := w.drawServer(), w.drawLogUniform(time.Second, 48*time.Hour)
		return setTemporarily(w, s.Address, &s.wallClockOffset, drawElement(w, step, -step), 0)
	}},
	{"mesh partition", partitionMesh},
	{"unreliable mesh", impairMesh},

	{"relay crash", crashRelay},
	{"relay drain", func(w *world, _ *peer) func() {
		r := drawElement(w, w.relays...)
		return setTemporarily(w, r.id, &r.isDraining, true, false)
	}},
	{"relay black hole", func(w *world, _ *peer) func() {
		r := drawElement(w, w.relays...)
		return setTemporarily(w, r.id, &r.dropsPackets, true, false)
	}},
	{"relay control loss", func(w *world, _ *peer) func() {
		r := drawElement(w, w.relays...)
		return setTemporarily(w, r.id, &r.disconnectedNodes, w.Random.Uint64N(2<<w.config.nodeCount), 0)
	}},
}

// setTemporarily sets a variable of subject to faulty, and returns the function that sets it to healthy.
func setTemporarily[Value any](w *world, subject string, variable *Value, faulty, healthy Value) (undo func()) {
	w.logf(subject, "the fault's value is %v", faulty)
	*variable = faulty
	return func() { *variable = healthy }
}
