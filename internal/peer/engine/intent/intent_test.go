package intent_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/galewright/galewright/internal/peer/engine/intent"
	"github.com/galewright/galewright/internal/wire"
)

func TestOfflineActionSurvivesRestartAndMergesWithRegistry(t *testing.T) {
	state := &wire.PeerState{}
	crashed := intent.NewTracker(state, intent.Config{})
	crashed.Apply(&wire.Action{Setting: wire.Setting_MUTE, Value: true})
	require.Nil(t, crashed.GetUncommitted(), "nothing is sent before the registry's intent is merged")
	crashed.CopyTo(state)

	tracker := intent.NewTracker(state, intent.Config{})
	tracker.HandleLocalPeer(&wire.Peer{Generation: 2, Intent: &wire.Intent{Generation: 1, Sequence: 9, VideoPaused: true}})
	merged := tracker.GetUncommitted()
	require.True(t, merged.Muted)
	require.True(t, merged.VideoPaused)

	tracker.HandleLocalPeer(&wire.Peer{Generation: 2, Intent: merged})
	require.Nil(t, tracker.GetUncommitted())
}

func TestReorderedUpdatesDoNotReverseAction(t *testing.T) {
	tracker := intent.NewTracker(&wire.PeerState{}, intent.Config{})
	tracker.HandleLocalPeer(&wire.Peer{Generation: 1})
	tracker.Apply(&wire.Action{Setting: wire.Setting_MUTE})
	unmuted := tracker.GetUncommitted()
	tracker.Apply(&wire.Action{Setting: wire.Setting_MUTE, Value: true})

	tracker.HandleLocalPeer(&wire.Peer{Generation: 1, Intent: unmuted})
	muted := tracker.GetUncommitted()
	require.True(t, muted.GetMuted())

	tracker.HandleLocalPeer(&wire.Peer{Generation: 1, Intent: muted})
	tracker.HandleLocalPeer(&wire.Peer{Generation: 1, Intent: unmuted})
	tracker.Apply(&wire.Action{Setting: wire.Setting_PAUSE_VIDEO, Value: true})
	require.True(t, tracker.GetLocal().Muted)
}

func TestCancellationLastsUntilTransferEnds(t *testing.T) {
	tracker := intent.NewTracker(&wire.PeerState{}, intent.Config{})
	tracker.Apply(&wire.Action{Setting: wire.Setting_CANCEL_TRANSFER, Value: true, Transfer: 5})
	tracker.Apply(&wire.Action{Setting: wire.Setting_CANCEL_TRANSFER, Transfer: 5})
	require.Equal(t, []uint64{5}, tracker.GetLocal().CancelledTransfers)
	tracker.ForgetTransfer(5)
	tracker.Apply(&wire.Action{Setting: wire.Setting_MUTE, Value: true})
	require.Empty(t, tracker.GetLocal().CancelledTransfers)
}

func TestOlderRemoteIntentIsIgnored(t *testing.T) {
	tracker := intent.NewTracker(&wire.PeerState{}, intent.Config{})
	tracker.HandleRemotePeer(&wire.Peer{Generation: 1})
	tracker.HandleAnnouncement(&wire.Intent{Generation: 1, Sequence: 3, VideoPaused: true})
	tracker.HandleRemotePeer(&wire.Peer{Generation: 1, Intent: &wire.Intent{Generation: 1, Sequence: 2}})
	require.False(t, tracker.IsVideoEnabled())
}

func TestWrongAnnouncementDoesNotLast(t *testing.T) {
	wrong, resumed := &wire.Intent{Generation: 1, Sequence: 1 << 60, VideoPaused: true}, &wire.Intent{Generation: 1, Sequence: 2}
	tracker := intent.NewTracker(&wire.PeerState{}, intent.Config{})
	tracker.HandleRemotePeer(&wire.Peer{Generation: 1})
	require.False(t, tracker.HandleAnnouncement(&wire.Intent{Generation: 1 << 60, VideoPaused: true}))

	require.True(t, tracker.HandleAnnouncement(wrong))
	require.True(t, tracker.HandleAnnouncement(resumed))
	require.True(t, tracker.IsVideoEnabled())

	tracker.HandleAnnouncement(wrong)
	require.False(t, tracker.HandleAnnouncement(nil), "the registry's update may be late")
	tracker.RequireAnnouncement()
	require.True(t, tracker.HandleAnnouncement(nil))
	require.True(t, tracker.IsVideoEnabled())
}

func TestLeaveWithUploadsOnAnotherDeviceStopsTheMedia(t *testing.T) {
	newTracker := func(storeID string) *intent.Tracker {
		return intent.NewTracker(&wire.PeerState{}, intent.Config{Role: wire.Role_FIELD, Instance: &wire.Instance{StoreId: storeID}})
	}
	sending, leaving := newTracker("first"), newTracker("second")
	sending.HandleLocalPeer(&wire.Peer{Generation: 1})
	leaving.Apply(&wire.Action{Setting: wire.Setting_FINISH_UPLOADS, Value: true, ChosenAtMs: 1})
	require.True(t, sending.HandleStops(0, leaving.BuildStops(2)))
	require.True(t, sending.GetLocal().Muted && sending.GetLocal().VideoPaused)
}
