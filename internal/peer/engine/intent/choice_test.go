package intent_test

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/galewright/galewright/internal/peer/engine/control"
	"github.com/galewright/galewright/internal/peer/engine/intent"
	"github.com/galewright/galewright/internal/wire"
)

var (
	open     = intent.Choice{}
	stopped  = intent.Choice{IsStopped: true}
	unproven = intent.Choice{IsStopped: true, Origin: wire.ChoiceOrigin_UNPROVEN}
	// allChoices lists every valid value.
	allChoices = []intent.Choice{
		open, stopped, unproven,
		{IsStopped: true, Origin: wire.ChoiceOrigin_OTHER_DEVICE}, {IsStopped: true, Origin: wire.ChoiceOrigin_UNPROVEN_AFTER_STOP},
	}
)

func TestMergeHasItsPropertiesForEveryInput(t *testing.T) {
	for _, committed := range allChoices {
		for _, stored := range allChoices {
			for _, fallback := range []intent.Choice{unproven, open, stopped} {
				input := []intent.Choice{committed, stored, fallback}
				proven, guessed := intent.MergeChoices(committed, stored, true, fallback), intent.MergeChoices(committed, stored, false, fallback)
				if stored != unproven || fallback == unproven {
					require.Equal(t, stored, proven, "a proven choice continues: %v", input)
				}
				if fallback == unproven {
					require.True(t, guessed.IsStopped && guessed.Origin != wire.ChoiceOrigin_USER, "a user is stopped and told: %v", input)
				}
				hasChosenStop := committed.IsStopped && committed != unproven || stored.IsStopped && stored != unproven
				require.Equal(t, hasChosenStop || fallback.IsStopped, guessed.IsStopped, "only a chosen stop overrides the fallback: %v", input)
				require.Equal(t, guessed, intent.MergeChoices(stored, committed, false, fallback), "no order is assumed: %v", input)
				require.Equal(t, guessed, intent.MergeChoices(guessed, guessed, true, fallback), "a restart changes nothing: %v", input)
			}
		}
	}
}

// deviceModel is one user's devices and their record in the registry.
type deviceModel struct {
	stores [3]*wire.PeerState
	// device has the running tracker, and registeredDevice the registry's newest instance.
	device, registeredDevice int
	tracker                  *intent.Tracker
	peer                     *wire.Peer
	isRegistered             bool
	// isMuted is the user's last choice on the device of the registry's newest instance.
	isMuted bool
	// needsClick is true from a registration after another device until the user's next choice.
	needsClick bool
}

func (m *deviceModel) startInstance(device int) {
	m.device, m.isRegistered = device, false
	m.tracker = intent.NewTracker(m.stores[device].CloneVT(), intent.Config{})
}

func (m *deviceModel) registerInstance(hasFormat5 bool) {
	required := m.peer.GetRequiredGeneration()
	if m.device != m.registeredDevice {
		required = m.peer.Generation
	}
	m.needsClick = m.needsClick || required != m.peer.GetRequiredGeneration()
	m.peer = &wire.Peer{Generation: m.peer.Generation + 1, Intent: m.peer.Intent, RequiredGeneration: &required}
	m.registeredDevice, m.isRegistered = m.device, true
	received := m.peer.CloneVT()
	if !hasFormat5 {
		received.RequiredGeneration = nil
	}
	m.tracker.HandleLocalPeer(received)
}

func TestRegisteredInstanceIsMutedExactlyIfTheUserIsOrADeviceHasChanged(t *testing.T) {
	for seed := range uint64(2000) {
		random, hasFormat5 := rand.New(rand.NewPCG(seed, 0)), seed%2 == 0
		m := &deviceModel{stores: [...]*wire.PeerState{{}, {}, {}}, peer: &wire.Peer{}}
		m.startInstance(0)
		for step := range 60 {
			switch action := random.IntN(6); {
			case action == 0:
				m.startInstance(m.device)
			case action == 1:
				m.startInstance(random.IntN(len(m.stores)))
			case !m.isRegistered && action > 2:
				m.registerInstance(hasFormat5)
			case action <= 3 && (m.isRegistered || m.device == m.registeredDevice):
				m.isMuted, m.needsClick = random.IntN(2) == 0, false
				m.tracker.Apply(&wire.Action{Setting: wire.Setting_MUTE, Value: m.isMuted})
			case !m.isRegistered:
				// This unmute precedes a registration after another device, and so must not count.
				m.tracker.Apply(&wire.Action{Setting: wire.Setting_MUTE})
			case m.tracker.GetUncommitted() != nil:
				if m.peer.Intent = m.tracker.GetUncommitted(); action == 4 {
					m.tracker.HandleLocalPeer(m.peer.CloneVT())
				}
			}
			m.tracker.CopyTo(m.stores[m.device])
			m.stores[m.device] = m.stores[m.device].CloneVT()
			if m.isRegistered && (m.peer.Generation > 1 || m.device == 0) {
				require.Equal(t, m.isMuted || m.needsClick, m.tracker.GetLocal().Muted, "seed %d, step %d", seed, step)
			} else if m.isRegistered {
				m.isMuted, m.needsClick = m.tracker.GetLocal().Muted, false
			}
		}
	}
}

// takeOver registers an instance with an empty store after the one that has committed committed.
func takeOver(config intent.Config, committed *wire.Intent) *wire.Intent {
	tracker := intent.NewTracker(&wire.PeerState{}, config)
	tracker.HandleLocalPeer(&wire.Peer{Generation: committed.GetGeneration() + 1, Intent: committed})
	return tracker.GetLocal()
}

func TestUnattendedPeerKeepsAChosenStopButNoUnprovenOne(t *testing.T) {
	unattended := intent.Config{Unattended: &intent.MediaChoices{}}
	local := takeOver(unattended, takeOver(intent.Config{}, &wire.Intent{Generation: 1, Muted: true}))
	require.True(t, local.Muted)
	require.False(t, local.VideoPaused)

	first := takeOver(intent.Config{Unattended: &intent.MediaChoices{Muted: true}}, nil)
	require.True(t, first.Muted)
	require.False(t, first.VideoPaused)
}

func TestPeerWithoutVideoIsNotPausedButItsRestartWithVideoIs(t *testing.T) {
	state := &wire.PeerState{}
	filesOnly := intent.NewTracker(state, intent.Config{VideoDisabled: true})
	filesOnly.HandleLocalPeer(&wire.Peer{Generation: 2})
	require.False(t, filesOnly.IsVideoPaused())
	require.Empty(t, filesOnly.DescribeUnprovenChoices())
	committed := filesOnly.GetUncommitted()
	filesOnly.HandleLocalPeer(&wire.Peer{Generation: 2, Intent: committed})
	filesOnly.CopyTo(state)

	withVideo := intent.NewTracker(state, intent.Config{})
	withVideo.HandleLocalPeer(&wire.Peer{Generation: 3, Intent: committed})
	require.Equal(t, wire.ChoiceOrigin_UNPROVEN, withVideo.GetLocal().GetOrigin(wire.Setting_PAUSE_VIDEO))
}

func TestOriginThatAnEarlierReleaseHasCopiedIsIgnored(t *testing.T) {
	copied := takeOver(intent.Config{}, &wire.Intent{Generation: 1})
	copied.Generation, copied.VideoPaused = copied.Generation+1, false
	local := takeOver(intent.Config{Unattended: &intent.MediaChoices{}}, copied)
	require.True(t, local.Muted, "that release's user has chosen the mute")
	require.False(t, local.VideoPaused)
}

func TestStateOfAnEarlierReleaseProvesItsOwnGeneration(t *testing.T) {
	for generation, state := range map[uint64]*wire.PeerState{
		1: {SessionKnown: true}, 4: {SessionKnown: true, CommittedIntent: &wire.Intent{Generation: 4, Sequence: 2}},
	} {
		for _, otherDeviceCount := range []uint64{0, 1} {
			tracker := intent.NewTracker(state, intent.Config{})
			tracker.HandleLocalPeer(&wire.Peer{Generation: generation + otherDeviceCount + 1, Intent: state.CommittedIntent})
			require.Equal(t, otherDeviceCount > 0, tracker.GetLocal().Muted)
		}
	}
}

func TestAnnouncedMuteBindsASuccessorOfAnEarlierReleaseUntilItHasChosen(t *testing.T) {
	listener := intent.NewTracker(&wire.PeerState{}, intent.Config{Role: wire.Role_EXPERT})
	buildStops := func(now time.Duration) *wire.DeviceChoices {
		var heartbeat wire.Heartbeat
		listener.FillHeartbeat(now, &heartbeat, control.Budget(wire.MaxControlSize), wire.SupportedFeatures)
		return heartbeat.UncommittedChoices
	}
	listener.HandleRemotePeer(&wire.Peer{Generation: 1, Instance: &wire.Instance{StoreId: "tablet"}})
	listener.HandleAnnouncement(&wire.Intent{Generation: 1, Sequence: 2, Muted: true})
	listener.HandleRemotePeer(&wire.Peer{Generation: 2, Instance: &wire.Instance{StoreId: "phone"}})
	listener.RequireAnnouncement()
	listener.HandleAnnouncement(nil)
	require.True(t, listener.GetRemote().GetMuted() && listener.AwaitsSuccessor())
	expected := &wire.DeviceChoices{Role: wire.Role_FIELD, InstanceId: 1, Actions: []*wire.Action{{Setting: wire.Setting_MUTE, Value: true}}}
	require.Equal(t, expected, buildStops(time.Hour))

	listener.HandleAnnouncement(&wire.Intent{Generation: 2, Sequence: 1})
	require.False(t, listener.GetRemote().GetMuted() || listener.AwaitsSuccessor())
	require.NotNil(t, buildStops(time.Hour+time.Second), "that intent may precede the stops' arrival")
	require.Nil(t, buildStops(2*time.Hour))
}
