package files_test

import (
	"cmp"
	"context"
	"encoding/json"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/galewright/galewright/internal/harness/catalogtest"
	"github.com/galewright/galewright/internal/harness/testsupport"
	"github.com/galewright/galewright/internal/peer/storage/directorybucket"
	"github.com/galewright/galewright/internal/peer/storage/store"
	"github.com/galewright/galewright/internal/server/admin/api"
	"github.com/galewright/galewright/internal/server/catalog"
	"github.com/galewright/galewright/internal/server/files"
	"github.com/galewright/galewright/internal/server/registry"
	"github.com/galewright/galewright/internal/wire"
	"github.com/galewright/galewright/internal/wire/token"
)

// fakeCluster has one call, and takes "SESSION_ID ROLE" for a valid token that was issued at tokenIssuedAt.
type fakeCluster struct {
	call          *registry.Call
	sfuStorageID  string
	tokenIssuedAt time.Time
	// session, unless it is nil, is that of every participant.
	session *registry.Session
}

func (c *fakeCluster) VerifyToken(text string) (token.Claims, error) {
	if sessionID, role, isValid := strings.Cut(text, " "); isValid {
		return token.Claims{SessionID: sessionID, Role: token.Role(role), IssuedAt: c.tokenIssuedAt}, nil
	}
	return token.Claims{}, token.ErrInvalid
}

func (c *fakeCluster) FindSession(_ context.Context, id string) (*registry.Session, error) {
	for _, participant := range c.call.Participants {
		if participant.SessionId == id {
			return cmp.Or(c.session, &registry.Session{Id: id, CallId: c.call.Id}), nil
		}
	}
	return &registry.Session{Id: id}, nil
}

func (c *fakeCluster) FindCall(context.Context, string) (*registry.Call, error) { return c.call, nil }
func (c *fakeCluster) ListSFUStorageIDs() []string                              { return []string{c.sfuStorageID} }

type fixture struct {
	fakeCluster
	handler http.Handler
	bucket  *directorybucket.Bucket
	service *files.Service
	// path is that of the call's file, and earlierPath that of a deleted call with the same ID.
	path, earlierPath string
}

func newFixture(t *testing.T) *fixture {
	bucket, err := directorybucket.Open(t.TempDir())
	require.NoError(t, err)
	f := &fixture{fakeCluster: fakeCluster{call: &registry.Call{Id: "survey", CreatedAtMs: 2, Participants: []*registry.CallParticipant{
		{Id: "ben", SessionId: "survey.ben.x", Role: wire.Role_EXPERT, EndReason: wire.Reason_OPERATOR_ENDED},
		{Id: "eve", SessionId: "survey.eve.x", Role: wire.Role_EXPERT, EndReason: wire.Reason_OPERATOR_ENDED, IsRemoved: true},
	}}}}
	f.earlierPath = "/v1/files/" + catalogtest.StoreFile(t, bucket, catalog.CallKey{ID: "survey", CreatedAtMs: 1}, 1, "earlier").ID.String()
	f.path = "/v1/files/" + catalogtest.StoreFile(t, bucket, catalog.CallKey{ID: "survey", CreatedAtMs: 2}, 2, "<script>").ID.String()
	service := files.New(files.Storage{Bucket: bucket}, &f.fakeCluster, slog.New(slog.DiscardHandler))
	go service.Run(t.Context())
	testsupport.WaitUntil(t, "the service has read its storage", func() bool { return service.GetStorageID() != "" })
	f.handler, f.bucket, f.service = service.NewParticipantHandler(), bucket, service
	return f
}

func (f *fixture) sendRequest(method, path, body string, header http.Header) *httptest.ResponseRecorder {
	request, response := httptest.NewRequest(method, path, strings.NewReader(body)), httptest.NewRecorder()
	request.Header = header
	f.handler.ServeHTTP(response, request)
	return response
}

const participantToken = "survey.ben.x expert"

func authorize(token string) http.Header { return http.Header{"Authorization": {"Bearer " + token}} }

func TestOnlyAParticipantsTokenOpensTheFilesOfTheirCall(t *testing.T) {
	f := newFixture(t)
	for token, expected := range map[string]int{
		participantToken: 200, "": 401, "garbage": 401,
		"survey.eve.x expert": 403, "survey.ben.x field": 403, "survey.ben.y expert": 403, "survey expert": 403,
	} {
		for _, path := range []string{"/v1/files", f.path} {
			require.Equal(t, expected, f.sendRequest("GET", path, "", authorize(token)).Code, "%s with %q", path, token)
		}
	}
	var page api.FilePage
	require.NoError(t, json.Unmarshal(f.sendRequest("GET", "/v1/files", "", authorize(participantToken)).Body.Bytes(), &page))
	require.Len(t, page.Files, 1)
	require.Equal(t, 404, f.sendRequest("GET", f.earlierPath, "", authorize(participantToken)).Code)
	require.Equal(t, 405, f.sendRequest("DELETE", f.path, "", authorize(participantToken)).Code)
	require.Equal(t, 401, f.sendRequest("GET", f.path+"?access_token=survey.ben.x+expert", "", http.Header{}).Code)
}

// The restore has lost the removal of a participant who had not joined at the backup.
func TestTokenFromBeforeARestoreOpensNoFile(t *testing.T) {
	testTokensAfterARestore(t, nil, &registry.Command{SessionId: restoredSessionID, End: wire.Reason_EXPIRED})
}

// The restore has lost the removal of a participant who had left before the backup.
func TestTokenOfAnEndedLegFromBeforeARestoreOpensNoFile(t *testing.T) {
	testTokensAfterARestore(t, &registry.Command{SessionId: restoredSessionID, End: wire.Reason_OPERATOR_ENDED})
}

const restoredSessionID = "survey.ben.x"

// testTokensAfterARestore restores a backup that follows lastCommand, which may be nil, and then applies laterCommands.
func testTokensAfterARestore(t *testing.T, lastCommand *registry.Command, laterCommands ...*registry.Command) {
	f, state, restoredAt := newFixture(t), registry.New(), time.UnixMilli(60_500)
	applyCommand := func(command *registry.Command) {
		require.Equal(t, wire.Result_APPLIED, state.Apply(command.Encode()).(registry.Result).Code)
		f.call, f.session = state.GetCall("survey"), state.GetSession(restoredSessionID)
	}
	applyCommand(&registry.Command{TimeMs: 2, ChangeCall: &registry.CallChange{CallId: "survey", Create: &registry.Call{
		Topology: registry.Topology_TOPOLOGY_SFU, Participants: []*registry.CallParticipant{{Id: "ben", SessionId: restoredSessionID, Role: wire.Role_EXPERT}},
	}}})
	if lastCommand != nil {
		applyCommand(lastCommand)
	}
	for _, command := range append([]*registry.Command{{MarkRollback: true}}, laterCommands...) {
		command.TimeMs = restoredAt.UnixMilli()
		applyCommand(command)
		for issuedAtS, expected := range map[int64]int{restoredAt.Unix() - 1: 401, restoredAt.Unix(): 200} {
			f.tokenIssuedAt = time.Unix(issuedAtS, 0)
			require.Equal(t, expected, f.sendRequest("GET", f.path, "", authorize(participantToken)).Code, "issued at %d s, after %v", issuedAtS, command)
		}
	}
}

func TestDownloadIsAnAttachmentWithRanges(t *testing.T) {
	f := newFixture(t)
	response := f.sendRequest("POST", f.path, "access_token=survey.ben.x+expert", http.Header{"Content-Type": {"application/x-www-form-urlencoded"}})
	require.Equal(t, "<script>", response.Body.String())
	require.Equal(t, "application/octet-stream", response.Header().Get("Content-Type"))
	require.Equal(t, "attachment; filename*=utf-8''scan%20%C3%BC.html", response.Header().Get("Content-Disposition"))
	for byteRange, expected := range map[string]string{"bytes=1-3": "scr", "bytes=-2": "t>", "bytes=0-0,2-2": "<script>"} {
		header := authorize(participantToken)
		header.Set("Range", byteRange)
		require.Equal(t, expected, f.sendRequest("GET", f.path, "", header).Body.String(), byteRange)
	}
}

func TestNodeWithAnotherStorageThanTheSFUsAnswersNothing(t *testing.T) {
	f := newFixture(t)
	f.sfuStorageID = "other"
	response := f.sendRequest("GET", "/v1/files", "", authorize(participantToken))
	require.Equal(t, 503, response.Code)
	require.Contains(t, response.Body.String(), "most nodes have other")
}

func TestOnlyTheDeletionOfAllFilesIncludesWithheldOnes(t *testing.T) {
	f := newFixture(t)
	withholdFile := func(callID string) string {
		uploads := catalogtest.NewUploads(f.bucket, catalog.CallKey{ID: callID, CreatedAtMs: 2}, 2)
		key, err := store.Withhold(catalogtest.WriteFile(t, uploads, 3, "abc"), 1)
		require.NoError(t, err)
		return f.bucket.FormatLocation(key)
	}
	deleteFiles := func(fileID string) string {
		request, response := httptest.NewRequest("DELETE", "/", nil), httptest.NewRecorder()
		request.SetPathValue("id", "survey")
		request.SetPathValue("file", fileID)
		f.service.SelectOperatorHandler(request).ServeHTTP(response, request)
		return response.Body.String()
	}
	withheldPath, otherCallsPath := withholdFile("survey"), withholdFile("survey-2")
	require.JSONEq(t, `{"deleted_count": 1}`, deleteFiles(strings.TrimPrefix(f.path, "/v1/files/")))
	require.FileExists(t, withheldPath)
	require.JSONEq(t, `{"deleted_count": 2}`, deleteFiles(""))
	require.NoFileExists(t, withheldPath)
	require.FileExists(t, otherCallsPath)
}
