package admin_test

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"sync"
	"testing"
	"time"

	"github.com/chromedp/chromedp"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/galewright/galewright/internal/harness/signalingtest"
	"github.com/galewright/galewright/internal/harness/testsupport"
	"github.com/galewright/galewright/internal/server/admin"
	"github.com/galewright/galewright/internal/server/mesh"
	"github.com/galewright/galewright/internal/server/signaling"
	"github.com/galewright/galewright/internal/wire"
)

// The production topology.
const (
	fullSessionCount = 40000
	fullNodeCount    = 12
	fullRelayCount   = 30
)

func startFullFixture(t testing.TB, options ...func(*signaling.Config)) *fixture {
	f := startFixture(t, fullNodeCount, admin.Config{}, options...)
	for index := range fullRelayCount {
		f.startRelay(fmt.Sprintf("relay-%02d", index+1))
	}
	f.changeSessions(0, fullSessionCount, f.GetNode(1).CreateSession)
	return f
}

// changeSessions calls change for the sessions numbered from start to end, exclusive.
func (f *fixture) changeSessions(
	start, end int, change func(context.Context, string) (*signaling.SessionDetail, error),
) {
	var group errgroup.Group
	group.SetLimit(256)
	for index := start; index < end; index++ {
		group.Go(func() error {
			_, err := change(f.t.Context(), fmt.Sprintf("turbine-%05d", index))
			return err
		})
	}
	require.NoError(f.t, group.Wait())
}

func BenchmarkRequestsAtFullScale(b *testing.B) {
	url := startFullFixture(b).adminURLs[1]
	for _, path := range []string{
		"v1/cluster", "v1/sessions", "v1/sessions?limit=1000", "v1/sessions?status=degraded",
		"v1/sessions/turbine-20000", "metrics",
	} {
		b.Run(path, func(b *testing.B) {
			for b.Loop() {
				require.Equal(b, 200, sendRequest(b, "GET", url+"/"+path, apiKey, "").status)
			}
		})
	}
}

// page is one tab of Chromium.
type page struct {
	t   *testing.T
	ctx context.Context
}

func openPage(t *testing.T) *page {
	executable := os.Getenv("GALEWRIGHT_TEST_CHROMIUM")
	if executable == "" {
		t.Skip(
			"set GALEWRIGHT_TEST_CHROMIUM to the browser's executable, and optionally " +
				"GALEWRIGHT_TEST_SCREENSHOTS to a directory",
		)
	}
	ctx, cancel := chromedp.NewExecAllocator(t.Context(), append(
		chromedp.DefaultExecAllocatorOptions[:],
		chromedp.ExecPath(executable),
		chromedp.WindowSize(1400, 900),
		chromedp.DisableGPU,
		chromedp.Flag("disable-component-update", true),
		chromedp.Flag(
			"no-proxy-server", true),
		chromedp.Flag("host-resolver-rules", "MAP * ~NOTFOUND, EXCLUDE 127.0.0.1"),
	)...)
	t.Cleanup(cancel)
	ctx, cancel = chromedp.NewContext(ctx)
	t.Cleanup(cancel)
	return &page{t, ctx}
}

// runUntilText runs actions, waits until the page shows text, and logs the time that it took.
func (p *page) runUntilText(text string, actions ...chromedp.Action[chromedp.Void]) {
	p.t.Helper()
	start := time.Now()
	require.NoError(p.t, chromedp.Do(p.ctx, actions...))
	testsupport.WaitUntil(
		p.t, "the page shows "+text,
		func() bool { return p.evaluateCondition(fmt.Sprintf("document.body.innerText.includes(%q)", text)) },
	)
	p.t.Logf("%q after %v", text, time.Since(start).Round(time.Millisecond))
}

func (p *page) evaluateCondition(expression string) bool {
	isTrue, err := chromedp.Run(p.ctx, chromedp.Evaluate[bool]("Boolean("+expression+")"))
	require.NoError(p.t, err)
	return isTrue
}

func (p *page) saveScreenshot(name string) {
	if directory := os.Getenv("GALEWRIGHT_TEST_SCREENSHOTS"); directory != "" {
		image, err := chromedp.Run(p.ctx, chromedp.FullScreenshot(100))
		require.NoError(p.t, err)
		require.NoError(p.t, os.WriteFile(filepath.Join(directory, name+".png"), image, 0o600))
	}
}

func TestConsoleAtFullScale(t *testing.T) {
	p := openPage(t)
	f := startFullFixture(t, func(config *signaling.Config) { config.Admission.RatePerSecond = 20 })
	field, expert := f.joinWithHistory("substation-7")
	// These joins fill the admission queue for several samples.
	var joins []*signalingtest.Join
	for index := range 60 {
		joins = append(
			joins,
			f.BeginJoin(fmt.Sprintf("turbine-%05d", index), mesh.NodeID(index%fullNodeCount+1), mesh.NodeID(index%5+1)),
		)
	}
	var completions sync.WaitGroup
	for _, join := range joins {
		completions.Go(join.Complete)
	}
	completions.Wait()
	sendReports(wire.Status_DEGRADED, wire.Reason_VIDEO_STALLED, field, expert)

	p.runUntilText("Sign in", chromedp.Navigate(f.adminURLs[1]))
	p.runUntilText("The API key is not valid", chromedp.SendKeys(chromedp.CSS("#sign-in input"), "wrong\r"))
	p.runUntilText("Overview", chromedp.SendKeys(chromedp.CSS("#sign-in input"), readOnlyKey+"\r"))
	p.runUntilText("as node 2 sees it", chromedp.Navigate(f.adminURLs[2]+"/#key="+readOnlyKey))
	// The joined peers send no reports, so their sessions are degraded after 15 s.
	p.runUntilText("degraded 61")
	p.runUntilText("connecting 39,940")
	require.False(t, p.evaluateCondition("location.hash.includes('key')"))
	require.True(t, p.evaluateCondition("document.querySelectorAll('[aria-label=Relays] tbody tr').length === 30"))
	require.True(t, p.evaluateCondition("document.querySelector('path.join').getBBox().height > 0"))
	p.saveScreenshot("overview")

	p.runUntilText("All 12 signaling nodes and 30 relays work")
	p.runUntilText("turbine-00098", chromedp.Click(chromedp.CSS("header a[href='#view=sessions']")))
	p.saveScreenshot("sessions")
	p.runUntilText("turbine-00198", chromedp.Click(chromedp.CSS("[aria-label=Pages] a")))
	p.runUntilText("substation-7", chromedp.Click(chromedp.CSS("[aria-label=Status] a[href$=degraded]")))
	p.runUntilText("Evidence: the other peer answered on a spare path", chromedp.Click(chromedp.CSS("tbody a")))
	p.runUntilText(markupText)
	p.saveScreenshot("session")
	p.runUntilText(`Sessions matching "<b>x</b>"`, chromedp.SendKeys(chromedp.CSS("#search input"), "<b>x</b>\r"))
	p.runUntilText("peer absent", chromedp.SendKeys(chromedp.CSS("#search input"), "turbine-39999\r"))
	p.runUntilText("End session", chromedp.Click(chromedp.CSS("tbody a")))

	_, err := f.GetNode(1).EndSession(t.Context(), "turbine-39999")
	require.NoError(t, err)
	p.runUntilText("Ended: operator ended")
	f.servers[2].Close()
	p.runUntilText(" s old. 127.0.0.1:")
	require.True(t, p.evaluateCondition("document.querySelector('main.stale')"))

	start := time.Now()
	all, err := f.newClient().ListAllSessions(t.Context(), nil)
	require.NoError(t, err)
	require.Len(t, all.Sessions, fullSessionCount+1)
	t.Logf("listed all sessions in %v", time.Since(start))
}
