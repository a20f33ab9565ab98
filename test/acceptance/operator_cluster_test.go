package acceptance

import (
	"crypto/rand"
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/galewright/galewright/internal/harness/testsupport"
	"github.com/galewright/galewright/internal/server/admin/api"
)

const (
	operatorShardCount = 12
	// operatorSlotCount is the number of signaling nodes for which addresses are reserved.
	operatorSlotCount = 8
)

// nodeAddresses are the listeners of one signaling node.
type nodeAddresses struct{ client, mesh, relay, admin string }

// operatorCluster consists of production commands, and is changed only through the operator's commands.
type operatorCluster struct {
	t *testing.T
	// keyPath holds the API key, which is also the token key.
	keyPath, key string
	slots        []nodeAddresses
	// members has the --member values of the initial nodes.
	members   map[int]string
	processes map[int]*process
}

func reserveSlots(t *testing.T) (slots []nodeAddresses) {
	for range operatorSlotCount {
		slots = append(slots, nodeAddresses{
			client: testsupport.ReserveAddress(t), mesh: testsupport.ReserveAddress(t),
			relay: testsupport.ReserveAddress(t), admin: testsupport.ReserveAddress(t),
		})
	}
	return slots
}

// startOperatorCluster starts nodes 1 to 5 in the first slots, and two relays that dial every slot.
func startOperatorCluster(t *testing.T) *operatorCluster {
	c := &operatorCluster{
		t: t, keyPath: filepath.Join(t.TempDir(), "key"), key: rand.Text() + rand.Text(),
		slots: reserveSlots(t), members: map[int]string{}, processes: map[int]*process{},
	}
	require.NoError(t, os.WriteFile(c.keyPath, []byte(c.key+"\r\n"), 0o600))
	for index, slot := range c.slots[:5] {
		c.members[index+1] = fmt.Sprint(index+1, "=", slot.mesh)
	}
	for id := range c.members {
		c.startNode(id, c.slots[id-1], "--bootstrap")
	}
	var controlAddresses []string
	for _, slot := range c.slots {
		controlAddresses = append(controlAddresses, slot.relay)
	}
	for _, id := range []string{"relay-1", "relay-2"} {
		startProcess(
			t, nil, "relay", "--id", id, "--listen", "127.0.0.1:0", "--listen-tcp", "127.0.0.1:0", "--insecure-nodes",
			"--signaling", strings.Join(controlAddresses, ","),
		)
	}
	c.waitForCluster(
		"the cluster is ready",
		func(cluster api.Cluster) bool { return cluster.Ready && cluster.Balanced && len(cluster.Relays) == 2 },
	)
	return c
}

// startNode starts a signaling node on an empty disk.
func (c *operatorCluster) startNode(id int, slot nodeAddresses, args ...string) {
	for memberID, member := range c.members {
		if memberID != id {
			args = append(args, "--member", member)
		}
	}
	c.processes[id] = startProcess(c.t, nil, append([]string{
		"signaling",
		"--id",
		fmt.Sprint(id),
		"--cluster-id",
		c.key[:8],
		"--member",
		fmt.Sprint(id, "=", slot.mesh),
		"--data-dir",
		c.t.TempDir(),
		"--shards",
		fmt.Sprint(operatorShardCount),
		"--token-key",
		"1=" + c.keyPath,
		"--admin-key",
		c.keyPath,
		"--advertise-url",
		"ws://" + slot.client,
		"--listen",
		slot.client,
		"--listen-mesh",
		slot.mesh,
		"--listen-relay",
		slot.relay,
		"--listen-admin",
		slot.admin,
		"--insecure-clients",
		"--insecure-nodes",
		"--insecure-admin",
	}, args...)...)
}

// newClient returns a client of node 1.
func (c *operatorCluster) newClient() *api.Client {
	client, err := api.NewClient([]string{"http://" + c.slots[0].admin}, c.key, nil)
	require.NoError(c.t, err)
	return client
}

func (c *operatorCluster) waitForCluster(description string, condition func(api.Cluster) bool) (cluster api.Cluster) {
	client := c.newClient()
	waitUntil(c.t, description, func() bool {
		var err error
		cluster, err = client.InspectCluster(c.t.Context())
		return err == nil && condition(cluster)
	})
	return cluster
}

func (c *operatorCluster) startCommand(args ...string) *process {
	return startProcess(
		c.t,
		[]string{"GALEWRIGHT_ADMIN_URL=http://" + c.slots[0].admin, "GALEWRIGHT_API_KEY_FILE=" + c.keyPath},
		args...)
}

// runJSONCommand runs a command that must succeed, and decodes its output.
func runJSONCommand[Result any](c *operatorCluster, args ...string) (result Result) {
	c.t.Helper()
	command := c.startCommand(append(args, "--json")...)
	command.requireExit(0, "{")
	require.NoError(c.t, json.Unmarshal([]byte(command.readOutput()), &result))
	return result
}
