package admin_test

import (
	"strings"
	"testing"

	"github.com/chromedp/chromedp"
	"github.com/stretchr/testify/require"

	"github.com/galewright/galewright/internal/harness/testsupport"
	"github.com/galewright/galewright/internal/server/admin"
	"github.com/galewright/galewright/internal/server/admin/api"
	"github.com/galewright/galewright/internal/server/signaling"
)

func startRegionalFixture(t *testing.T) *fixture {
	f := startFixture(t, 3, admin.Config{}, func(config *signaling.Config) {
		config.Region = []string{"eu", "us", "asia"}[config.ID-1]
	})
	testsupport.WaitUntil(t, "each region leads shards", func() bool {
		node := f.GetNode(1)
		return node.GetReplication().GetStatus().Balanced && strings.HasSuffix(node.ListTaggedURLs()[2], "#asia")
	})
	return f
}

func TestSessionIsCreatedInAShardOfItsRegion(t *testing.T) {
	f := startRegionalFixture(t)
	create := func(request api.CreateSessionRequest) (api.CreatedSession, error) {
		return api.Call[api.CreatedSession](t.Context(), f.newClient(), "POST", "/v1/sessions", request)
	}
	testsupport.WaitUntil(t, "ten sessions in a row are led in their region", func() bool {
		for range 10 {
			created, err := create(api.CreateSessionRequest{Region: "US"})
			require.NoError(t, err)
			require.Equal(t, f.GetURL(2), created.URLs[1])
			require.Equal(t, f.GetURL(2)+"#us", created.RegionalURLs[1])
			if f.WaitForLeader(1, created.Session.ID) != 2 {
				return false // A busy machine may cause an election.
			}
		}
		return true
	})
	_, err := create(api.CreateSessionRequest{Region: "mars"})
	require.ErrorContains(t, err, "no signaling node is in the region")
	_, err = create(api.CreateSessionRequest{Region: "us", ID: "s"})
	require.ErrorContains(t, err, "exclude each other")
}

func TestConsoleAndMetricsFlagAClusterThatCannotLoseARegion(t *testing.T) {
	p := openPage(t)
	f := startRegionalFixture(t)
	p.runUntilText("\tasia\t", chromedp.Navigate(f.adminURLs[1]+"/#key="+apiKey))
	waitForMetric := func(line string) {
		testsupport.WaitUntil(t, line, func() bool {
			return strings.Contains(sendRequest(t, "GET", f.adminURLs[1]+"/metrics", "", "").body, line)
		})
	}
	waitForMetric("galewright_region_problems 0")
	require.NoError(t, f.GetNode(3).Close())
	p.runUntilText("Region asia is down")
	p.runUntilText("Without region eu, 6 shards would lack a majority")
	waitForMetric("galewright_region_problems 2")
	waitForMetric(`galewright_region_reachable_members{region="asia"} 0`)
}
