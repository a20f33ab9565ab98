package simulation

import (
	"time"

	"github.com/galewright/galewright/internal/wire"
)

var faultKinds = []faultKind{
	{"link outage", func(_ *simulator, target *peer) func() {
		return target.impairUplinks(target.drawAffectedUplinks(), bothDirections, impairment{Traffic: allTraffic, Loss: 1})
	}},
	{"blocked routes", func(sim *simulator, target *peer) func() {
		return target.impairRandomLinks(impairment{Traffic: 1 + trafficSet(sim.Random.IntN(int(allTraffic))), Loss: 1})
	}},
	{"packet loss", func(sim *simulator, target *peer) func() {
		return target.impairRandomLinks(impairment{Traffic: allTraffic, Loss: drawElement(sim, 0.02, 0.1, 0.3, 0.6)})
	}},
	{"reordering and duplication", func(sim *simulator, target *peer) func() {
		jitter := sim.drawLogUniform(10*time.Millisecond, 3*time.Second)
		return target.impairRandomLinks(impairment{
			Traffic: allTraffic, Jitter: jitter, Duplication: drawElement(sim, 0, 0.3),
		})
	}},
	{"standing queue", func(sim *simulator, target *peer) func() {
		return target.impairRandomLinks(impairment{
			Traffic: allTraffic, Delay: sim.drawLogUniform(100*time.Millisecond, 4*time.Second),
		})
	}},
	{"low bandwidth", func(sim *simulator, target *peer) func() {
		return target.impairRandomLinks(impairment{
			Traffic: allTraffic, Rate: drawElement[wire.Bitrate](sim, 30_000, 100_000, 300_000),
		})
	}},
	{"MTU black hole", func(sim *simulator, target *peer) func() {
		return target.impairRandomLinks(impairment{
			Traffic: drawElement(sim, directTraffic, relayTraffic), DropsLargePackets: true,
		})
	}},
	{"address change", changeAddress},
	{"peer crash", crashPeer},
	{"power loss inside a disk operation", crashPeerInOperation},
	{"peer suspension", suspendPeer},
	{"peer clock step", stepPeerClock},
	{"second instance", func(_ *simulator, target *peer) func() { target.startInstance(); return nil }},
	{"second device", func(_ *simulator, target *peer) func() { target.changeDevice(); return nil }},
	{"late callbacks", func(sim *simulator, target *peer) func() {
		return setTemporarily(sim, target.name, &target.maxCallbackDelay,
			sim.drawLogUniform(10*time.Millisecond, 5*time.Second), 0)
	}},
	{"slow peer disk", func(sim *simulator, target *peer) func() {
		return setTemporarily(sim, target.name, &target.maxDiskDelay,
			sim.drawLogUniform(100*time.Millisecond, 4*time.Second), healthyDiskDelay)
	}},
	{"failing peer disk", func(sim *simulator, target *peer) func() {
		return setTemporarily(sim, target.name, &target.getDisk().FailureRatio, drawElement(sim, 0.05, 0.3, 1), 0)
	}},
	{"camera or decoder failure", failMedia},
	{"hung camera", func(sim *simulator, target *peer) func() {
		field := target.session.field
		return setTemporarily(sim, field.name, &field.isCameraHung, true, false)
	}},
	{"slow encoder", func(sim *simulator, target *peer) func() {
		field, delay := target.session.field, sim.drawLogUniform(10*time.Millisecond, 4*time.Second)
		return setTemporarily(sim, field.name, &field.encodeDelay, delay, 0)
	}},
	{"failing transport", func(sim *simulator, target *peer) func() {
		return setTemporarily(sim, target.name, &target.failsPaths, true, false)
	}},
	{"source edit", editSource},

	{"node crash", crashNode},
	{"node shutdown", shutDownNode},
	{"node disk rollback", rollBackNodeDisk},
	{"cluster power loss", crashCluster},
	{"node pause", pauseNode},
	{"slow node disk", func(sim *simulator, _ *peer) func() {
		s := sim.drawServer()
		return setTemporarily(sim, s.Address, &s.SyncDelay, sim.drawLogUniform(10*time.Millisecond, 3*time.Second),
			time.Millisecond)
	}},
	{"node clock step", func(sim *simulator, _ *peer) func() {
		s, step := sim.drawServer(), sim.drawLogUniform(time.Second, 48*time.Hour)
		return setTemporarily(sim, s.Address, &s.wallClockOffset, drawElement(sim, step, -step), 0)
	}},
	{"lossy or slow node", func(sim *simulator, _ *peer) func() {
		s := sim.drawServer()
		if sim.drawBool(0.5) {
			return setTemporarily(sim, s.Address, &s.peerLoss, drawElement(sim, 0.1, 0.3, 0.6), 0)
		}
		return setTemporarily(sim, s.Address, &s.peerDelay, sim.drawLogUniform(100*time.Millisecond, 2*time.Second), 0)
	}},
	{"mesh partition", partitionMesh},
	{"unreliable mesh", impairMesh},

	{"relay crash", crashRelay},
	{"loss of a call's servers", loseServers},
	{"relay drain", func(sim *simulator, _ *peer) func() {
		r := drawElement(sim, sim.relays...)
		return setTemporarily(sim, r.id, &r.isDraining, true, false)
	}},
	{"relay black hole", func(sim *simulator, _ *peer) func() {
		r := drawElement(sim, sim.relays...)
		return setTemporarily(sim, r.id, &r.dropsPackets, true, false)
	}},
	{"lossy or slow relay", func(sim *simulator, _ *peer) func() {
		r := drawElement(sim, sim.relays...)
		if sim.drawBool(0.5) {
			return setTemporarily(sim, r.id, &r.loss, drawElement(sim, 0.1, 0.3, 0.6), 0)
		}
		return setTemporarily(sim, r.id, &r.delay, sim.drawLogUniform(100*time.Millisecond, 2*time.Second), 0)
	}},
	{"relay control loss", func(sim *simulator, _ *peer) func() {
		r := drawElement(sim, sim.relays...)
		return setTemporarily(sim, r.id, &r.disconnectedNodes, sim.Random.Uint64N(2<<sim.config.nodeCount), 0)
	}},
}

// setTemporarily sets a variable of subject to faulty, and returns the function that sets it to healthy.
func setTemporarily[Value any](sim *simulator, subject string, variable *Value, faulty, healthy Value) (undo func()) {
	sim.logf(subject, "the fault's value is %v", faulty)
	*variable = faulty
	return func() { *variable = healthy }
}
