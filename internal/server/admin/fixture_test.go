package admin_test

import (
	"io"
	"net/http"
	"net/netip"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/galewright/galewright/internal/harness/registrytest"
	"github.com/galewright/galewright/internal/harness/signalingtest"
	"github.com/galewright/galewright/internal/harness/testsupport"
	"github.com/galewright/galewright/internal/peer/storage/objectstore"
	"github.com/galewright/galewright/internal/server/admin"
	"github.com/galewright/galewright/internal/server/admin/api"
	"github.com/galewright/galewright/internal/server/mesh"
	"github.com/galewright/galewright/internal/server/relay"
	"github.com/galewright/galewright/internal/server/signaling"
	"github.com/galewright/galewright/internal/wire"
)

const (
	apiKey      = "full-0123456789abcdef0123456789abcdef"
	readOnlyKey = "read-0123456789abcdef0123456789abcdef"
	loopback    = "127.0.0.1:0"
	// markupText is a peer's failure message that must stay text everywhere.
	markupText = "<b>disk</b> full & \"read-only\""
)

// fixture is an in-process cluster in which every node has an admin listener.
type fixture struct {
	*signalingtest.Cluster
	t         testing.TB
	adminURLs map[mesh.NodeID]string
	servers   map[mesh.NodeID]*admin.Server
	// controlAddresses are the signaling nodes' listeners for relays.
	controlAddresses []string
	// sfuAddresses are those for SFUs.
	sfuAddresses []string
	// bucket is the storage of all nodes, or nil.
	bucket objectstore.Bucket
}

func startFixture(t testing.TB, nodeCount int, config admin.Config, options ...func(*signaling.Config)) *fixture {
	f := &fixture{t: t, adminURLs: map[mesh.NodeID]string{}, servers: map[mesh.NodeID]*admin.Server{}}
	f.Cluster = signalingtest.StartWith(t, func(node signaling.Config) (*signaling.Node, error) {
		f.servers[node.ID], f.adminURLs[node.ID] = f.newServer(config)
		f.controlAddresses = append(f.controlAddresses, node.RelayListener.Addr().String())
		node.SFUListener, f.bucket = testsupport.Listen(t), node.Storage.Bucket
		f.sfuAddresses = append(f.sfuAddresses, node.SFUListener.Addr().String())
		return f.servers[node.ID].StartSignaling(node)
	}, nodeCount, options...)
	return f
}

func (f *fixture) newServer(config admin.Config) (server *admin.Server, url string) {
	config.Listener = testsupport.Listen(f.t)
	config.Secrets.APIKeys, config.Secrets.ReadOnlyKeys = []string{apiKey}, []string{readOnlyKey}
	server, err := admin.NewServer(config)
	require.NoError(f.t, err)
	f.t.Cleanup(server.Close)
	return server, "http://" + config.Listener.Addr().String()
}

// startRelay returns the relay's admin URL once every node sees the relay.
func (f *fixture) startRelay(id string) string {
	server, url := f.newServer(admin.Config{})
	started, err := server.StartRelay(relay.Config{
		ID:                 id,
		Addresses:          []relay.Address{{Listen: netip.MustParseAddrPort(loopback)}},
		SignalingAddresses: f.controlAddresses,
	})
	require.NoError(f.t, err)
	f.t.Cleanup(started.Close)
	for node := range f.servers {
		testsupport.WaitUntil(f.t, "the node sees the relay", func() bool {
			status, _ := f.GetNode(node).GetRelayPool().GetStatus(id)
			return status.Alive
		})
	}
	return url
}

// joinWithHistory leaves a session at epoch 4 on a relay, with transfer 7 partly saved and transfer 8 failed.
func (f *fixture) joinWithHistory(id string) (field, expert *signalingtest.Peer) {
	field, expert = f.JoinSession(id, 1, 1)
	field.Call(registrytest.NewChanges(registrytest.NewOffer(7), registrytest.NewOffer(8)))
	restart := registrytest.NewAttempt(wire.Outcome_OPEN, wire.Step_PATH_RESTART, 0)
	restart.GetBeginAttempt().Evidence = wire.Evidence_PEER_ANSWERS_ON_SIGNALING
	fallback := registrytest.NewAttempt(wire.Outcome_OPEN, wire.Step_RELAY_FALLBACK, 2)
	fallback.GetBeginAttempt().Evidence = wire.Evidence_PEER_ANSWERS_ON_SPARE_PATH
	for _, request := range []*wire.Request{
		registrytest.NewChanges(registrytest.NewSave(7, 0, 3), &wire.TransferChange{
			Id: 8, State: wire.TransferState_TRANSFER_FAILED, Failure: markupText,
		}),
		registrytest.NewAttempt(wire.Outcome_RECOVERED, wire.Step_WAIT, 0), restart, fallback,
		registrytest.NewCompletion(2),
	} {
		reply := expert.Call(request)
		require.NotEqual(f.t, wire.Result_INVALID, reply.Result, reply.Message)
	}
	field.WaitForGrant(func(grant *wire.Grant) bool { return grant.GetEpoch() == 4 })
	return field, expert
}

func sendReports(status wire.Status, reason wire.Reason, peers ...*signalingtest.Peer) {
	for _, peer := range peers {
		peer.Send(&wire.ClientMessage{Report: &wire.Report{Epoch: peer.Grant.Epoch, Status: status, Reason: reason}})
	}
}

// httpResult is a response whose body has been read.
type httpResult struct {
	status int
	header http.Header
	body   string
}

func sendRequest(t testing.TB, method, url, key, body string) httpResult {
	t.Helper()
	request, err := http.NewRequestWithContext(t.Context(), method, url, strings.NewReader(body))
	require.NoError(t, err)
	if key != "" {
		request.Header.Set("Authorization", "Bearer "+key)
	}
	response, err := http.DefaultClient.Do(request)
	require.NoError(t, err)
	defer response.Body.Close()
	content, err := io.ReadAll(response.Body)
	require.NoError(t, err)
	return httpResult{response.StatusCode, response.Header, string(content)}
}

func (f *fixture) newClient() *api.Client {
	client, err := api.NewClient([]string{f.adminURLs[1]}, apiKey, nil)
	require.NoError(f.t, err)
	return client
}
