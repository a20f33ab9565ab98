package engine_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/galewright/galewright/internal/peer/engine"
	"github.com/galewright/galewright/internal/wire"
)

const chosenAt = time.Hour

// submitOfflineChoice sets the mute of a new instance at chosenAt, and registers it offlineDuration later, when
// the registry holds committed. It returns the intent that the instance then submits, or nil.
func submitOfflineChoice(t *testing.T, isMuted bool, offlineDuration time.Duration, committed *wire.Intent) *wire.Intent {
	d, instance := &driver{now: chosenAt}, &wire.Instance{Id: 1, StoreId: "tablet"}
	var err error
	d.Engine, err = engine.New(d.now, engine.Config{Role: wire.Role_EXPERT, Instance: instance, NodeURLs: []string{"wss://node"}}, d)
	require.NoError(t, err)
	require.NoError(t, d.ApplyAction(d.now, &wire.Action{Setting: wire.Setting_MUTE, Value: isMuted}))
	d.Advance(d.now)
	d.now += offlineDuration
	d.HandleSocketOpen(d.now, 1, "")
	d.HandleMessage(d.now, 1, &wire.ServerMessage{Update: &wire.Update{Version: 3, Peers: []*wire.Peer{{
		Role: wire.Role_EXPERT, Instance: instance, Generation: committed.GetGeneration() + 1, Intent: committed,
	}}}})
	d.Advance(d.now)
	for _, request := range d.messages[len(d.messages)-1].Requests {
		if submitted := request.GetSetIntent(); submitted != nil {
			return submitted
		}
	}
	return nil
}

// Nodes of an earlier release state no time, and its peers do not date their intents.
func TestOfflineUnmuteIsOrderedWithoutTheClustersTime(t *testing.T) {
	for name, test := range map[string]struct {
		mutedAt, offlineDuration time.Duration
		isKept                   bool
	}{
		"earlier mute":             {chosenAt - time.Second, 20 * time.Second, true},
		"later mute":               {chosenAt + time.Second, 2 * time.Second, false},
		"undated mute, new unmute": {0, time.Second, true},
		"undated mute, old unmute": {0, 20 * time.Second, false},
	} {
		committed := &wire.Intent{Generation: 1, Muted: true, SubmittedAtMs: test.mutedAt.Milliseconds()}
		require.Equal(t, test.isKept, submitOfflineChoice(t, false, test.offlineDuration, committed) != nil, name)
	}
}

func TestUnmuteOutlastsTheLateCommitOfAnEarlierInstanceOnTheSameDevice(t *testing.T) {
	muted := submitOfflineChoice(t, true, time.Second, nil)
	require.True(t, muted.GetMuted())
	unmuted := submitOfflineChoice(t, false, 2*time.Second, muted)
	require.NotNil(t, unmuted)
	require.False(t, unmuted.Muted)
}

func TestUnmuteYieldsToAnIntentThatAnEarlierReleaseCopiedFromThisDevice(t *testing.T) {
	copied := submitOfflineChoice(t, true, time.Second, nil)
	copied.Generation++
	require.Nil(t, submitOfflineChoice(t, false, 20*time.Second, copied))
}
