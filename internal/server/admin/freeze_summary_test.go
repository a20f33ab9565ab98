package admin_test

import (
	"errors"
	"testing"
	"time"

	"github.com/chromedp/chromedp"
	"github.com/stretchr/testify/require"

	"github.com/galewright/galewright/internal/server/admin"
	"github.com/galewright/galewright/internal/server/admin/api"
	"github.com/galewright/galewright/internal/server/mesh"
	"github.com/galewright/galewright/internal/wire"
	"github.com/galewright/galewright/internal/wire/token"
)

// startFrozenCluster has a call at a labelled site with a long freeze and then a short one, and a call with three of 30 s.
func startFrozenCluster(t *testing.T, nodeCount int) *fixture {
	var clock backdatingClock
	f := startFixture(t, nodeCount, admin.Config{}, clock.configureNode)
	ship, blade := clock.joinOldSession(f, "ship", 2), clock.joinOldSession(f, "blade", 1)
	issued, err := f.newClient().CreateToken(t.Context(), "ship", api.TokenRequest{Role: "field", Site: markupText})
	require.NoError(t, err)
	hello := f.NewHello("ship", token.RoleField)
	hello.Token = issued.Token
	f.Connect(1, hello).WaitForGrant(func(grant *wire.Grant) bool { return grant != nil })
	reportFreeze(ship, 30*time.Minute, 78*time.Second)
	reportFreeze(ship, 5*time.Minute, 1200*time.Millisecond)
	for _, age := range []time.Duration{25, 20, 10} {
		reportFreeze(blade, age*time.Minute, 30*time.Second)
	}
	return f
}

func TestWorstCallsAndGroupsShowALongFreezeBehindAShortOne(t *testing.T) {
	t.Parallel()
	client := newValidatingClient(t, startFrozenCluster(t, 2).adminURLs[1])
	for query, expected := range map[string][]string{
		"min_freeze_ms=60000": {"ship"}, "order=longest_freeze": {"ship", "blade"}, "order=total_freeze": {"blade", "ship"},
	} {
		var ids []string
		for _, session := range callOperation[api.SessionPage](client, "GET /v1/sessions?"+query, "", 200).Sessions {
			ids = append(ids, session.ID)
		}
		require.Equal(t, expected, ids, query)
	}

	summary := callOperation[api.FreezeSummary](client, "GET /v1/freezes", "", 200)
	require.True(t, summary.Complete)
	require.Equal(t, []api.FreezeGroup{
		{FreezeFigures: api.FreezeFigures{Count: 3, FrozenMs: 90_000, LongestMs: 30_000}, LongestSessionID: "blade"},
		{Name: markupText, FreezeFigures: api.FreezeFigures{Count: 2, FrozenMs: 79_200, LongestMs: 78_000}, LongestSessionID: "ship"},
	}, summary.Sites)
	require.Equal(t, "field_offline", summary.Sources[0].Name)
	require.Len(t, summary.Minutes, 60)
	recent := callOperation[api.FreezeSummary](client, "GET /v1/freezes?minutes=15", "", 200)
	require.EqualValues(t, 2, recent.Regions[0].Count)
	require.Len(t, recent.WorstCalls, 2)
	require.Equal(t, "ship", recent.WorstCalls[1].Session.ID)
	require.Equal(t, api.FreezeFigures{Count: 1, FrozenMs: 1200, LongestMs: 1200}, recent.WorstCalls[1].FreezeFigures)
	callOperation[api.Error](client, "GET /v1/freezes?minutes=61", "", 400)
}

func TestConsoleShowsTheTrendAndLeadsToTheWorstCall(t *testing.T) {
	p := openPage(t)
	p.runUntilText("Worst calls", chromedp.Navigate(startFrozenCluster(t, 2).adminURLs[1]+"/#view=freezes&key="+readOnlyKey))
	p.runUntilText(markupText)
	require.True(t, p.evaluateCondition("document.querySelector('path.series-0').getBBox().height > 0"))
	p.saveScreenshot("freezes")
	p.runUntilText("The technician was offline.", chromedp.Click(chromedp.CSS("[aria-label='By cause'] tbody a")))
}

func TestSumsOutlastARollingRestartAndSayWhenShardsAreMissing(t *testing.T) {
	t.Parallel()
	f := startFrozenCluster(t, 3)
	fetchSummary := func() api.FreezeSummary {
		return callOperation[api.FreezeSummary](newValidatingClient(t, f.adminURLs[1]), "GET /v1/freezes", "", 200)
	}
	expected := fetchSummary()
	require.EqualValues(t, 5, expected.Total.Count)
	for id := range mesh.NodeID(3) {
		f.RestartNode(id + 1)
	}
	restarted := fetchSummary()
	require.True(t, restarted.Complete)
	require.Equal(t, []any{expected.Total, expected.Sites}, []any{restarted.Total, restarted.Sites})

	require.NoError(t, errors.Join(f.GetNode(2).Close(), f.GetNode(3).Close()))
	isolated := fetchSummary()
	require.False(t, isolated.Complete)
	require.Positive(t, isolated.MissingShardCount)
	require.Positive(t, isolated.MissingNodeCount)
}

func TestConsoleLimitsTheWorstCallsToThePeriodAndWarnsOfMissingShards(t *testing.T) {
	p, f := openPage(t), startFrozenCluster(t, 2)
	p.runUntilText("Worst calls", chromedp.Navigate(f.adminURLs[1]+"/#view=freezes&minutes=15&key="+readOnlyKey))
	require.True(t, p.evaluateCondition("document.body.innerText.includes('1.2 s') && !/78 s|incomplete/.test(document.body.innerText)"))
	require.NoError(t, f.GetNode(2).Close())
	p.runUntilText("These figures are incomplete", chromedp.Reload())
	require.False(t, p.evaluateCondition("document.body.innerText.includes('None')"))
	p.saveScreenshot("freezes-incomplete")
}

func TestRestoredSumsSayThatLaterFreezesMayBeLost(t *testing.T) {
	t.Parallel()
	target := startFixture(t, 2, admin.Config{})
	require.NoError(t, target.restoreBackup(startFrozenCluster(t, 2).takeBackup()))
	summary := callOperation[api.FreezeSummary](newValidatingClient(t, target.adminURLs[1]), "GET /v1/freezes", "", 200)
	require.EqualValues(t, 5, summary.Total.Count)
	require.False(t, summary.Complete)
	require.WithinDuration(t, time.Now(), summary.CompleteSince, time.Minute)
}
