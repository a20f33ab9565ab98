package leader

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/galewright/galewright/internal/harness/knownissue"
	"github.com/galewright/galewright/internal/harness/registrytest"
	"github.com/galewright/galewright/internal/server/signaling/nodewire"
	"github.com/galewright/galewright/internal/wire"
	"github.com/galewright/galewright/internal/wire/token"
)

// connectDevice sends the hello of a field peer with a new store.
func (f *fixture) connectDevice(sessionID string) *fakePeer {
	issued, err := f.keys.Issue(sessionID, token.RoleField, f.GetWallTime(), time.Hour)
	require.NoError(f.t, err)
	return f.openSocket(sessionID, &wire.Hello{
		ProtocolVersion: wire.ProtocolVersion, Token: issued, ReportsStartTime: true,
		Instance: registrytest.NewInstance(uint64(len(f.peers) + 1)),
	})
}

// dateStart states that the instance started age before its socket opened.
func (p *fakePeer) dateStart(age time.Duration) {
	p.sendStart(age)
	p.fixture.advanceTime(time.Second)
}

func (p *fakePeer) isCurrent() bool {
	return p.fixture.inspectSession(p.sessionID).State.IsCurrentInstance(wire.Role_FIELD, p.hello.Instance.Id)
}

func TestLaterStartWinsInAnyOrderOfMessages(t *testing.T) {
	for _, olderIndex := range []int{0, 1} {
		for _, datingOrder := range [][]int{{0, 1}, {1, 0}} {
			f := newFixture(t, Policy{})
			id := f.newSessionID()
			devices := []*fakePeer{f.connectDevice(id), f.connectDevice(id)}
			ages := []time.Duration{time.Minute, time.Minute}
			ages[olderIndex] += 5 * time.Second
			for _, index := range datingOrder {
				devices[index].dateStart(ages[index])
			}
			require.True(t, devices[1-olderIndex].isCurrent(), "older %d, dated %v", olderIndex, datingOrder)
			require.Equal(t, wire.ErrorCode_INSTANCE_REPLACED, devices[olderIndex].socketError.GetCode())
		}
	}
}

func TestStartTimeOutlastsTheLeader(t *testing.T) {
	f := newFixture(t, Policy{})
	newer := f.connectDevice(f.newSessionID())
	newer.dateStart(0)
	newer.socket.Close()
	f.electLeader(sessionShard, 2)
	f.connectDevice(newer.sessionID).dateStart(time.Hour)
	require.True(t, newer.isCurrent())
}

func TestDelayedHelloOfADeadInstanceNeverWins(t *testing.T) {
	f := newFixture(t, Policy{})
	id := f.newSessionID()
	f.connectDevice(id).isSilent = true
	live := f.connectDevice(id)
	live.dateStart(time.Minute)
	f.advanceTime(3 * time.Second)
	require.True(t, live.isCurrent(), "the dead instance's hello came first")

	f.connectDevice(id).isSilent = true
	f.advanceTime(time.Minute)
	require.True(t, live.isCurrent(), "the dead instance's hello came last")
}

func TestInstanceThatRegisteredBeforeTheUpgradeIsAskedForItsStart(t *testing.T) {
	f := newFixture(t, Policy{})
	f.leaders[1].HandleFormat(startTimeFormat - 1)
	newer := f.connectDevice(f.newSessionID())
	newer.dateStart(0)
	f.leaders[1].HandleFormat(startTimeFormat)
	older := f.connectDevice(newer.sessionID)
	older.dateStart(time.Hour)
	require.Equal(t, wire.ErrorCode_INSTANCE_REPLACED, older.socketError.GetCode())
}

// dateStartWithDelay is dateStart with a forward that reaches the leader after delay. Its repetitions are lost.
func (p *fakePeer) dateStartWithDelay(age, delay time.Duration) {
	f := p.fixture
	payload, err := (&wire.ClientMessage{InstanceStartedAtMs: new(-age.Milliseconds())}).MarshalVT()
	require.NoError(f.t, err)
	p.socket.HandleMessage(payload)
	delayed := f.tasks
	f.tasks, f.losesForwards = nil, true
	f.advanceTime(delay)
	f.tasks, f.losesForwards = delayed, false
	f.runTasks()
}

func TestDelayedStartOfTheCurrentInstanceDoesNotRefuseALaterOne(t *testing.T) {
	f := newFixture(t, Policy{})
	older := f.connectDevice(f.newSessionID())
	older.dateStartWithDelay(0, 4*time.Second)
	newer := f.connectDevice(older.sessionID)
	newer.dateStart(2 * time.Second)
	require.True(t, newer.isCurrent())
}

func TestDelayedStartOfAnOlderDeviceDoesNotReplaceALaterOne(t *testing.T) {
	f := newFixture(t, Policy{})
	newer := f.connectDevice(f.newSessionID())
	newer.dateStart(0)
	f.connectDevice(newer.sessionID).dateStartWithDelay(3*time.Second, 4*time.Second)
	require.True(t, newer.isCurrent(), "the older device has taken over")
}

func TestDelayedStartOfALaterDeviceStillReplacesAnOlderOne(t *testing.T) {
	f := newFixture(t, Policy{})
	older := f.connectDevice(f.newSessionID())
	older.dateStart(3 * time.Second)
	newer := f.connectDevice(older.sessionID)
	newer.dateStartWithDelay(0, 4*time.Second)
	require.True(t, newer.isCurrent())
}

// delayForwards calls start and advances the time by duration. Each message of the gateway reaches the leader after delay.
func (f *fixture) delayForwards(delay, duration time.Duration, start func()) {
	batches := make([][]*nodewire.LeaderMessage, delay/TickInterval+1)
	f.divertMessage = func(message *nodewire.LeaderMessage) {
		batches[len(batches)-1] = append(batches[len(batches)-1], message)
	}
	start()
	for range duration / TickInterval {
		f.advanceTime(TickInterval)
		due := batches[0]
		batches = append(batches[1:], nil)
		for _, message := range due {
			f.leaders[f.leaderIDs[sessionShard]].HandleMessage(gatewayNode, message)
		}
		f.runTasks()
	}
}

func (p *fakePeer) sendStart(age time.Duration) {
	p.sendMessage(&wire.ClientMessage{InstanceStartedAtMs: new(-age.Milliseconds())})
}

func TestOlderDeviceDoesNotReplaceALaterOneDuringALastingDelay(t *testing.T) {
	knownissue.ExpectFailure(t, "the older device has taken over at a delay of 2s")
	for _, delay := range []time.Duration{0, 2 * time.Second} {
		f := newFixture(t, Policy{})
		newer := f.connectDevice(f.newSessionID())
		newer.dateStart(0)
		older := f.connectDevice(newer.sessionID)
		f.delayForwards(delay, 10*time.Second, func() { older.sendStart(3 * time.Second) })
		require.True(t, newer.isCurrent(), "the older device has taken over at a delay of %v", delay)
	}
}

func TestTwoNewDevicesRegisterDuringALastingDelay(t *testing.T) {
	f := newFixture(t, Policy{})
	current := f.connectDevice(f.newSessionID())
	current.dateStart(time.Hour)
	devices := []*fakePeer{f.connectDevice(current.sessionID), f.connectDevice(current.sessionID)}
	f.delayForwards(time.Second, 20*time.Second, func() {
		devices[0].sendStart(time.Minute)
		devices[1].sendStart(0)
	})
	require.True(t, devices[1].isCurrent())
}
