package paths_test

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/galewright/galewright/internal/peer/engine/paths"
	"github.com/galewright/galewright/internal/peer/transport"
	"github.com/galewright/galewright/internal/wire"
)

const start = time.Hour

type recordedOutput struct {
	opened, closed, described []wire.PathID
}

func (o *recordedOutput) OpenPath(config *wire.PathConfig) {
	o.opened = append(o.opened, wire.PathID(config.Id))
}
func (o *recordedOutput) ClosePath(id wire.PathID) { o.closed = append(o.closed, id) }
func (o *recordedOutput) SetRemoteDescription(id wire.PathID, _ []byte) {
	o.described = append(o.described, id)
}

// newGrant has the direct path 1 and the relay path 2.
func newGrant(activePath uint32) *wire.Grant {
	return &wire.Grant{Version: 1, ActivePath: activePath, PreferredPath: activePath, Paths: []*wire.Path{
		{Id: 1, Kind: wire.PathKind_DIRECT, InUse: activePath == 1},
		{Id: 2, Kind: wire.PathKind_RELAY, InUse: activePath == 2},
	}}
}

func openPaths(grant *wire.Grant) (*paths.Set, *recordedOutput) {
	output := &recordedOutput{}
	set := paths.NewSet(output)
	set.AddConfigs([]*wire.PathConfig{{Id: 1}, {Id: 2}})
	set.Synchronize(start, grant, grant)
	return set, output
}

func TestClosedPathIsNeverReopened(t *testing.T) {
	grant := newGrant(1)
	set, output := openPaths(grant)
	set.Close(1)
	set.AddConfigs([]*wire.PathConfig{{Id: 1}, {Id: 2}})
	require.False(t, set.Synchronize(start, grant, grant))
	require.EqualValues(t, 1, set.FindClosed(grant))
	set.Synchronize(start, nil, grant)
	require.Equal(t, &recordedOutput{opened: []wire.PathID{1, 2}, closed: []wire.PathID{1, 2}}, output)
}

func TestDescriptionIsResentUntilAcknowledged(t *testing.T) {
	expertPaths, _ := openPaths(newGrant(1))
	fieldPaths, fieldOutput := openPaths(newGrant(1))
	expert, field := paths.NewExchange(expertPaths), paths.NewExchange(fieldPaths)
	expert.SetLocalDescription(1, transport.LocalDescription{})
	require.Len(t, expert.TakeSignal(start, 0, false).Descriptions, 1)

	now := start + time.Second
	require.Empty(t, expert.TakeSignal(now, 0, false).Descriptions, "the field peer is absent")
	expert.HandleSignal(now, &wire.Signal{})
	resent := expert.TakeSignal(now, 0, false)
	require.True(t, field.HandleSignal(now, resent))
	require.True(t, field.HandleSignal(now, resent))
	require.Equal(t, []wire.PathID{1}, fieldOutput.described)
	expert.HandleSignal(now, field.TakeSignal(now, 0, false))
	require.Nil(t, expert.TakeSignal(now+time.Minute, 0, false))
}

func TestBackoffLimitsCreationsAndThenResets(t *testing.T) {
	backoff, now := paths.NewBackoff(rand.New(rand.NewPCG(1, 1))), start
	countCreations := func(period time.Duration) (count int) {
		for end := now + period; now < end; now += 100 * time.Millisecond {
			if backoff.AllowsCreation(now) {
				backoff.RecordCreation(now)
				count++
			}
		}
		return count
	}
	require.LessOrEqual(t, countCreations(30*time.Second), 8)
	require.InDelta(t, 150, countCreations(time.Hour), 15)
	now += 5 * time.Minute
	require.Equal(t, 4, countCreations(time.Second))
}

// planAfter returns the plan once carrier has carried the session for duration.
func planAfter(grant *wire.Grant, carrier wire.PathID, duration time.Duration) paths.Plan {
	set, _ := openPaths(grant)
	open := set.ListPaths(func(wire.PathID) time.Duration { return 0 })
	planner := paths.NewPlanner(true)
	planner.PlanPaths(start, 0, grant, open, carrier)
	return planner.PlanPaths(start+duration, 0, grant, open, carrier)
}

func TestPlans(t *testing.T) {
	require.Zero(t, planAfter(newGrant(1), 1, 10*time.Second))
	require.Zero(t, planAfter(newGrant(1), 2, 2*time.Second), "a short repair")
	require.Zero(t, planAfter(newGrant(1), 0, time.Hour), "paths outlive an outage")
	require.Equal(t, paths.Plan{Promote: 2}, planAfter(newGrant(1), 2, 4*time.Second))
	require.Equal(t, paths.Plan{Promote: 1}, planAfter(newGrant(2), 1, 4*time.Second))
	require.Equal(t, paths.Plan{AddRelay: true}, planAfter(newGrant(2), 2, 4*time.Second), "a second standby")
	require.Equal(t, paths.Plan{Drop: 2}, planAfter(newGrant(1), 1, 20*time.Second), "a standby that never answers")
	abandoned := newGrant(1)
	abandoned.PreferredPath, abandoned.Paths[1].InUse = 2, true
	require.Equal(t, paths.Plan{Promote: 1}, planAfter(abandoned, 1, 4*time.Second), "a switch that timed out")
	for _, activePath := range []uint32{1, 2} {
		grant := newGrant(activePath)
		grant.Paths[1].Retired = true
		require.Equal(t, paths.Plan{AddRelay: true}, planAfter(grant, 0, 0))
	}
}

// listOpenPaths returns the paths of grant as opened, retired and last answered at start.
func listOpenPaths(grant *wire.Grant) (open []paths.Path) {
	for _, path := range grant.Paths {
		open = append(open, paths.Path{Path: path, OpenedAt: start, RetiredAt: start, AnsweredAt: start})
	}
	return open
}

func TestSilentRetiredStandbyIsDroppedIfTheRegistryAddsNoneBesideIt(t *testing.T) {
	grant, planner := newGrant(1), paths.NewPlanner(true)
	grant.Paths[1].Retired = true
	open := listOpenPaths(grant)
	planner.HandleRefusal(&wire.AddPath{Kind: wire.PathKind_RELAY, GrantVersion: grant.Version})
	require.Zero(t, planner.PlanPaths(start+500*time.Millisecond, 0, grant, open, 0))
	require.Equal(t, paths.Plan{Drop: 2}, planner.PlanPaths(start+time.Second, 0, grant, open, 0))
}

func TestStandbyOutlivesItsReplacementOnlyWhileItMayBeNeeded(t *testing.T) {
	grant := newGrant(1)
	grant.Paths[1].Retired = true
	grant.Paths = append(grant.Paths, &wire.Path{Id: 3, Kind: wire.PathKind_RELAY})
	planAt := func(elapsed time.Duration, evidencePath wire.PathID) paths.Plan {
		return paths.NewPlanner(true).PlanPaths(start+elapsed, 0, grant, listOpenPaths(grant), evidencePath)
	}
	require.Zero(t, planAt(10*time.Second, 0), "an outage")
	require.Zero(t, planAt(10*time.Second, 2), "it carries the session")
	require.Equal(t, paths.Plan{Drop: 2}, planAt(10*time.Second, 3))
	require.Equal(t, paths.Plan{Drop: 2}, planAt(20*time.Second, 0), "a long outage must not hold a drain")
	grant.Paths[1].Retired = false
	require.Equal(t, paths.Plan{Drop: 2}, planAt(0, 1), "it was reinstated")
}

func TestMoveFromADetourToTheNearRelayNeedsNoAttempt(t *testing.T) {
	for _, detour := range []*wire.Path{{IsDetour: true}, {IsDetour: true, Retired: true}, {}} {
		grant := newGrant(2)
		grant.KeepsTwoRelays, grant.Paths[1].IsDetour, grant.Paths[1].Retired = true, detour.IsDetour, detour.Retired
		grant.Paths = append(grant.Paths, &wire.Path{Id: 3, Kind: wire.PathKind_RELAY})
		planner := paths.NewPlanner(true)
		planner.PlanPaths(start, 0, grant, nil, 3)
		plan := planner.PlanPaths(start+time.Minute, 0, grant, nil, 3)
		require.Equal(t, detour.IsDetour && !detour.Retired, plan.Promote == 0, "%+v", detour)
	}
}

func TestRevisionsOnAScarceLinkWaitForTheAcknowledgement(t *testing.T) {
	set, _ := openPaths(newGrant(1))
	exchange := paths.NewExchange(set)
	exchange.SetLinkScarce(true)
	revise := func(now time.Duration) []*wire.Description {
		exchange.HandleSignal(now, &wire.Signal{})
		exchange.SetLocalDescription(1, transport.LocalDescription{})
		return exchange.TakeSignal(now, 0, false).GetDescriptions()
	}
	first := revise(start)
	require.Len(t, first, 1)
	require.Empty(t, revise(start+time.Second))
	exchange.HandleSignal(start+2*time.Second, &wire.Signal{Acknowledgements: first})
	require.Len(t, revise(start+2*time.Second), 1)
	require.Empty(t, revise(start+5*time.Second))
	require.Len(t, revise(start+6*time.Second), 1, "a lost description is repeated")
}
