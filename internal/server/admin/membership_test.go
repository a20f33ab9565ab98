package admin_test

import (
	"context"
	"io"
	"net/http"
	"sync"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/galewright/galewright/internal/harness/testsupport"
	"github.com/galewright/galewright/internal/server/admin"
	"github.com/galewright/galewright/internal/server/admin/api"
	"github.com/galewright/galewright/internal/server/replication"
	"github.com/galewright/galewright/internal/server/signaling"
	"github.com/galewright/galewright/internal/wire"
	"github.com/galewright/galewright/internal/wire/token"
)

// configureIgnoredNode returns the configuration of node 9, whose shard count differs from the cluster's.
func (f *fixture) configureIgnoredNode() signaling.Config {
	cluster, err := f.newClient().InspectCluster(f.t.Context())
	require.NoError(f.t, err)
	listener := testsupport.Listen(f.t)
	return signaling.Config{
		ID: 9, ClusterID: cluster.ID, ShardCount: 1, Directory: "data", FS: vfs.NewMem(), Keys: f.Keys,
		Members:      []replication.Member{{ID: 1, Address: cluster.Nodes[0].Address}, {ID: 9, Address: listener.Addr().String()}},
		MeshListener: listener, ClientListener: testsupport.Listen(f.t), RelayListener: testsupport.Listen(f.t),
	}
}

func (f *fixture) startIgnoredNode() (adminURL, meshAddress string) {
	server, adminURL := f.newServer(admin.Config{})
	config := f.configureIgnoredNode()
	node, err := server.StartSignaling(config)
	require.NoError(f.t, err)
	f.t.Cleanup(func() { require.NoError(f.t, node.Close()) })
	return adminURL, config.MeshListener.Addr().String()
}

func TestBackupHasAllShardsAlthoughTheFirstNodeHasAnotherCount(t *testing.T) {
	t.Parallel()
	f := startFixture(t, 1, admin.Config{})
	ignoredURL, _ := f.startIgnoredNode()
	client, err := api.NewClient([]string{ignoredURL, f.adminURLs[1]}, apiKey, nil)
	require.NoError(t, err)
	manifest, err := client.WriteBackup(t.Context(), io.Discard)
	require.NoError(t, err)
	require.Equal(t, 2, manifest.ShardCount)
}

func TestReplacementThatTheClusterIgnoresRemovesNoNode(t *testing.T) {
	t.Parallel()
	f := startFixture(t, 5, admin.Config{})
	_, address := f.startIgnoredNode()
	require.NoError(t, f.GetNode(5).Close())
	ctx, cancel := context.WithTimeout(t.Context(), 5*time.Second)
	defer cancel()
	_, err := f.newClient().ReplaceNode(ctx, "5", "9", api.Member{Address: address})
	require.Error(t, err)
	member := f.GetNode(1).GetReplication().ListMembers()[4]
	require.True(t, member.ID == 5 && !member.Leaving, "the removal of node 5 has begun")
}

func TestRemovedNodeHandsOverItsSockets(t *testing.T) {
	t.Parallel()
	f := startFixture(t, 4, admin.Config{})
	peer := f.Connect(4, f.NewHello("call", token.RoleField))
	peer.WaitForGrant(func(grant *wire.Grant) bool { return grant != nil })
	_, err := f.newClient().RemoveNode(t.Context(), "4")
	require.NoError(t, err)
	require.Contains(t, peer.ReceiveError().Message, "shutting down")
}

func TestClusterCommandsSkipNodesThatAreNoMembers(t *testing.T) {
	t.Parallel()
	f := startFixture(t, 4, admin.Config{})
	ignoredURL, _ := f.startIgnoredNode()
	address := f.GetNode(4).GetReplication().ListMembers()[3].Address
	newClient := func(urls ...string) *api.Client {
		client, err := api.NewClient(urls, apiKey, nil)
		require.NoError(t, err)
		return client
	}
	_, err := newClient(f.adminURLs[1]).RemoveNode(t.Context(), "4")
	require.NoError(t, err)
	testsupport.WaitUntil(t, "node 4 knows of its removal", func() bool {
		return len(f.GetNode(4).GetReplication().ListMembers()) == 3
	})

	_, err = newClient(f.adminURLs[4], ignoredURL).FetchClusterStatus(t.Context())
	require.ErrorContains(t, err, "node 4 is no longer a member")
	cluster, err := newClient(f.adminURLs[4], ignoredURL, f.adminURLs[1]).FetchClusterStatus(t.Context())
	require.NoError(t, err)
	require.EqualValues(t, 1, cluster.Node)

	client := newClient(f.adminURLs[4], f.adminURLs[1])
	recorder := &changeRecorder{RoundTripper: client.HTTPClient.Transport}
	client.HTTPClient.Transport = recorder
	_, err = client.AddNode(t.Context(), "4", api.Member{Address: address})
	require.NoError(t, err)
	require.Equal(t, f.adminURLs[1]+"/v1/cluster/nodes/4", recorder.urls[0])
}

// changeRecorder records the URL of each request other than a GET.
type changeRecorder struct {
	http.RoundTripper
	urls []string
}

func (r *changeRecorder) RoundTrip(request *http.Request) (*http.Response, error) {
	if request.Method != http.MethodGet {
		r.urls = append(r.urls, request.URL.String())
	}
	return r.RoundTripper.RoundTrip(request)
}

func TestConcurrentDrainsLeaveANode(t *testing.T) {
	t.Parallel()
	f := startFixture(t, 2, admin.Config{})
	client := f.newClient()
	var requests sync.WaitGroup
	for _, id := range []string{"1", "2"} {
		requests.Go(func() {
			if _, err := api.Call[struct{}](t.Context(), client, http.MethodPut, "/v1/cluster/nodes/"+id+"/drain", nil); err != nil {
				assert.ErrorContains(t, err, "no other node is ready")
			}
		})
	}
	requests.Wait()
	require.False(t, f.GetNode(1).IsDraining() && f.GetNode(2).IsDraining())
}

func TestProbesAnswerWhileTheLogCannotBeOpened(t *testing.T) {
	t.Parallel()
	f := startFixture(t, 1, admin.Config{})
	server, url := f.newServer(admin.Config{})
	config := f.configureIgnoredNode()
	config.FS = errorfs.Wrap(config.FS, errorfs.InjectorFunc(func(errorfs.Op) error {
		<-t.Context().Done()
		return nil
	}))
	var start sync.WaitGroup
	t.Cleanup(start.Wait)
	start.Go(func() {
		if node, err := server.StartSignaling(config); assert.NoError(t, err) {
			assert.NoError(t, node.Close())
		}
	})
	for path, expected := range map[string]int{"/livez": http.StatusOK, "/readyz": http.StatusServiceUnavailable} {
		request, err := http.NewRequestWithContext(t.Context(), http.MethodGet, url+path, nil)
		require.NoError(t, err)
		response, err := f.newClient().HTTPClient.Do(request)
		require.NoError(t, err)
		require.NoError(t, response.Body.Close())
		require.Equal(t, expected, response.StatusCode, path)
	}
}
