package simulation

import (
	"slices"
	"strings"
	"time"

	"github.com/galewright/galewright/internal/harness/loadtest/history"
	"github.com/galewright/galewright/internal/harness/simulation/memoryfs"
	"github.com/galewright/galewright/internal/wire"
)

// relaunchDelay is how long a user waits before starting a program again that could not open its store.
const relaunchDelay = time.Second

// peer is the user, the device and the uplinks of one role. It outlives its instances.
type peer struct {
	session *session
	role    wire.Role
	name    string

	uplinks  []*uplink
	counters byteCounters
	// disks has one entry per device that the user has used, the current one last.
	disks                          []*memoryfs.Disk
	maxDiskDelay, maxCallbackDelay time.Duration
	// recordingChunks is the recording buffer of a technician, by name.
	recordingChunks map[string][]byte
	// captureDelay is the time that a picture waits before the application plans it.
	captureDelay, encodeDelay    time.Duration
	hasMediaFailed, isCameraHung bool
	// isDecoderBlocked makes the decoder return neither pictures nor errors.
	isDecoderBlocked bool
	// tokenAge is the age of the tokens that the application's backend returns.
	tokenAge time.Duration
	// failsPaths makes the transport fail a path at its first large datagram.
	failsPaths bool
	// mutedPackets holds the capture time of each audio packet that overlaps a mute.
	mutedPackets map[time.Duration]bool
	// undecodableThumbnailCount counts the delta thumbnails that reached the decoder without their reference.
	undecodableThumbnailCount int
	// corruptDatagram, if set, replaces each datagram that the peer sends.
	corruptDatagram func([]byte) []byte

	instances []*instance
	// connectedNumber is the number of the newest instance that has connected a path.
	connectedNumber int
	choices         map[choiceKey]choice
	// keepsImposedStops makes the user ignore a mute or a pause that the product has imposed.
	keepsImposedStops bool
}

func formatRole(role wire.Role) string { return strings.ToLower(role.String()) }

func newPeer(s *session, role wire.Role, uplinks []*uplink) *peer {
	return &peer{
		session: s, role: role, name: s.id + "/" + formatRole(role),
		uplinks: uplinks, counters: byteCounters{byUplink: map[*uplink]int64{}},
		disks: []*memoryfs.Disk{memoryfs.New(s.simulator.Random)}, maxDiskDelay: healthyDiskDelay,
		choices: map[choiceKey]choice{}, mutedPackets: map[time.Duration]bool{}, recordingChunks: map[string][]byte{},
	}
}

func (p *peer) getDisk() *memoryfs.Disk { return p.disks[len(p.disks)-1] }

func (p *peer) getOtherPeer() *peer {
	if p == p.session.field {
		return p.session.expert
	}
	return p.session.field
}

// getNewestInstance returns nil unless the process of the newest instance exists.
func (p *peer) getNewestInstance() *instance {
	if count := len(p.instances); count > 0 && !p.instances[count-1].isKilled {
		return p.instances[count-1]
	}
	return nil
}

// getRunningInstance returns the instance that the user can act on, or nil.
func (p *peer) getRunningInstance() *instance {
	if newest := p.getNewestInstance(); newest != nil && !newest.isSuspended {
		return newest
	}
	return nil
}

// ensureInstance starts the program unless it runs. Users never restart one that has stopped by itself.
func (p *peer) ensureInstance() {
	if p.getNewestInstance() == nil {
		p.startInstance()
	}
}

// startInstance starts the program, and leaves earlier instances running.
func (p *peer) startInstance() {
	started := newInstance(p)
	p.instances = append(p.instances, started)
	started.logf("started on disk %d", len(p.disks))
	if err := started.startEngine(); err != nil {
		started.logf("could not open the store")
		started.killProcess(false)
		p.session.simulator.Schedule(relaunchDelay, p.ensureInstance)
	}
}

// crashDevice kills all instances. A power loss also affects the disk and leaves sockets open.
func (p *peer) crashDevice(isPowerLoss bool) {
	p.session.simulator.logf(p.name, "crashed, power loss %t", isPowerLoss)
	for _, running := range p.instances {
		running.killProcess(!isPowerLoss)
	}
	if isPowerLoss {
		p.getDisk().Crash()
	}
}

// changeDevice opens the session on an empty disk. It does nothing while the current
// disk alone has an offer, or an action other than an attended mute or pause, because no promise covers their loss.
func (p *peer) changeDevice() {
	current := p.getRunningInstance()
	if current == nil || current.settings.Local.GetGeneration() == 0 || current.status.Status == wire.Status_ENDED {
		return
	}
	var state wire.PeerState
	checkError(state.UnmarshalVT(current.state))
	isLosable := func(action *wire.Action) bool {
		return !p.session.config.isAttended || action.Setting != wire.Setting_MUTE && action.Setting != wire.Setting_PAUSE_VIDEO
	}
	if slices.ContainsFunc(state.PendingActions, isLosable) || slices.ContainsFunc(state.OutgoingFiles, func(file *wire.OutgoingFile) bool {
		return current.transfers[wire.TransferID(file.Id)].State == wire.TransferState_NO_TRANSFER_STATE
	}) {
		return
	}
	p.disks = append(p.disks, memoryfs.New(p.session.simulator.Random))
	p.startInstance()
}

// setMediaFailed stops or restores the camera or the decoder.
func (p *peer) setMediaFailed(hasFailed bool) {
	if len(p.instances) > 0 {
		p.hasMediaFailed = hasFailed
		p.instances[0].record.RecordEvent(map[bool]history.EventKind{true: history.MediaFailed,
			false: history.MediaRestored}[hasFailed])
	}
}
