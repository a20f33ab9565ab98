package admin_test

import (
	"encoding/json"
	"net/http"
	"regexp"
	"strings"
	"testing"
	"time"

	"github.com/chromedp/chromedp"
	"github.com/stretchr/testify/require"

	"github.com/galewright/galewright/internal/harness/catalogtest"
	"github.com/galewright/galewright/internal/harness/testsupport"
	"github.com/galewright/galewright/internal/peer/storage/directorybucket"
	"github.com/galewright/galewright/internal/server/admin"
	"github.com/galewright/galewright/internal/server/admin/api"
	"github.com/galewright/galewright/internal/server/catalog"
	"github.com/galewright/galewright/internal/server/signaling"
	"github.com/galewright/galewright/internal/server/tenant"
	"github.com/galewright/galewright/internal/wire"
	"github.com/galewright/galewright/internal/wire/token"
)

const (
	acmeKey         = "acme-0123456789abcdef0123456789abcdef"
	acmeReadOnlyKey = "acme-read-0123456789abcdef0123456789abcdef"
	globexKey       = "globex-0123456789abcdef0123456789abcdef"
	surveyCall      = `{"id": "survey", "participants": [{"id": "ana", "name": "Ana", "role": "field"}]}`
)

// startTenantFixture has the tenants acme, with callLimit, and globex.
func startTenantFixture(t *testing.T, callLimit int, config admin.Config, options ...func(*signaling.Config)) *fixture {
	config.Secrets.Tenants = map[tenant.Name]admin.Tenant{
		"acme":   {APIKeys: []string{acmeKey}, ReadOnlyKeys: []string{acmeReadOnlyKey}, CallLimit: callLimit},
		"globex": {APIKeys: []string{globexKey}},
	}
	return startFixture(t, 1, config, options...)
}

// sendWithKey sends "METHOD path" again after each 503, and decodes the response, which must have expectedStatus.
func sendWithKey[Result any](f *fixture, key, operation, body string, expectedStatus int) (result Result) {
	f.t.Helper()
	method, path, _ := strings.Cut(operation, " ")
	var response httpResult
	testsupport.WaitUntil(f.t, "the cluster is available", func() bool {
		response = sendRequest(f.t, method, f.adminURLs[1]+path, key, body)
		return response.status != http.StatusServiceUnavailable
	})
	require.Equal(f.t, expectedStatus, response.status, "%s: %s", operation, response.body)
	require.NoError(f.t, json.Unmarshal([]byte(response.body), &result))
	return result
}

func (f *fixture) listSessionIDs(key, query string) (ids []string) {
	for _, session := range sendWithKey[api.SessionPage](f, key, "GET /v1/sessions?"+query, "", 200).Sessions {
		ids = append(ids, session.ID)
	}
	return ids
}

func TestKeyOfATenantReachesNothingOfAnotherOnAnyRoute(t *testing.T) {
	t.Parallel()
	var clock backdatingClock
	bucket, err := directorybucket.Open(t.TempDir())
	require.NoError(t, err)
	f := startTenantFixture(t, 0, admin.Config{}, clock.configureNode, func(config *signaling.Config) {
		config.Storage.Bucket = bucket
	})
	reportFreeze(clock.joinOldSession(f, "globex__survey", 1), time.Minute, 5*time.Second)
	call := sendWithKey[api.Invitations](f, globexKey, "POST /v1/calls", surveyCall, 200).Call
	require.Equal(t, []string{"globex__survey", "globex"}, []string{call.ID, call.Tenant})
	// The registry no longer has the call of this file.
	file := catalogtest.StoreFile(t, f.bucket, catalog.CallKey{ID: call.ID, CreatedAtMs: 1}, 1, "123")
	sendWithKey[api.CreatedSession](f, apiKey, "POST /v1/sessions", `{"id": "survey"}`, 200)
	require.Len(t, sendWithKey[api.FilePage](f, globexKey, "GET /v1/calls/survey/files", "", 200).Files, 1)

	for template, item := range loadSpecification(t).Paths.Map() {
		for method := range item.Operations() {
			for _, id := range []string{"survey", "globex__survey"} {
				path := strings.NewReplacer("{id}", id, "{file}", file.ID.String(), "{participant}", "ana").Replace(template)
				path = regexp.MustCompile(`\{.*?\}`).ReplaceAllString(path, "1")
				response := sendRequest(t, method, f.adminURLs[1]+path, acmeKey, "")
				require.NotRegexp(t, `"(globex|survey)`, response.body, "%s %s", method, path)
				if strings.HasPrefix(path, "/v1/cluster") {
					require.Equal(t, 403, response.status, path)
				}
			}
		}
	}
	sendWithKey[api.Error](f, acmeKey, "GET /debug/pprof/", "", 403)
	sendWithKey[api.Error](f, acmeKey, "GET /v1/sessions?tenant=globex", "", 403)
	sendWithKey[api.Error](f, acmeKey, "POST /v1/sessions", `{"tenant": "globex"}`, 403)
	sendWithKey[api.Error](f, acmeReadOnlyKey, "POST /v1/sessions", "", 403)
	require.Equal(t, "acme__survey", sendWithKey[api.Invitations](f, acmeKey, "POST /v1/calls", surveyCall, 200).Call.ID)
	require.Empty(t, sendWithKey[api.FilePage](f, acmeKey, "GET /v1/calls/survey/files", "", 200).Files)
	require.Zero(t, sendWithKey[api.FreezeSummary](f, acmeKey, "GET /v1/freezes", "", 200).Total.Count)

	require.Equal(t, 123, sendWithKey[int](f, globexKey, "GET /v1/calls/survey/files/"+file.ID.String(), "", 200))
	require.False(t, sendWithKey[api.CallRecord](f, globexKey, "GET /v1/calls/survey", "", 200).Ended)
	require.Zero(t, sendWithKey[api.Session](f, globexKey, "GET /v1/sessions/survey", "", 200).EndedAt)
	require.Zero(t, sendWithKey[api.Session](f, apiKey, "GET /v1/sessions/survey", "", 200).EndedAt)
	testsupport.WaitUntil(t, "the tenant's own freeze is summed", func() bool {
		return sendWithKey[api.FreezeSummary](f, globexKey, "GET /v1/freezes", "", 200).Total.Count == 1
	})
	expectedIDs := []string{"globex__survey", call.Participants[0].SessionID}
	require.Equal(t, expectedIDs, f.listSessionIDs(globexKey, ""))
	require.Equal(t, expectedIDs, f.listSessionIDs(apiKey, "tenant=Globex"))
	require.Len(t, sendWithKey[api.CallPage](f, globexKey, "GET /v1/calls", "", 200).Calls, 1)
	require.Len(t, sendWithKey[api.CallPage](f, apiKey, "GET /v1/calls", "", 200).Calls, 2)
}

func TestDirectLegBelongsToTheTenantOfItsCall(t *testing.T) {
	t.Parallel()
	f := startTenantFixture(t, 0, admin.Config{})
	f.startSFU("sfu-1")
	creation := `{"id": "survey", "topology": "auto", "participants": [` + fieldParticipant + `,` + expertParticipant + `]}`
	invitations := sendWithKey[api.Invitations](f, acmeKey, "POST /v1/calls", creation, 200)
	for _, participant := range invitations.Call.Participants {
		hello := f.NewHello(participant.SessionID, token.Role(participant.Role))
		hello.Token, hello.Instance.SwitchesLegs = invitations.Tokens[participant.ID].Token, true
		f.Connect(1, hello).WaitForGrant(func(grant *wire.Grant) bool { return grant != nil })
	}
	var legID string
	testsupport.WaitUntil(t, "the call has a direct leg", func() bool {
		legID = sendWithKey[api.CallRecord](f, acmeKey, "GET /v1/calls/survey", "", 200).Participants[0].DirectSessionID
		return legID != ""
	})
	require.Equal(t, "acme", sendWithKey[api.Session](f, acmeKey, "GET /v1/sessions/"+legID, "", 200).Tenant)
	require.Contains(t, f.listSessionIDs(acmeKey, ""), legID)
	sendWithKey[api.Error](f, globexKey, "GET /v1/sessions/"+legID, "", 404)
	sendWithKey[api.Error](f, globexKey, "DELETE /v1/sessions/"+legID, "", 404)
	require.Empty(t, f.listSessionIDs(globexKey, ""))
}

func TestCallLimitRefusesOnlyNewCalls(t *testing.T) {
	t.Parallel()
	f := startTenantFixture(t, 2, admin.Config{})
	sendWithKey[api.Invitations](f, acmeKey, "POST /v1/calls", surveyCall, 200)
	// A token for a new session counts at once, because its peer could create that session.
	sendWithKey[api.Token](f, acmeKey, "POST /v1/sessions/blade/tokens", `{"role": "field"}`, 200)
	for _, request := range [][3]string{
		{acmeKey, "POST /v1/sessions", ""},
		{acmeKey, "POST /v1/calls", strings.Replace(surveyCall, "survey", "third", 1)},
		{acmeKey, "POST /v1/sessions/third/tokens", `{"role": "field"}`},
		{acmeKey, "POST /v1/sessions", `{"id": "survey"}`},
		{apiKey, "POST /v1/sessions", `{"tenant": "acme"}`},
	} {
		refusal := sendWithKey[api.Error](f, request[0], request[1], request[2], 409)
		require.Equal(t, api.CodeCallLimitReached, refusal.Code)
		require.Contains(t, refusal.Message, `"acme" is at its limit of 2 concurrent calls`)
	}

	sendWithKey[api.CreatedSession](f, globexKey, "POST /v1/sessions", "", 200)
	sendWithKey[api.CreatedSession](f, acmeKey, "POST /v1/sessions", `{"id": "blade"}`, 200)
	sendWithKey[api.Invitations](f, acmeKey, "POST /v1/calls", surveyCall, 200)
	sendWithKey[api.Invitations](f, acmeKey, "POST /v1/calls/survey/participants", `{"id": "ben", "name": "Ben", "role": "expert"}`, 200)
	for range 2 {
		hello := f.NewHello("acme__blade", token.RoleField)
		hello.Token = sendWithKey[api.Token](f, acmeKey, "POST /v1/sessions/blade/tokens", `{"role": "field"}`, 200).Token
		f.Connect(1, hello).WaitForGrant(func(grant *wire.Grant) bool { return grant != nil })
	}

	sendWithKey[api.CallRecord](f, acmeKey, "DELETE /v1/calls/survey", "", 200)
	require.Equal(t, "acme", sendWithKey[api.CreatedSession](f, acmeKey, "POST /v1/sessions", `{"id": "third"}`, 200).Session.Tenant)
}

func TestWebhooksNameTheTenantAndThePeopleOfASession(t *testing.T) {
	t.Parallel()
	endpoint := startReceiver(t)
	f := startTenantFixture(t, 0, endpoint.buildConfig())
	created := sendWithKey[api.CreatedSession](f, acmeKey, "POST /v1/sessions", `{"field_subject": "ana", "expert_subject": "ben"}`, 200)
	hello := f.NewHello(created.Session.ID, token.RoleField)
	hello.Token = created.FieldToken.Token
	f.Connect(1, hello).WaitForGrant(func(grant *wire.Grant) bool { return grant != nil })
	require.Equal(t, []string{"ben"}, sendWithKey[api.Session](f, acmeKey, "DELETE /v1/sessions/"+created.Session.ID, "", 200).InvitedSubjects)
	var events map[string]api.EventData
	testsupport.WaitUntil(t, "the join, the leave and the end are delivered", func() bool {
		events = endpoint.indexAcceptedEvents(t)
		return events["participant.joined"].Participant != nil && events["participant.left"].Participant != nil && events["session.ended"].Usage != nil
	})
	left := events["participant.left"]
	require.Equal(t, []string{"acme", "ana", "operator_ended"}, []string{left.Tenant, left.Participant.Name, left.Reason})
	attendedMs := left.Participant.LeftAt.Sub(left.Participant.JoinedAt).Milliseconds()
	require.Equal(t, api.Usage{DurationMs: attendedMs, JoinCount: 1, ParticipantMs: uint64(attendedMs)}, *events["session.ended"].Usage)
}

func TestSearchFindsInvitedUsersWhoNeverJoined(t *testing.T) {
	t.Parallel()
	f := startTenantFixture(t, 0, admin.Config{})
	sendWithKey[api.CreatedSession](f, acmeKey, "POST /v1/sessions", `{"id": "blade", "expert_subject": "Chloe@example.com", "site": "North Sea"}`, 200)
	sendWithKey[api.Invitations](f, acmeKey, "POST /v1/calls", surveyCall, 200)
	call := sendWithKey[api.Invitations](f, acmeKey, "POST /v1/calls/survey/participants", `{"id": "b", "name": "Benedikt", "role": "expert"}`, 200).Call
	sendWithKey[api.Session](f, acmeKey, "DELETE /v1/sessions/blade", "", 200)
	require.Equal(t, []string{"acme__blade"}, f.listSessionIDs(acmeKey, "search=chloe@"))
	require.Equal(t, []string{"acme__blade"}, f.listSessionIDs(apiKey, "search=north+sea"))
	require.Equal(t, []string{call.Participants[1].SessionID}, f.listSessionIDs(apiKey, "search=benedikt"))
	require.Empty(t, f.listSessionIDs(globexKey, "search=benedikt"))
}

func TestOneKeyCannotBelongToTwoTenants(t *testing.T) {
	acme := admin.Tenant{APIKeys: []string{acmeKey}}
	for _, secrets := range []admin.Secrets{
		{APIKeys: []string{acmeKey}, Tenants: map[tenant.Name]admin.Tenant{"acme": acme}},
		{Tenants: map[tenant.Name]admin.Tenant{"acme": acme, "globex": acme}},
		{Tenants: map[tenant.Name]admin.Tenant{"": acme}},
	} {
		require.ErrorIs(t, secrets.Validate(), admin.ErrInvalidConfig)
	}
}

func TestConsoleShowsATenantOnlyItsSessions(t *testing.T) {
	p := openPage(t)
	f := startTenantFixture(t, 2, admin.Config{})
	sendWithKey[api.CreatedSession](f, acmeKey, "POST /v1/sessions", `{"id": "blade", "expert_subject": "chloe"}`, 200)
	sendWithKey[api.CreatedSession](f, globexKey, "POST /v1/sessions", `{"id": "hull"}`, 200)
	p.runUntilText("acme__blade", chromedp.Navigate(f.adminURLs[1]+"/#key="+acmeReadOnlyKey))
	require.True(t, p.evaluateCondition("!document.body.innerText.includes('hull')"))
	p.runUntilText(`Sessions matching "Chloe"`, chromedp.SendKeys(chromedp.CSS("#search input"), "Chloe\r"))
	p.runUntilText("chloe (invited)")
	p.runUntilText("Timeline", clickElement("td a[href*=session]"))
}
