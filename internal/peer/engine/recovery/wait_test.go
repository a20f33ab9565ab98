package recovery_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/galewright/galewright/internal/peer/engine/probe"
	"github.com/galewright/galewright/internal/peer/engine/recovery"
	"github.com/galewright/galewright/internal/wire"
)

func TestWaitOpensInADeepFadeOnlyOnMovingVideo(t *testing.T) {
	f := newWorkingFixture(t, wire.Role_FIELD)
	buildContact := func(isInDeepFade bool) recovery.Contact {
		now := f.observed.Now
		return recovery.Contact{HeardAt: now, ReceivedAt: now, AnsweredAt: now, ReachedAt: now, IsFading: true, IsInDeepFade: isInDeepFade}
	}
	f.observeStall(wire.Reason_VIDEO_STALLED)
	require.True(t, f.CanOpenWait(buildContact(false)))
	require.False(t, f.CanOpenWait(buildContact(true)))
	f.observeEvidence(1, true)
	require.True(t, f.CanOpenWait(buildContact(true)))
}

func TestSignalThatLeftAFadingLinkWithTheLastPacketOpensNoWait(t *testing.T) {
	f := newWorkingFixture(t, wire.Role_EXPERT)
	f.observeStall(wire.Reason_VIDEO_STALLED)
	receivedAt := f.observed.Now - 910*time.Millisecond
	for signalDelay, expected := range map[time.Duration]bool{20 * time.Millisecond: false, 400 * time.Millisecond: true} {
		signaling := probe.Activity{FirstAt: receivedAt, LastAt: receivedAt + signalDelay}
		require.Equal(t, expected, f.CanOpenWait(recovery.Contact{ReceivedAt: receivedAt, Signaling: signaling, IsFading: true}))
	}
}
