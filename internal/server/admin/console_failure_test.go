package admin_test

import (
	"testing"
	"time"

	"github.com/chromedp/chromedp"
	"github.com/stretchr/testify/require"

	"github.com/galewright/galewright/internal/harness/registrytest"
	"github.com/galewright/galewright/internal/server/admin"
	"github.com/galewright/galewright/internal/wire"
)

func clickElement(selector string) chromedp.Action[chromedp.Void] {
	return chromedp.Click(chromedp.CSS(selector))
}

func TestConsoleShowsFreezeAndEndsSession(t *testing.T) {
	p := openPage(t)
	var clock backdatingClock
	f := startFixture(t, 1, admin.Config{}, clock.configureNode)
	f.startRelay("relay-1")
	f.JoinSession("joined", 1, 1)
	// A session must be older than its freezes.
	clock.lag.Store(int64(time.Hour))
	_, expert := f.joinWithHistory("s")
	clock.lag.Store(0)
	reportFreeze(expert, 79*time.Second, 78*time.Second)
	expert.Call(registrytest.NewIntent(&wire.Intent{Generation: 1, Sequence: 1, PausedTransfers: []uint64{7}}))

	p.runUntilText("78 s, from", chromedp.Navigate(f.adminURLs[1]+"/#view=sessions&key="+readOnlyKey))
	p.runUntilText("\t1\tjoin\t")
	p.saveScreenshot("freeze-list")
	p.runUntilText("Freeze: 78 s", clickElement("a[href='#session=s']"))
	p.runUntilText("After: relay path, field on sat0, expert on eth0.")
	p.runUntilText("\t7\tfield\tpaused\t")
	p.saveScreenshot("freeze")
	p.runUntilText("This API key is read-only", clickElement("main button"), clickElement("#confirm"))
	p.runUntilText("Sign in", clickElement("dialog [autofocus]"), clickElement("#sign-out"))
	p.runUntilText("End session", chromedp.SendKeys(chromedp.CSS("#sign-in input"), apiKey+"\r"))
	p.runUntilText("Ended: operator ended", clickElement("main button"), clickElement("#confirm"))
}

func TestConsoleLeadsWithFailuresAndShowsUnknownAsUnknown(t *testing.T) {
	p := openPage(t)
	f := startFixture(t, 3, admin.Config{})
	relay := f.StartRelay("relay-1")
	f.changeSessions(0, 30, f.GetNode(1).CreateSession)
	p.runUntilText("All 3 signaling nodes", chromedp.Navigate(f.adminURLs[1]+"/#key="+apiKey))
	p.runUntilText("connecting 30")
	confirm := clickElement("#confirm")
	p.runUntilText("Draining signaling nodes: 2", clickElement("[data-path='cluster/nodes/2/drain']"), confirm)
	p.runUntilText("All 3 signaling nodes", clickElement("[data-method=DELETE]"), confirm)
	p.runUntilText("Draining relays: relay-1", clickElement("[aria-label=Relays] button"), confirm)

	relay.Close()
	p.runUntilText("Relays that are down: relay-1")
	p.runUntilText("critical No relay is usable")
	require.NoError(t, f.GetNode(2).Close())
	require.NoError(t, f.GetNode(3).Close())
	p.runUntilText("critical 6 of 6 registry shards do not answer")
	p.runUntilText("connecting unknown")
	// That was the chart's legend. The tile shows a lower bound until node 1 has given up its own shards.
	p.runUntilText("connecting\nunknown")
	require.True(t, p.evaluateCondition(
		"[...document.querySelectorAll('.tile strong')].every((count) => count.textContent === 'unknown')"))
	require.True(t, p.evaluateCondition(`((area, gap) => area.width > 0 && area.x + area.width <= gap.x + 0.1)(
		document.querySelector('path.connecting').getBBox(),
		document.querySelector('svg rect:last-of-type').getBBox())`), "the area must end where the data does")
	p.saveScreenshot("failure")
	f.servers[1].Close()
	p.runUntilText("does not answer. Check your network")
	p.saveScreenshot("stale")
}
