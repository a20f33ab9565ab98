package call_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/galewright/galewright/internal/server/registry"
	"github.com/galewright/galewright/internal/wire"
)

func (c *cluster) requireUnusedSFUs() {
	for _, host := range c.sfus {
		require.Equal(c.t, [3]int{}, [3]int{host.frameCount, host.speechCount, host.messageCount}, "frames, speech and messages at %s", host.id)
	}
}

func TestSFUGetsNothingOfAnExpertWhoseClockStartsAtZero(t *testing.T) {
	forEachSeed(t, registry.Topology_TOPOLOGY_AUTO, func(_ *testing.T, c *cluster) {
		field, machine := c.join("field", cellular), c.newHost(office)
		machine.clockOffset = time.Millisecond
		expert := c.startDevice("ben", machine, &wire.Instance{StoreId: "store", StartCount: 1, SwitchesLegs: true}, nil)
		c.RunFor(settlingTime)
		c.waitForKind(false, field, expert)
		c.requireUnusedSFUs()
	})
}

func TestSFUGetsNothingOfAReloadInADirectCall(t *testing.T) {
	forEachSeed(t, registry.Topology_TOPOLOGY_AUTO, func(_ *testing.T, c *cluster) {
		field, expert := c.startPair(cellular)
		field = field.reloadDevice()
		c.RunFor(settlingTime)
		expert = expert.reloadDevice()
		c.RunFor(settlingTime)
		c.waitForKind(false, field, expert)
		c.requireUnusedSFUs()
	})
}

func TestSFUGetsNoForwardedFrameOfADirectCall(t *testing.T) {
	forEachSeed(t, registry.Topology_TOPOLOGY_AUTO, func(t *testing.T, c *cluster) {
		field, first := c.join("field", cellular), c.join("ben", office)
		field.isForwarding = true
		c.waitForKind(false, field, first)
		c.RunFor(settlingTime + c.DrawDuration(2*time.Second))
		// The direct leg has no picture, so the switch does not wait for a keyframe.
		first.isOffline = true
		c.RunFor(3 * time.Second)
		joinedAt := c.Now()
		c.waitForKind(true, field, c.join("chloe", office))
		require.GreaterOrEqual(t, c.findSFU(c.getCall().Sfu).oldestFrameAt, joinedAt)
	})
}

func TestOutageDoesNotMoveACallToADirectLegThatHasNeverAnswered(t *testing.T) {
	forEachSeed(t, registry.Topology_TOPOLOGY_AUTO, func(_ *testing.T, c *cluster) {
		field, first := c.startPair(cellular)
		second := c.join("chloe", office)
		c.waitForKind(true, field, first, second)
		c.RunFor(settlingTime)
		c.removeParticipant(first)
		c.hasExpiredTokens = true
		c.RunFor(3 * time.Second)
		field.isOffline = true
		c.RunFor(3 * time.Second)
		field.isOffline = false
		c.waitForKind(true, field, second)
		c.hasExpiredTokens = false
		c.waitForKind(false, field, second)
	})
}

func TestNewDeviceSendsNothingBeforeItsPrimaryLegHasTheStoredChoices(t *testing.T) {
	forEachSeed(t, registry.Topology_TOPOLOGY_AUTO, func(t *testing.T, c *cluster) {
		field, expert := c.startPair(cellular)
		field.applyAction(wire.Setting_MUTE, true)
		field.applyAction(wire.Setting_PAUSE_VIDEO, true)
		stoppedAt := c.Now()
		c.RunFor(time.Second)
		field.isKilled = true
		// The successor's socket delivers an update that predates its registration, and then nothing.
		update := c.registry.BuildUpdate(c.registry.GetSession("field"), 0).CloneVT()
		successor := c.join("field", cellular)
		c.RunFor(time.Millisecond)
		primarySocket := successor.sockets[1]
		deliver := primarySocket.deliver
		primarySocket.deliver = func(message *wire.ServerMessage) {
			if message.Welcome != nil {
				deliver(&wire.ServerMessage{Welcome: message.Welcome, Update: update})
			}
		}
		c.RunFor(settlingTime)
		for _, received := range slices.Concat(expert.pictures, expert.speech) {
			require.LessOrEqual(t, received.capturedAt, stoppedAt)
		}
	})
}
