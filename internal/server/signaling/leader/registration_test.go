package leader

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/galewright/galewright/internal/harness/registrytest"
	"github.com/galewright/galewright/internal/wire"
	"github.com/galewright/galewright/internal/wire/token"
)

// connectDevice sends the hello of a field peer with a new store.
func (f *fixture) connectDevice(sessionID string) *fakePeer {
	issued, err := f.keys.Issue(sessionID, token.RoleField, f.GetWallTime(), time.Hour)
	require.NoError(f.t, err)
	return f.openSocket(sessionID, &wire.Hello{
		ProtocolVersion: wire.ProtocolVersion, Token: issued, DatesStart: true,
		Instance: registrytest.NewInstance(uint64(len(f.peers) + 1)),
	})
}

// dateStart states that the instance started age before its socket opened.
func (p *fakePeer) dateStart(age time.Duration) {
	p.sendMessage(&wire.ClientMessage{InstanceStartedAtMs: new(-age.Milliseconds())})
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
