package admin_test

import (
	"testing"

	"github.com/chromedp/chromedp"
	"github.com/stretchr/testify/require"

	"github.com/galewright/galewright/internal/harness/testsupport"
	"github.com/galewright/galewright/internal/server/admin"
	"github.com/galewright/galewright/internal/server/admin/api"
	"github.com/galewright/galewright/internal/wire"
	"github.com/galewright/galewright/internal/wire/token"
)

func TestConsoleFindsASiteAndKeepsItsListsUsable(t *testing.T) {
	p := openPage(t)
	f := startFixture(t, 3, admin.Config{})
	f.changeSessions(0, 100, f.GetNode(1).CreateSession)
	request := api.TokenRequest{Role: "field", Subject: "asa.lindqvist@example.com", Site: "North Sea 4"}
	issued, err := f.newClient().CreateToken(t.Context(), "blade-17", request)
	require.NoError(t, err)
	hello := f.NewHello("blade-17", token.RoleField)
	hello.Token = issued.Token
	f.Connect(1, hello).WaitForGrant(func(grant *wire.Grant) bool { return grant != nil })

	p.runUntilText("No session has the ID lost", chromedp.Navigate(f.adminURLs[1]+"/#session=lost&key="+apiKey))
	p.runUntilText("blade-17", chromedp.EmulateViewport(768, 600), chromedp.SendKeys(chromedp.CSS("#search input"), "north sea\r"))
	require.True(t, p.evaluateCondition("document.querySelector('td bdi').offsetHeight < 30"), "the address has one line")
	p.runUntilText(`Sessions matching "North Sea 4"`, clickElement("td a[href*=search]"))

	p.runUntilText("turbine-00098", clickElement("header a[href='#view=sessions']"))
	require.True(t, p.evaluateCondition("addEventListener('scroll', () => (window.hasScrolled = true)) ?? scrollTo(0, 1500) ?? true"))
	testsupport.WaitUntil(t, "the page has scrolled", func() bool { return p.evaluateCondition("window.hasScrolled") })
	require.True(t, p.evaluateCondition("location.hash = 'session=turbine-00050'"))
	p.runUntilText("Timeline")
	require.True(t, p.evaluateCondition("scrollY === 0 && !history.back()"))
	p.runUntilText("turbine-00098")
	require.True(t, p.evaluateCondition("scrollY === 1500"))

	f.GetNode(3).Close()
	p.runUntilText("Signaling node 3 does not answer", clickElement("header a[href='#']"))
}
