package deployment

import (
	"crypto/tls"
	"fmt"
	"net/http"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/galewright/galewright/client"
	"github.com/galewright/galewright/internal/server/admin/api"
	"github.com/galewright/galewright/internal/server/provision"
)

func TestRollingRestartStallsNoSession(t *testing.T) {
	c := startCluster(t)
	calls := c.startCalls("before", *sessionCount)
	for _, n := range c.nodes {
		n.restart()
	}
	verifyUninterrupted(t, append(calls, c.startCalls("after", 2)...))
}

func TestRotationOfAllSecretsDropsNoCall(t *testing.T) {
	c := startCluster(t)
	calls := c.startCalls("before", *sessionCount)
	oldOperator, oldKeys := c.operator.Load(), c.readAdminKeys()
	oldToken, err := oldOperator.api.CreateToken(t.Context(), "old", api.TokenRequest{Role: "field"})
	require.NoError(t, err)

	for _, phase := range []string{"add", "promote", "retire"} {
		arguments := []string{"rotate", "cluster.yaml", phase}
		for _, kind := range provision.Kinds {
			arguments = append(arguments, string(kind))
		}
		c.runCommand(arguments...)
		// Open connections hide a wrong certificate. A restart forces handshakes with all nodes of the previous phase.
		for _, n := range []*node{c.nodes[0], c.nodes[*signalingCount]} {
			n.updateFiles()
			n.restart()
		}
		c.distributeFiles()
		calls = append(calls, c.startCalls(phase, 2)...)
	}
	// The peers of this node reconnect with tokens whose key is retired, and must fetch new ones.
	c.nodes[1].restart()
	verifyUninterrupted(t, calls)

	newKeys := c.readAdminKeys()
	for _, n := range c.nodes {
		require.Equal(t, http.StatusUnauthorized, n.fetchStatusCode("/debug/pprof/", oldKeys[n.kind]))
		require.Equal(t, http.StatusOK, n.fetchStatusCode("/debug/pprof/", newKeys[n.kind]))
	}
	for _, n := range c.nodes[:*signalingCount] {
		_, err := tls.Dial("tcp", n.host+":7400", oldOperator.tls)
		require.ErrorContains(t, err, "unknown authority")
		n.waitForRefusal(oldToken.Token)
	}
}

func TestAddedSignalingNodeGetsRelaysWithoutTheirRestart(t *testing.T) {
	c := startCluster(t)
	calls := c.startCalls("before", *sessionCount)
	members := c.operator.Load().api
	added := c.addNode("signaling", *signalingCount+1)
	c.generateFiles()
	added.start()
	_, err := members.AddNode(t.Context(), fmt.Sprint(added.id), api.Member{Address: added.host + ":7401"})
	require.NoError(t, err)
	added.waitUntilReady()

	addedAPI, err := api.NewClient(
		[]string{added.getAdminURL()}, c.readSecret("admin-key"), c.operator.Load().tls.Clone(),
	)
	require.NoError(t, err)
	waitUntil(t, "the added node knows every relay", func() bool {
		status, err := addedAPI.InspectCluster(t.Context())
		return err == nil && len(status.Relays) == *relayCount
	})
	verifyUninterrupted(t, calls)
}

// readAdminKeys returns the key in use for each kind of node.
func (c *cluster) readAdminKeys() map[string]string {
	return map[string]string{"signaling": c.readSecret("admin-key"), "relay": c.readSecret("relay-admin-key")}
}

func (n *node) waitForRefusal(token string) {
	t := n.cluster.t
	session, err := client.Connect(t.Context(), client.Config{
		URLs: []string{"wss://" + n.host + ":7400"}, TLS: n.cluster.operator.Load().tls,
		Token: client.StaticToken(token), Store: client.NewDirectoryStore(t.TempDir()),
	})
	require.NoError(t, err)
	defer session.Close()
	waitUntil(
		t, n.getName()+" refuses the token",
		func() bool { return session.GetStatus().Reason == client.ReasonUnauthorized },
	)
}
