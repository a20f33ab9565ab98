package engine_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/galewright/galewright/internal/peer/engine"
	"github.com/galewright/galewright/internal/peer/engine/channel"
	"github.com/galewright/galewright/internal/wire"
)

// revokingDriver is a driver whose node has revoked every token. getToken returns "" if the application fails.
type revokingDriver struct {
	driver
	getToken              func() string
	dialID                channel.SocketID
	isFetchDue            bool
	dialCount, fetchCount int
}

func (d *revokingDriver) DialSocket(id channel.SocketID, _, _ string, _ int) { d.dialID = id }
func (d *revokingDriver) FetchToken()                                        { d.isFetchDue = true }
func (*revokingDriver) EngineStopped()                                       {}

func startRevokingDriver(t *testing.T, getToken func() string) *revokingDriver {
	d := &revokingDriver{driver: driver{now: time.Hour, open: map[wire.PathID]bool{}}, getToken: getToken}
	var err error
	d.Engine, err = engine.New(d.now, engine.Config{
		Role: wire.Role_EXPERT, Instance: &wire.Instance{Id: 1}, NodeURLs: []string{"wss://node"}, Token: "old",
	}, d)
	require.NoError(t, err)
	d.Advance(d.now)
	return d
}

func (d *revokingDriver) refuseFor(duration time.Duration) {
	for deadline := d.now + duration; d.now < deadline; d.advanceBy(50 * time.Millisecond) {
		if id := d.dialID; id != 0 {
			d.dialID, d.dialCount = 0, d.dialCount+1
			d.HandleSocketOpen(d.now, id, "")
			d.HandleMessage(d.now, id, &wire.ServerMessage{Error: &wire.SocketError{Code: wire.ErrorCode_TOKEN_EXPIRED, IsTokenRevoked: true}})
		}
		if d.isFetchDue {
			if d.isFetchDue, d.fetchCount = false, d.fetchCount+1; d.getToken() != "" {
				d.SetToken(d.getToken())
			}
		}
	}
}

func TestNewInstanceEndsUnlessTheApplicationReplacesARevokedToken(t *testing.T) {
	for token, expectedDelay := range map[string]time.Duration{"old": 6 * time.Second, "": 35 * time.Second} {
		d := startRevokingDriver(t, func() string { return token })
		d.refuseFor(expectedDelay / 2)
		require.NotEqual(t, wire.Status_ENDED, d.status.Status)
		d.refuseFor(expectedDelay / 2)
		require.Equal(t, wire.Status_ENDED, d.status.Status)
		require.Equal(t, wire.Reason_UNAUTHORIZED, d.status.Reason)
	}
}

// The tokens of an issuer with a slow clock work once that clock has reached the time of the restore.
func TestInstanceKeepsTryingWhileItsTokensChange(t *testing.T) {
	var d *revokingDriver
	d = startRevokingDriver(t, func() string { return fmt.Sprint(d.now.Truncate(time.Second)) })
	d.refuseFor(5 * time.Minute)
	require.NotEqual(t, wire.Reason_UNAUTHORIZED, d.status.Reason)
}

func TestRunningInstanceNamesARevokedTokenAndBacksOff(t *testing.T) {
	token := "old"
	d := startRevokingDriver(t, func() string { return token })
	d.joinSession()
	d.dialID = 0
	d.HandleSocketClose(d.now, 1, "")
	d.refuseFor(10 * time.Minute)
	require.NotEqual(t, wire.Status_ENDED, d.status.Status)
	require.Equal(t, wire.Reason_UNAUTHORIZED, d.status.Reason)
	require.Contains(t, d.status.Detail, "restored")
	require.Less(t, max(d.dialCount, d.fetchCount/2), 30)

	token = "new"
	for deadline := d.now + time.Minute; d.status.Reason == wire.Reason_UNAUTHORIZED; d.refuseFor(time.Second) {
		require.Less(t, d.now, deadline, "the new token has not been fetched")
	}
}
