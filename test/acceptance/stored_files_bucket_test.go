package acceptance

import (
	"io"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	models "github.com/galewright/galewright/internal/harness/loadtest/peer"
	"github.com/galewright/galewright/internal/harness/s3server"
	"github.com/galewright/galewright/internal/harness/testsupport"
	"github.com/galewright/galewright/internal/server/admin/api"
)

func TestProductionNodesStoreAFileThroughARestartOfTheirBucketAndRefuseAnother(t *testing.T) {
	server, directory, key := s3server.Start(t), t.TempDir(), strings.Repeat("k", 32)
	keyPath, sourcePath := filepath.Join(directory, "key"), filepath.Join(directory, "scan.bin")
	source := models.NewContent("scan", 20_000_001)
	content, err := io.ReadAll(source)
	require.NoError(t, err)
	require.NoError(t, os.WriteFile(sourcePath, content, 0o600))
	require.NoError(t, os.WriteFile(keyPath, []byte(key), 0o600))
	peerAddress, adminAddress := testsupport.ReserveAddress(t), testsupport.ReserveAddress(t)
	meshAddress, sfuAddress := testsupport.ReserveAddress(t), testsupport.ReserveAddress(t)
	startProcess(t, server.ListVariables(), "signaling", "--id=1", "--cluster-id=test", "--bootstrap", "--shards=1", "--data-dir="+t.TempDir(),
		"--member=1="+meshAddress, "--listen-mesh="+meshAddress, "--listen-relay="+testsupport.ReserveAddress(t), "--listen-sfu="+sfuAddress,
		"--listen="+peerAddress, "--advertise-url=ws://"+peerAddress, "--listen-admin="+adminAddress, "--admin-key="+keyPath, "--token-key=1="+keyPath,
		"--insecure-clients", "--insecure-nodes", "--insecure-admin", "--storage=s3://galewright/cluster")
	startSFU := func(id, storage string) *process {
		return startProcess(t, server.ListVariables(), "sfu", "--id="+id, "--signaling="+sfuAddress, "--insecure-nodes", "--storage="+storage)
	}
	startSFU("misplaced", "s3://galewright/other").requireExit(2, "give all nodes the same storage")
	startSFU("sfu-1", "s3://galewright/cluster")
	operator, err := api.NewClient([]string{"http://" + adminAddress}, key, nil)
	require.NoError(t, err)
	var created api.Invitations
	waitUntil(t, "the call is created", func() bool {
		created, err = operator.CreateCall(t.Context(), api.CreateCallRequest{
			ID: groupCallID, Topology: "sfu", Participants: []api.NewParticipant{{ID: "field", Name: "Ana", Role: "field"}},
		})
		return err == nil
	})

	server.Kill()
	sender := startProcess(t, nil, "send", "--url=ws://"+peerAddress, "--token="+created.Tokens["field"].Token, "--state-dir="+t.TempDir(), sourcePath)
	sender.waitForOutput("storage backpressure")
	server.Restart()
	sender.requireExit(0, "scan.bin")
	saved, err := operator.SaveFiles(t.Context(), groupCallID, nil, t.TempDir())
	require.NoError(t, err)
	requireContent(t, source, saved[0].Path)
}
