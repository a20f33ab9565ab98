package signaling_test

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net"
	"net/http"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/galewright/galewright/internal/harness/signalingtest"
	"github.com/galewright/galewright/internal/harness/testsupport"
	"github.com/galewright/galewright/internal/server/mesh"
	"github.com/galewright/galewright/internal/server/signaling"
	"github.com/galewright/galewright/internal/server/signaling/nodewire"
	"github.com/galewright/galewright/internal/server/tcp"
	"github.com/galewright/galewright/internal/wire"
	"github.com/galewright/galewright/internal/wire/token"
)

// breakableLinks dials mesh connections, except between one pair of nodes.
type breakableLinks struct {
	mutex  sync.Mutex
	broken [2]mesh.NodeID
	conns  map[[2]mesh.NodeID][]net.Conn
}

func (b *breakableLinks) configureNode(config *signaling.Config) {
	config.Dial = func(ctx context.Context, address string) (net.Conn, error) {
		b.mutex.Lock()
		defer b.mutex.Unlock()
		for _, member := range config.Members {
			pair := [2]mesh.NodeID{min(config.ID, member.ID), max(config.ID, member.ID)}
			if member.Address == address && pair != b.broken {
				conn, err := tcp.Dial(ctx, address)
				if err == nil {
					b.conns[pair] = append(b.conns[pair], conn)
				}
				return conn, err
			}
		}
		return nil, errors.New("the link is broken")
	}
}

func (b *breakableLinks) breakLink(first, second mesh.NodeID) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.broken = [2]mesh.NodeID{min(first, second), max(first, second)}
	for _, conn := range b.conns[b.broken] {
		conn.Close()
	}
}

// findSessionLedBy waits for balance, and returns the ID of a session whose shard node id leads.
func findSessionLedBy(t *testing.T, cluster *signalingtest.Cluster, id mesh.NodeID) string {
	replication := cluster.GetNode(id).GetReplication()
	testsupport.WaitUntil(t, "the cluster is balanced", func() bool { return replication.GetStatus().Balanced })
	for index := 0; ; index++ {
		if sessionID := fmt.Sprint("session-", index); cluster.WaitForLeader(id, sessionID) == id {
			return sessionID
		}
	}
}

func TestJoinCrossesBrokenLinkToTheAdmissionLeader(t *testing.T) {
	t.Parallel()
	links := &breakableLinks{conns: map[[2]mesh.NodeID][]net.Conn{}}
	cluster := signalingtest.Start(t, 3, links.configureNode)
	findSessionLedBy(t, cluster, 1)
	admissionLeader := cluster.WaitForShardLeader(1, nodewire.AdmissionShard)
	separated, _ := listOtherNodes(admissionLeader)
	sessionID := findSessionLedBy(t, cluster, separated)

	links.breakLink(admissionLeader, separated)
	brokenAt := time.Now()
	field, _ := cluster.JoinSession(sessionID, admissionLeader, separated)
	t.Log("joined after", time.Since(brokenAt))
	require.EqualValues(t, 1, field.Grant.Epoch)
	testsupport.WaitUntil(t, "one link is forwarded", func() bool {
		return cluster.GetNode(separated).CountForwardedLinks() == 1
	})
}

func TestNodeWithoutRelaysHandsOverItsShardsAndIsNotReady(t *testing.T) {
	t.Parallel()
	cluster := signalingtest.Start(t, 3)
	sessionID := findSessionLedBy(t, cluster, 1)
	cluster.StartRelay("relay", 1)
	testsupport.WaitUntil(t, "node 1 has handed over", func() bool {
		return !cluster.GetNode(1).IsReady() && cluster.WaitForLeader(1, sessionID) != 1
	})
	_, expert := cluster.JoinSession(sessionID, 1, 1)
	require.Equal(t, "relay", expert.PathConfigs[2].GetRelayId())
}

func TestEndpointsNeedNoToken(t *testing.T) {
	t.Parallel()
	cluster := signalingtest.Start(t, 1)
	relay := cluster.StartRelay("relay")
	url := strings.NewReplacer("ws://", "http://", wire.SocketPath, wire.EndpointsPath).Replace(cluster.GetURL(1))
	request, err := http.NewRequestWithContext(t.Context(), http.MethodGet, url, nil)
	require.NoError(t, err)
	endpoints := fetchEndpoints(t, request)
	require.Equal(t, []string{cluster.GetURL(1)}, endpoints.NodeURLs)
	relayURLs := slices.Concat(relay.ListSTUNURLs(), relay.ListTURNURLs())
	require.Equal(t, []wire.RelayEndpoint{{URLs: relayURLs}}, endpoints.Relays)
	require.Empty(t, endpoints.TokenStatus)

	for expected, bearer := range map[string]string{
		"valid":         cluster.IssueToken("session", token.RoleField, time.Now()),
		"expired":       cluster.IssueToken("session", token.RoleField, time.Now().Add(-48*time.Hour)),
		"not_yet_valid": cluster.IssueToken("session", token.RoleField, time.Now().Add(48*time.Hour)),
		"invalid":       "text",
	} {
		request.Header.Set("Authorization", "Bearer "+bearer)
		require.Equal(t, expected, fetchEndpoints(t, request).TokenStatus)
	}
}

func fetchEndpoints(t *testing.T, request *http.Request) (endpoints wire.Endpoints) {
	response, err := http.DefaultClient.Do(request)
	require.NoError(t, err)
	defer response.Body.Close()
	require.NoError(t, json.NewDecoder(response.Body).Decode(&endpoints))
	require.Equal(t, "*", response.Header.Get("Access-Control-Allow-Origin"))
	return endpoints
}
