package admin_test

import (
	"testing"

	"github.com/chromedp/chromedp"
	"github.com/stretchr/testify/require"

	"github.com/galewright/galewright/internal/harness/registrytest"
	"github.com/galewright/galewright/internal/harness/testsupport"
	"github.com/galewright/galewright/internal/server/admin"
	"github.com/galewright/galewright/internal/server/admin/api"
	"github.com/galewright/galewright/internal/wire"
)

func TestConsoleWarnsOfLastRelayAndShowsItsPathsAsDown(t *testing.T) {
	p := openPage(t)
	f := startFixture(t, 1, admin.Config{})
	last := f.StartRelay("relay-1")
	f.joinWithHistory("s")
	other := f.StartRelay("relay-2")
	drain, cancel := clickElement("[data-path='cluster/relays/relay-1/drain']"), clickElement("dialog [autofocus]")
	p.runUntilText("and 2 relays work", chromedp.Navigate(f.adminURLs[1]+"/#key="+apiKey))
	p.runUntilText("Calls continue on the others", drain)
	other.Close()
	p.runUntilText("Relays that are down: relay-2", cancel)
	p.runUntilText("It is the last usable relay", drain)
	p.runUntilText("relay path 2 on relay-1\tactive", cancel, chromedp.Navigate(f.adminURLs[1]+"/#session=s"))
	last.Close()
	p.runUntilText("relay path 2 on relay-1\trelay down")
}

func TestSessionWithoutRelayNamesThatCause(t *testing.T) {
	f := startFixture(t, 1, admin.Config{})
	relay := f.StartRelay("relay-1")
	field, expert := f.joinWithHistory("s")
	cluster, err := f.newClient().InspectCluster(t.Context())
	require.NoError(t, err)
	require.True(t, cluster.IsLastUsableRelay("relay-1"))
	relay.Close()
	testsupport.WaitUntil(t, "the node has lost the relay", func() bool {
		status, _ := f.GetNode(1).GetRelayPool().GetStatus("relay-1")
		return !status.Alive
	})

	fallback := expert.Submit(registrytest.NewAttempt(wire.Outcome_RECOVERED, wire.Step_RELAY_FALLBACK, 0))
	var reply *wire.Reply
	for reply.GetResult() != wire.Result_RETRY_LATER {
		sendReports(wire.Status_RECOVERING, wire.Reason_VIDEO_STALLED, field, expert)
		reply = expert.WaitForReply(fallback)
	}
	require.Equal(t, wire.Reason_RELAY_UNAVAILABLE, reply.Reason)

	var session api.Session
	testsupport.WaitUntil(t, "the session names the relays", func() bool {
		// This is what a peer of an earlier release reports.
		sendReports(wire.Status_RECOVERING, wire.Reason_ADMISSION_QUEUED, field, expert)
		session, err = api.Call[api.Session](t.Context(), f.newClient(), "GET", "/v1/sessions/s", nil)
		return err == nil && session.Reason == "relay_unavailable"
	})
	for _, path := range session.Paths {
		require.Equal(t, path.Kind == "relay", path.RelayDown)
	}
}
