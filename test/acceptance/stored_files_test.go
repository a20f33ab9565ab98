package acceptance

import (
	"bytes"
	"encoding/json"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/galewright/galewright/client"
	"github.com/galewright/galewright/internal/harness/loadtest/scenario"
	"github.com/galewright/galewright/internal/peer/engine/dataplane/packet"
	"github.com/galewright/galewright/internal/server/admin/api"
	"github.com/galewright/galewright/internal/wire"
)

// waitForDelivery returns once the member's directory has the file.
func (m *member) waitForDelivery(f *file) {
	t := m.call.t
	t.Helper()
	waitUntil(t, m.id+" receives "+f.name, func() bool {
		return slices.ContainsFunc(m.progress.listAll(), func(progress client.Progress) bool {
			return !progress.Outgoing && progress.File.Name == f.name && progress.State == client.TransferCompleted
		})
	})
	requireContent(t, f.original, filepath.Join(m.directory, f.name))
}

func (f *file) waitForUploadProgress() {
	savedBytes := f.sender.getProgress(f).SavedBytes
	waitUntil(f.sender.call.t, "more of "+f.name+" is saved", func() bool { return f.sender.getProgress(f).SavedBytes > savedBytes })
}

func (g *groupCall) runFilesCommand(t *testing.T, args ...string) *process {
	return g.runAPICommand(t, "files", args...)
}

func (g *groupCall) runAPICommand(t *testing.T, group string, args ...string) *process {
	environment := []string{"GALEWRIGHT_ADMIN_URL=" + strings.Join(g.api.URLs, ","), "GALEWRIGHT_API_KEY=" + g.cluster.GetAPIKey()}
	return startProcess(t, environment, append([]string{group}, args...)...)
}

// fetchAsParticipant requests path from the listener that peers use.
func (g *groupCall) fetchAsParticipant(token, path, byteRange string) (status int, body []byte) {
	request, err := http.NewRequestWithContext(g.t.Context(), http.MethodGet, strings.Replace(g.cluster.ListURLs()[0], "ws", "http", 1)+path, nil)
	require.NoError(g.t, err)
	request.Header = http.Header{"Authorization": {"Bearer " + token}, "Range": {byteRange}}
	response, err := http.DefaultClient.Do(request)
	require.NoError(g.t, err)
	defer response.Body.Close()
	body, err = io.ReadAll(response.Body)
	require.NoError(g.t, err)
	return response.StatusCode, body
}

func TestFileOutlivesItsExpertItsSFUItsCallAndItsSendersProgram(t *testing.T) {
	t.Parallel()
	g := startGroupCall(t, 1)
	first := g.viewers[0]
	photo, drawing := g.field.sendFile("photo.jpg", smallFileSize), first.sendFile("drawing.pdf", smallFileSize)
	first.waitForDelivery(photo)
	g.field.waitForDelivery(drawing)
	require.NoError(t, first.Leave())
	successor := g.joinViewer()
	successor.waitForDelivery(photo)
	successor.waitForDelivery(drawing)
	colleague, err := g.inviteMember("colleague", scenario.Expert)
	require.NoError(t, err)

	// The narrow link keeps the upload unfinished through the faults, however slow the machine is.
	setUplink := func(kbps float64) {
		g.field.host.ChangeLinks(func(state *scenario.LinkState) { state.Capacity[scenario.Up].Kbps = kbps })
	}
	setUplink(800)
	scan := g.field.sendFile("scan.bin", 5*mediumFileSize)
	scan.waitForUploadProgress()
	saved, killedAt := wire.Ranges(scan.readRecord().Saved), time.Now()
	require.NoError(t, g.findSFU().Kill(t.Context()))
	scan.waitForUploadProgress()
	scan.waitForUploadProgress()

	ended, err := api.RequestCall[api.CallRecord](t.Context(), g.api, http.MethodDelete, groupCallID, "", nil)
	require.NoError(t, err)
	require.True(t, ended.Ended && ended.Participants[0].Uploading)
	g.waitForStatus(client.Ended, client.ReasonOperatorEnded, successor)
	g.waitForStatus(client.Paused, client.ReasonUploadsPending, g.field)
	require.NoError(t, g.cluster.SetStorageDown(true))
	g.waitForStatus(client.Paused, client.ReasonStorageBackpressure, g.field)
	g.field.restart()
	require.NoError(t, g.cluster.SetStorageDown(false))
	g.waitForStatus(client.Paused, client.ReasonUploadsPending, g.field)
	setUplink(10_000)
	waitUntil(t, "the technician's program ends", g.field.hasEnded)
	require.Equal(t, client.TransferCompleted, g.field.getProgress(scan).State)
	require.Equal(t, client.ReasonOperatorEnded, g.field.GetStatus().Reason)
	require.Equal(t, saved, saved.Subtract(scan.listSentChunks(killedAt)), "saved chunks, less the resent ones")
	for _, sent := range g.field.departures.listAll() {
		for _, kind := range []packet.Kind{packet.KindFragment, packet.KindStreamFragment, packet.KindAudio, packet.KindSpeech} {
			require.Nil(t, sent.findRecord(kind), "media of an instance that started after the end of the call")
		}
	}

	token := colleague.Tokens["colleague"].Token
	var page api.FilePage
	_, body := g.fetchAsParticipant(token, "/v1/files", "")
	require.NoError(t, json.Unmarshal(body, &page))
	require.Len(t, page.Files, 3)
	entry := page.Files[slices.IndexFunc(page.Files, func(file *api.StoredFile) bool { return file.Name == scan.name })]
	status, body := g.fetchAsParticipant(token, "/v1/files/"+entry.ID.String(), "bytes=1000-")
	require.Equal(t, http.StatusPartialContent, status)
	require.Equal(t, computeDigest(t, io.NewSectionReader(scan.original, 1000, scan.original.Size())), computeDigest(t, bytes.NewReader(body)))
}

func TestSendUploadsWithNoExpertAndFilesFetchesAndDeletes(t *testing.T) {
	t.Parallel()
	g := createGroupCall(t)
	invitations, err := g.inviteMember("field", scenario.Field)
	require.NoError(t, err)
	sources, output := t.TempDir(), t.TempDir()
	contents := map[string]string{"site/empty.txt": "", "site/scan ü.bin": strings.Repeat("0123456789", 300_000)}
	require.NoError(t, os.Mkdir(filepath.Join(sources, "site"), 0o700))
	for name, content := range contents {
		require.NoError(t, os.WriteFile(filepath.Join(sources, name), []byte(content), 0o600))
	}
	startProcess(t, []string{
		"GALEWRIGHT_URL=" + g.cluster.ListURLs()[0], "GALEWRIGHT_TOKEN=" + invitations.Tokens["field"].Token, "GALEWRIGHT_STATE_DIR=" + t.TempDir(),
	}, "send", "--end-session", "-r", filepath.Join(sources, "site")).requireExit(0, "scan ü.bin")

	g.runFilesCommand(t, "list", groupCallID).requireExit(0, "site/scan ü.bin")
	require.NoError(t, os.Mkdir(filepath.Join(output, "site"), 0o700))
	require.NoError(t, os.WriteFile(filepath.Join(output, "site/empty.txt"), []byte("other"), 0o600))
	for range 2 {
		g.runFilesCommand(t, "get", groupCallID, "-o", output).requireExit(0, "empty.txt")
	}
	page, err := g.api.ListAllFiles(t.Context(), groupCallID)
	require.NoError(t, err)
	empty := page.Files[slices.IndexFunc(page.Files, func(file *api.StoredFile) bool { return file.Size == 0 })]
	contents[empty.ID.String()+"/site/empty.txt"], contents["site/empty.txt"] = "", "other"
	for name, expected := range contents {
		actual, err := os.ReadFile(filepath.Join(output, name))
		require.NoError(t, err)
		require.True(t, expected == string(actual), name)
	}

	g.runFilesCommand(t, "delete", groupCallID).requireExit(2, "either file IDs or --all")
	g.runFilesCommand(t, "delete", groupCallID, empty.ID.String()).requireExit(0, "deleted  1")
	g.runFilesCommand(t, "get", groupCallID, empty.ID.String(), "-o", output).requireExit(1, "has no file")
	g.runFilesCommand(t, "delete", groupCallID, "--all").requireExit(0, "deleted  1")
	for _, file := range page.Files {
		require.NoFileExists(t, filepath.Join(g.cluster.GetStorageDirectory(), file.Key))
	}
}
