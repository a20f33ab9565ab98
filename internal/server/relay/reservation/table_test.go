package reservation

import (
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/galewright/galewright/internal/server/relay/control"
)

// fakeOwner maps each held username to whether it has traffic.
type fakeOwner map[string]bool

func (o fakeOwner) SetPath(path *control.Path)                       { o[path.Username] = o.HasTraffic(path.Username, 0) }
func (o fakeOwner) RemovePath(username string)                       { delete(o, username) }
func (o fakeOwner) HasTraffic(username string, _ time.Duration) bool { return o[username] }
func (o fakeOwner) listUsernames() []string                          { return slices.Sorted(maps.Keys(o)) }

func newReservation(sessionID string, epoch, version uint64, username string) *control.Reservation {
	return &control.Reservation{SessionId: sessionID, Epoch: epoch, Version: version, Paths: []*control.Path{{Username: username}}}
}

func newSnapshot(term uint64, reservations ...*control.Reservation) *control.ShardUpdate {
	return &control.ShardUpdate{Term: term, Snapshot: true, Reservations: reservations}
}

func newUpdate(term uint64, reservations ...*control.Reservation) *control.ShardUpdate {
	return &control.ShardUpdate{Term: term, Reservations: reservations}
}

func TestStaleUpdatesChangeNothing(t *testing.T) {
	owner := fakeOwner{}
	table := NewTable(owner)
	require.False(t, table.Apply(0, newUpdate(5, newReservation("a", 1, 1, "before snapshot"))))
	require.True(t, table.Apply(0, newSnapshot(5, newReservation("a", 2, 7, "current"))))
	require.False(t, table.Apply(0, newSnapshot(4)))
	require.False(t, table.Apply(0, newUpdate(4, newReservation("b", 1, 1, "older term"))))
	require.False(t, table.Apply(0, newUpdate(6, newReservation("b", 1, 1, "newer term before snapshot"))))
	table.Apply(0, newUpdate(5, newReservation("a", 1, 8, "older epoch"), newReservation("a", 2, 6, "older version")))
	require.Equal(t, []string{"current"}, owner.listUsernames())
}

func TestUsernameOfAnotherSessionIsIgnored(t *testing.T) {
	owner := fakeOwner{}
	table := NewTable(owner)
	table.Apply(0, newSnapshot(1, newReservation("a", 1, 1, "shared"), newReservation("b", 1, 1, "shared")))
	table.Apply(0, newUpdate(1, &control.Reservation{SessionId: "b"}))
	require.Equal(t, []string{"shared"}, owner.listUsernames())
}

func TestLeaseExpiry(t *testing.T) {
	owner := fakeOwner{"busy": true}
	table := NewTable(owner)
	table.Apply(0, newSnapshot(5, newReservation("a", 1, 1, "busy"), newReservation("b", 1, 1, "idle")))
	table.Apply(LeaseDuration/2, newUpdate(5))
	table.Expire(LeaseDuration)
	require.True(t, table.AllowsAllocation("idle"))

	now := 2 * LeaseDuration
	table.Expire(now)
	require.Equal(t, []string{"busy"}, owner.listUsernames())
	require.True(t, table.AllowsAllocation("busy"))
	require.False(t, table.AllowsAllocation("idle"))
	require.False(t, table.Apply(now, newUpdate(5)), "a leader that renews too late must restore the idle paths with a snapshot")

	require.True(t, table.Apply(now, newSnapshot(1, newReservation("c", 1, 1, "restored"))))
	table.Expire(now)
	require.Equal(t, []string{"busy", "restored"}, owner.listUsernames(), "a lower term ends no path with traffic")
	require.False(t, table.AllowsAllocation("busy"))

	owner["busy"] = false
	table.Expire(now)
	require.Equal(t, []string{"restored"}, owner.listUsernames())
}

// idleOwner holds paths whose last traffic was idleDuration ago.
type idleOwner struct {
	fakeOwner
	idleDuration time.Duration
}

func (o *idleOwner) HasTraffic(_ string, period time.Duration) bool { return o.idleDuration < period }

func TestOmittedPathExpiresAfterTwoIdleMinutes(t *testing.T) {
	owner, now := &idleOwner{fakeOwner: fakeOwner{}}, 2*LeaseDuration
	table := NewTable(owner)
	table.Apply(0, newSnapshot(5, newReservation("a", 1, 1, "omitted")))
	require.True(t, table.Apply(now, newSnapshot(1)))
	owner.idleDuration = 2*time.Minute - time.Second
	table.Expire(now)
	require.Equal(t, []string{"omitted"}, owner.listUsernames())
	owner.idleDuration = 2 * time.Minute
	table.Expire(now)
	require.Empty(t, owner.listUsernames())
}
