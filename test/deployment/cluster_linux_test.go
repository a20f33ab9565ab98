package deployment

import (
	"crypto/tls"
	"fmt"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	atomicfile "github.com/natefinch/atomic"
	"github.com/stretchr/testify/require"

	"github.com/galewright/galewright/internal/server/admin/api"
	"github.com/galewright/galewright/internal/server/keys"
)

// cluster is an operator's directory and the nodes that run from copies of its output.
type cluster struct {
	t         *testing.T
	directory string
	nodes     []*node
	// proxyURL, if set, replaces the nodes' own URLs and their TLS for peers.
	proxyURL string
	// operator holds the files of the operator's directory at the last call of distributeFiles.
	operator atomic.Pointer[operatorCredentials]
}

type operatorCredentials struct {
	tls *tls.Config
	api *api.Client
}

type node struct {
	cluster               *cluster
	kind, host, directory string
	id                    int
	process               *exec.Cmd
}

func startCluster(t *testing.T) *cluster { return startClusterBehindProxy(t, "") }

func skipUnlessEnabled(t *testing.T) {
	if os.Getenv(enableVariable) == "" {
		t.Skip("set", enableVariable+"=1 to run the production commands in a network namespace")
	}
}

func startClusterBehindProxy(t *testing.T, proxyURL string) *cluster {
	skipUnlessEnabled(t)
	c := &cluster{t: t, directory: t.TempDir(), proxyURL: proxyURL}
	for index := range *signalingCount {
		c.addNode("signaling", index+1)
	}
	for index := range *relayCount {
		c.addNode("relay", index+1)
	}
	c.generateFiles()
	for _, n := range c.nodes {
		n.start()
	}
	for _, n := range c.nodes {
		n.waitUntilReady()
	}
	return c
}

func (c *cluster) addNode(kind string, id int) *node {
	n := &node{cluster: c, kind: kind, id: id, host: fmt.Sprint("10.1.0.", len(c.nodes)+1), directory: c.t.TempDir()}
	c.nodes = append(c.nodes, n)
	c.t.Cleanup(func() {
		n.killProcess()
		if c.t.Failed() {
			log := n.readLog()
			c.t.Logf("end of the log of %s:\n%s", n.getName(), log[max(0, len(log)-1500):])
		}
	})
	return n
}

func (c *cluster) generateFiles() {
	entries := map[string]string{}
	for _, n := range c.nodes {
		entries[n.kind] += fmt.Sprintf("{id: %d, host: %s},", n.id, n.host)
	}
	content := fmt.Sprintf(`cluster-id: test
signaling: {settings: {data-dir: data, insecure-clients: %t}, nodes: [%s]}
relay: {settings: {trusted-network: 10.0.0.0/8}, nodes: [%s]}
`, c.proxyURL != "", entries["signaling"], entries["relay"])
	// An earlier release refuses this key.
	if entries["sfu"] != "" {
		content += "sfu: {nodes: [" + entries["sfu"] + "]}\n"
	}
	require.NoError(c.t, os.WriteFile(filepath.Join(c.directory, "cluster.yaml"), []byte(content), 0o600))
	c.runCommand("generate", "cluster.yaml")
	c.distributeFiles()
}

func (c *cluster) runCommand(arguments ...string) string {
	command := exec.Command(os.Getenv(binaryVariable), arguments...)
	command.Dir = c.directory
	output, err := command.CombinedOutput()
	require.NoError(c.t, err, "%s", output)
	return string(output)
}

// distributeFiles updates one node after another, and then the operator.
func (c *cluster) distributeFiles() {
	var adminURLs []string
	for _, n := range c.nodes {
		n.updateFiles()
		if n.kind == "signaling" {
			adminURLs = append(adminURLs, n.getAdminURL())
		}
	}
	authorities, err := keys.ReadAuthorities(filepath.Join(c.directory, "operator", "ca.pem"))
	require.NoError(c.t, err)
	credentials := &operatorCredentials{tls: &tls.Config{RootCAs: authorities.BuildPool()}}
	credentials.api, err = api.NewClient(adminURLs, c.readSecret("admin-key"), credentials.tls.Clone())
	require.NoError(c.t, err)
	c.operator.Store(credentials)
}

func (c *cluster) readSecret(kind string) string {
	secret, err := keys.ReadSecret(filepath.Join(c.directory, "operator", kind+".secret"))
	require.NoError(c.t, err)
	return secret
}

func (n *node) getName() string       { return fmt.Sprintf("%s-%d", n.kind, n.id) }
func (n *node) getConfigPath() string { return filepath.Join(n.directory, "config.yaml") }
func (n *node) getLogPath() string    { return filepath.Join(n.directory, "log") }

func (n *node) getAdminURL() string {
	return "https://" + n.host + map[string]string{"signaling": ":7403", "relay": ":7404", "sfu": ":7406"}[n.kind]
}

func (n *node) readLog() string {
	content, _ := os.ReadFile(n.getLogPath()) // A node that never started has no log.
	return string(content)
}

// updateFiles copies the generated directory, and waits until a running node has logged its fingerprint.
func (n *node) updateFiles() {
	t := n.cluster.t
	paths, err := filepath.Glob(filepath.Join(n.cluster.directory, "nodes", n.getName(), "*"))
	require.NoError(t, err)
	for _, path := range paths {
		content, err := os.ReadFile(path)
		require.NoError(t, err)
		require.NoError(
			t,
			atomicfile.WriteFile(filepath.Join(n.directory, filepath.Base(path)), strings.NewReader(string(content))),
		)
	}
	if n.process == nil {
		return
	}
	require.NoError(t, n.process.Process.Signal(syscall.SIGHUP))
	_, fingerprint, found := strings.Cut(
		n.cluster.runCommand(n.kind, "--check", "--config", n.getConfigPath()), "fingerprint: ",
	)
	require.True(t, found)
	waitUntil(
		t, n.getName()+" has reloaded",
		func() bool { return strings.Contains(n.readLog(), strings.TrimSpace(fingerprint)) },
	)
}

func (n *node) start(flags ...string) {
	log, err := os.OpenFile(n.getLogPath(), os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600)
	require.NoError(n.cluster.t, err)
	defer log.Close()
	process := exec.Command(os.Getenv(binaryVariable), n.kind, "--config", n.getConfigPath())
	process.Args = append(process.Args, flags...)
	process.Stderr, process.SysProcAttr = log, &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
	require.NoError(n.cluster.t, process.Start())
	n.process = process
}

func (n *node) killProcess() {
	if n.process != nil {
		_, _ = n.process.Process.Kill(), n.process.Wait() // Both report only the expected exit.
	}
}

// restart follows docs/operations.md: SIGTERM, a clean exit, a start, and a wait for readiness.
func (n *node) restart() {
	t := n.cluster.t
	stoppedAt := time.Now()
	require.NoError(t, n.process.Process.Signal(syscall.SIGTERM))
	require.NoError(t, n.process.Wait(), "exit of %s", n.getName())
	require.NotContains(t, n.readLog(), "drain timed out")
	exitedAt := time.Now()
	n.start()
	n.waitUntilReady()
	t.Logf("%s: SIGTERM at %s, exit after %v, ready after another %v", n.getName(), stoppedAt.Format(timeLayout),
		exitedAt.Sub(stoppedAt).Round(time.Millisecond), time.Since(exitedAt).Round(time.Millisecond))
}

func (n *node) waitUntilReady() {
	waitUntil(
		n.cluster.t, n.getName()+" is ready", func() bool { return n.fetchStatusCode("/readyz", "") == http.StatusOK },
	)
}

// fetchStatusCode sends a GET request on a new connection to the admin listener. It returns 0 if that fails.
func (n *node) fetchStatusCode(path, apiKey string) int {
	request, err := http.NewRequestWithContext(n.cluster.t.Context(), http.MethodGet, n.getAdminURL()+path, nil)
	require.NoError(n.cluster.t, err)
	request.Header.Set("Authorization", "Bearer "+apiKey)
	transport := &http.Transport{TLSClientConfig: n.cluster.operator.Load().tls, DisableKeepAlives: true}
	response, err := transport.RoundTrip(request)
	if err != nil {
		return 0
	}
	defer response.Body.Close()
	return response.StatusCode
}
