package admin_test

import (
	"net/url"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/galewright/galewright/internal/harness/registrytest"
	"github.com/galewright/galewright/internal/harness/signalingtest"
	"github.com/galewright/galewright/internal/harness/testsupport"
	"github.com/galewright/galewright/internal/server/admin"
	"github.com/galewright/galewright/internal/server/admin/api"
	"github.com/galewright/galewright/internal/server/mesh"
	"github.com/galewright/galewright/internal/server/signaling"
	"github.com/galewright/galewright/internal/wire"
	"github.com/galewright/galewright/internal/wire/token"
)

// backdatingClock lets a test create sessions that are old enough for its freezes.
type backdatingClock struct{ lag atomic.Int64 }

func (*backdatingClock) Now() time.Time { return time.Now() }

func (c *backdatingClock) GetWallTime() time.Time {
	return time.Now().Add(-time.Duration(c.lag.Load()))
}

func (c *backdatingClock) configureNode(config *signaling.Config) { config.LeaderClock = c }

// joinOldSession returns the expert of a session that was created two hours ago.
func (c *backdatingClock) joinOldSession(f *fixture, id string, expertNode mesh.NodeID) *signalingtest.Peer {
	c.lag.Store(int64(2 * time.Hour))
	defer c.lag.Store(0)
	_, expert := f.JoinSession(id, 1, expertNode)
	return expert
}

// reportFreeze reports a freeze that began age ago, and returns its start.
func reportFreeze(expert *signalingtest.Peer, age, duration time.Duration) time.Time {
	startedAt := time.Now().Add(-age)
	expert.Call(registrytest.NewFreezes(&wire.Freeze{
		Sequence:    uint64(time.Now().UnixNano()),
		StartedAtMs: startedAt.UnixMilli(),
		DurationMs:  uint32(duration.Milliseconds()),
		Cause:       wire.Reason_VIDEO_STALLED,
		Source:      wire.FreezeSource_FIELD_OFFLINE,
		EndedBy:     wire.FreezeEnd_OTHER_ROUTE,
		RouteBefore: &wire.FreezeRoute{PathKind: wire.PathKind_DIRECT, FieldUplink: "wwan0", ExpertUplink: "eth0"},
		RouteAfter:  &wire.FreezeRoute{PathKind: wire.PathKind_RELAY, FieldUplink: "sat0", ExpertUplink: "eth0"},
	}))
	return startedAt
}

func TestFreezeReachesAPIWebhookAndHistogram(t *testing.T) {
	t.Parallel()
	endpoint := startReceiver(t)
	var clock backdatingClock
	f := startFixture(t, 1, endpoint.buildConfig(), clock.configureNode)
	startedAt := reportFreeze(clock.joinOldSession(f, "s", 1), time.Hour, 21300*time.Millisecond)

	client := newValidatingClient(t, f.adminURLs[1])
	freeze := callOperation[api.FreezeList](client, "GET /v1/sessions/s/freezes", "", 200).Freezes[0]
	require.WithinDuration(t, startedAt, freeze.StartedAt, 10*time.Second)
	require.Equal(t, api.Freeze{
		ID: 1, StartedAt: freeze.StartedAt, DurationMs: 21300, Cause: "video_stalled", Outcome: "recovered",
		Source: "field_offline", EndedBy: "other_route",
		Explanation: "The technician was offline. The call moved to another route.",
		RouteBefore: api.FreezeRoute{PathKind: "direct", FieldUplink: "wwan0", ExpertUplink: "eth0"},
		RouteAfter:  api.FreezeRoute{PathKind: "relay", FieldUplink: "sat0", ExpertUplink: "eth0"},
	}, freeze)
	page := callOperation[api.SessionPage](client, "GET /v1/sessions", "", 200)
	require.EqualValues(t, 21300, page.Sessions[0].LongestFreezeMs)
	testsupport.WaitUntil(t, "the freeze is delivered", func() bool {
		return endpoint.indexAcceptedEvents(t)["freeze.recorded"].Freeze == freeze
	})
	const bucket = `galewright_freeze_duration_seconds_bucket{outcome="recovered",le=`
	testsupport.WaitUntil(t, "the freeze is counted", func() bool {
		exposition := sendRequest(t, "GET", f.adminURLs[1]+"/metrics", "", "").body
		return strings.Contains(exposition, bucket+`"15"} 0`) && strings.Contains(exposition, bucket+`"30"} 1`)
	})
}

func TestSessionsAreFoundByIDSubjectAndLatestFreeze(t *testing.T) {
	t.Parallel()
	var clock backdatingClock
	f := startFixture(t, 2, admin.Config{}, clock.configureNode)
	client := newValidatingClient(t, f.adminURLs[1])
	for id, scale := range map[string]time.Duration{"blade-1": 20, "blade-2": 30, "hull-1": 10} {
		reportFreeze(clock.joinOldSession(f, id, 2), scale*time.Minute, scale*time.Second)
	}
	hello := f.NewHello("hull-2", token.RoleField)
	const body = `{"id": "hull-2", "field_subject": "Åsa@example.com"}`
	hello.Token = callOperation[api.CreatedSession](client, "POST /v1/sessions", body, 200).FieldToken.Token
	f.Connect(1, hello).WaitForGrant(func(grant *wire.Grant) bool { return grant != nil })

	recently := url.QueryEscape(time.Now().Add(-25 * time.Minute).Format(time.RFC3339))
	for query, expected := range map[string][]string{
		"search=ADE-":                  {"blade-1", "blade-2"},
		"search=%C3%A5sa":              {"hull-2"},
		"subject=%C3%85sa@example.com": {"hull-2"},
		"subject=example.com":          nil,
		"order=latest_freeze":          {"hull-1", "blade-1", "blade-2"},
		"order=longest_freeze":         {"blade-2", "blade-1", "hull-1"},
		"min_freeze_ms=20000":          {"blade-1", "blade-2"},
		"frozen_after=" + recently:     {"blade-1", "hull-1"},
	} {
		var ids []string
		for after, hasMore := "", true; hasMore; hasMore = after != "" {
			page := callOperation[api.SessionPage](client, "GET /v1/sessions?limit=1&after="+after+"&"+query, "", 200)
			for _, session := range page.Sessions {
				ids = append(ids, session.ID)
			}
			after = page.Next
		}
		require.Equal(t, expected, ids, query)
	}
}
