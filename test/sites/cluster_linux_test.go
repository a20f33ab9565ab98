package sites

import (
	"crypto/tls"
	"encoding/json"
	"fmt"
	"io"
	"net"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/golang-jwt/jwt/v5"
	"github.com/stretchr/testify/require"

	"github.com/galewright/galewright/internal/server/keys"
)

const signalingCount, relayCount = 3, 2

// The clusters are shared by the tests, and start at their first use.
var (
	ipv4Cluster      = &cluster{number: 1, relayHasIPv4: true}
	dualStackCluster = &cluster{number: 2, relayHasIPv4: true, relayHasIPv6: true}
	ipv6RelayCluster = &cluster{number: 3, relayHasIPv6: true}
	staleKeyCluster  = &cluster{number: 4, relayHasIPv4: true, firstNodeLacksKey: true}
	replacedCluster  = &cluster{number: 5, relayHasIPv4: true}
)

// Sets of nftables that hold the IPv4 addresses of the nodes of the first four clusters.
const (
	signalingAddresses = "{ 11.0.1.0/29, 11.0.2.0/29, 11.0.3.0/29, 11.0.4.0/29 }"
	relayAddresses     = "{ 11.0.1.8/29, 11.0.2.8/29, 11.0.3.8/29, 11.0.4.8/29 }"
)

type cluster struct {
	number                                        int
	relayHasIPv4, relayHasIPv6, firstNodeLacksKey bool

	startOnce sync.Once
	isReady   bool
	// Both maps are indexed by the name of a node's directory.
	adminAddresses map[string]string
	processes      map[string]*exec.Cmd
}

func (c *cluster) getPath(name string) string {
	return filepath.Join(workDirectory, fmt.Sprint("cluster-", c.number), name)
}

func (c *cluster) getNodeURL(id int) string {
	return fmt.Sprintf("wss://s%d.c%d.example.test", id, c.number)
}

func (c *cluster) requireStarted(t *testing.T) {
	c.startOnce.Do(func() {
		c.adminAddresses = c.generateFiles(t)
		c.processes = map[string]*exec.Cmd{}
		for name := range c.adminAddresses {
			c.restartNode(t, name)
		}
		c.waitUntilReady(t)
		c.isReady = true
	})
	require.True(t, c.isReady, "cluster %d failed to start", c.number)
}

// restartNode kills the node's process, if it has one, and starts another with flags.
func (c *cluster) restartNode(t *testing.T, name string, flags ...string) {
	c.stopNode(name)
	c.startNode(t, name, exec.Command(binaryPath), flags)
}

func (c *cluster) stopNode(name string) {
	if previous := c.processes[name]; previous != nil {
		_, _ = previous.Process.Kill(), previous.Wait() // Both report only the expected exit.
	}
}

// startNode appends the node's arguments to command, whose last one is binaryPath.
func (c *cluster) startNode(t *testing.T, name string, command *exec.Cmd, flags []string) {
	kind, _, _ := strings.Cut(name, "-")
	command.Args = slices.Concat(command.Args, []string{kind, "--config", c.getPath("nodes/" + name + "/config.yaml"), "--log-level", "error"}, flags)
	command.Stderr = os.Stderr
	require.NoError(t, command.Start())
	c.processes[name] = command
}

func (c *cluster) waitUntilReady(t *testing.T) {
	for name := range c.adminAddresses {
		waitUntil(t, time.Minute, name+" is ready", func() bool { return c.checkReadiness(t, name) == nil })
	}
}

// checkReadiness returns the cause for which the node called name is not ready.
func (c *cluster) checkReadiness(t *testing.T, name string) error {
	authorities, err := keys.ReadAuthorities(c.getPath("operator/ca.pem"))
	require.NoError(t, err)
	transport := &http.Transport{TLSClientConfig: &tls.Config{RootCAs: authorities.BuildPool()}, DisableKeepAlives: true}
	response, err := (&http.Client{Transport: transport}).Get("https://" + c.adminAddresses[name] + "/readyz")
	if err != nil {
		return err
	}
	defer response.Body.Close()
	if body, _ := io.ReadAll(response.Body); response.StatusCode != http.StatusOK {
		return fmt.Errorf("status %d: %s", response.StatusCode, body)
	}
	return nil
}

// generateFiles returns the admin address of each node, by the name of its directory.
func (c *cluster) generateFiles(t *testing.T) map[string]string {
	type object = map[string]any
	var signalingNodes, relayNodes []object
	adminAddresses := map[string]string{}
	for id := 1; id <= signalingCount; id++ {
		host, name := fmt.Sprintf("11.0.%d.%d", c.number, id), strings.TrimPrefix(c.getNodeURL(id), "wss://")
		registerName(name, host)
		settings := object{"listen": host + ":443", "advertise-url": c.getNodeURL(id), "data-dir": "data"}
		signalingNodes = append(signalingNodes, object{
			"id": id, "host": host, "public-host": name, "settings": settings,
		})
		adminAddresses[fmt.Sprint("signaling-", id)] = host + ":7403"
	}
	for id := 1; id <= relayCount; id++ {
		host, name := fmt.Sprintf("11.0.%d.%d", c.number, 10+id), fmt.Sprintf("r%d.c%d.example.test", id, c.number)
		var hosts, listeners []string
		if c.relayHasIPv4 {
			hosts = append(hosts, host)
		}
		if c.relayHasIPv6 {
			hosts = append(hosts, fmt.Sprintf("2a00:aaaa:0:%d::%d", c.number, id))
		}
		for _, publicHost := range hosts {
			listeners = append(listeners, net.JoinHostPort(publicHost, "3478"))
		}
		registerName(name, hosts...)
		relayNodes = append(relayNodes, object{"id": id, "host": host, "public-host": name, "settings": object{
			"listen": listeners, "advertise": hosts,
			"listen-tcp": listeners[0], "listen-tls": net.JoinHostPort(hosts[0], "443"),
		}})
		adminAddresses[fmt.Sprint("relay-", id)] = host + ":7404"
		namespace{t: t}.runScript("ip address add 2a00:aaaa:0:%d::%d dev lo", c.number, id)
	}
	content, err := json.Marshal(object{
		"cluster-id": "sites", "signaling": object{"nodes": signalingNodes}, "relay": object{"nodes": relayNodes},
	})
	require.NoError(t, err)
	require.NoError(t, os.Mkdir(c.getPath(""), 0o700))
	require.NoError(t, os.WriteFile(c.getPath("cluster.yaml"), content, 0o600))
	namespace{t: t}.runScript("ip address add 11.0.%d.1/24 dev lo; cd %s; %s generate cluster.yaml",
		c.number, c.getPath(""), binaryPath)
	if c.firstNodeLacksKey {
		otherSecret := []byte(strings.Repeat("0123456789abcdef", 4))
		require.NoError(t, os.WriteFile(c.getPath("nodes/signaling-1/token-key-1.secret"), otherSecret, 0o600))
	}
	return adminAddresses
}

// issueToken acts as an application's backend whose clock is 10 s ahead.
func (c *cluster) issueToken(t *testing.T, sessionID, role string) string {
	secret, err := keys.ReadSecret(c.getPath("operator/token-key.secret"))
	require.NoError(t, err)
	issuedAt := time.Now().Unix() + 10
	unsigned := jwt.NewWithClaims(jwt.SigningMethodHS256, jwt.MapClaims{
		"sid": sessionID, "role": role, "iat": issuedAt, "nbf": issuedAt, "exp": issuedAt + 3600,
	})
	unsigned.Header["kid"] = "1"
	signed, err := unsigned.SignedString([]byte(secret))
	require.NoError(t, err)
	return signed
}
