package provision

import (
	"cmp"
	"crypto/x509"
	"fmt"
	"maps"
	"net"
	"slices"

	"go.yaml.in/yaml/v3"

	"github.com/galewright/galewright/internal/server/daemon"
	"github.com/galewright/galewright/internal/server/settings"
)

// The admin ports differ, so that nodes of all kinds can share a host.
const (
	signalingAdminPort = "7403"
	relayAdminPort     = "7404"
	sfuAdminPort       = "7406"
)

// node is the directory of one node while it is built.
type node struct {
	name   string
	kind   daemon.Kind
	entry  nodeEntry
	group  *nodeGroup
	ring   *keyring
	values settings.Values
	// files maps file names to their content.
	files map[string]string
	// replacedKinds holds the secrets for which the cluster file names the operator's own.
	replacedKinds []Kind
}

func newNode(kind daemon.Kind, groupName string, group *nodeGroup, entry nodeEntry, ring *keyring) *node {
	n := &node{
		name: fmt.Sprintf("%s-%d", groupName, entry.ID), kind: kind, entry: entry, group: group, ring: ring,
		values: settings.Values{}, files: map[string]string{},
	}
	maps.Copy(n.values, group.Settings)
	if entry.Region != "" {
		n.values["region"] = yaml.Node{Kind: yaml.ScalarNode, Value: entry.Region}
	}
	maps.Copy(n.values, entry.Settings)
	return n
}

func (t *topology) buildNodes(ring *keyring) []*node {
	var nodes []*node
	var members, controlAddresses, sfuControlAddresses []string
	for _, entry := range t.Signaling.Nodes {
		n := newNode(daemon.Signaling, "signaling", &t.Signaling, entry, ring)
		n.setSignalingDefaults(t.ClusterID)
		n.setShardCount(ring)
		n.setStorage(t.Storage)
		member := fmt.Sprintf("%d=%s", entry.ID, n.joinListenerPort(entry.Host, "listen-mesh"))
		if entry.Zone != "" {
			member += "@" + entry.Zone
		}
		nodes, members = append(nodes, n), append(members, member)
		controlAddresses = append(controlAddresses, n.joinListenerPort(entry.Host, "listen-relay"))
		if len(t.SFU.Nodes) > 0 {
			n.setDefault("listen-sfu", n.getListenAddress(daemon.SFUControlPort))
			sfuControlAddresses = append(sfuControlAddresses, n.joinListenerPort(entry.Host, "listen-sfu"))
		}
	}
	for _, n := range nodes {
		n.setDefault("member", members...)
	}
	for _, entry := range t.Relay.Nodes {
		n := newNode(daemon.Relay, "relay", &t.Relay, entry, ring)
		n.setRelayDefaults(controlAddresses)
		nodes = append(nodes, n)
	}
	for _, entry := range t.SFU.Nodes {
		n := newNode(daemon.SFU, "sfu", &t.SFU, entry, ring)
		n.setDefault("id", n.name)
		n.setDefault("signaling", sfuControlAddresses...)
		n.setStorage(storage{Location: t.Storage.Location, Endpoint: t.Storage.Endpoint})
		if entry.Zone != "" {
			n.setDefault("zone", entry.Zone)
		}
		n.setDefault("listen-admin", n.getListenAddress(sfuAdminPort))
		n.addSecrets("admin-key", kindRelayAdminKey)
		nodes = append(nodes, n)
	}
	return nodes
}

func (n *node) setSignalingDefaults(clusterID string) {
	n.setDefault("id", fmt.Sprint(n.entry.ID))
	n.setDefault("cluster-id", clusterID)
	n.setDefault("bootstrap", "true")
	n.setDefault("data-dir", "/var/lib/galewright/"+n.name)
	if n.entry.PublicHost == "" {
		n.setDefault("listen", n.getListenAddress(daemon.ClientPort))
	} else {
		n.setDefault("listen", ":"+daemon.ClientPort)
	}
	n.setDefault("listen-mesh", n.getListenAddress(daemon.MeshPort))
	n.setDefault("listen-relay", n.getListenAddress(daemon.RelayControlPort))
	n.setDefault("listen-admin", n.getListenAddress(signalingAdminPort))
	if !n.isEnabled("insecure-clients") {
		n.setDefault("advertise-url", "wss://"+n.joinListenerPort(n.entry.getPublicHost(), "listen"))
		n.setDefault("tls-cert", publicCertificateFile)
	}
	for _, kind := range []Kind{kindTokenKey, kindAdminKey, kindReadOnlyKey, kindWebhookSecret} {
		n.addSecrets(string(kind), kind)
	}
}

func (n *node) setRelayDefaults(controlAddresses []string) {
	n.setDefault("id", n.name)
	n.setDefault("signaling", controlAddresses...)
	if n.entry.Zone != "" {
		n.setDefault("zone", n.entry.Zone)
	}
	n.setDefault("listen-tcp", n.getListenAddress(daemon.TURNPort))
	n.setDefault("listen-admin", n.getListenAddress(relayAdminPort))
	if isIPAddress(n.entry.Host) {
		n.setDefault("listen", n.getListenAddress(daemon.TURNPort))
	}
	n.setDefault("advertise", n.entry.getPublicHost())
	if !isIPAddress(n.entry.getPublicHost()) {
		n.setDefault("tls-hostname", n.entry.getPublicHost())
	}
	if n.values["listen-tls"].Value != "" {
		n.setDefault("tls-cert", publicCertificateFile)
	}
	n.addSecrets("admin-key", kindRelayAdminKey)
}

func (n *node) setStorage(s storage) {
	for settingName, text := range map[string]string{"storage": s.Location, "storage-endpoint": s.Endpoint, "storage-retention": s.Retention} {
		if text != "" {
			n.setDefault(settingName, text)
		}
	}
}

// setDefault sets a value unless the cluster file has.
func (n *node) setDefault(settingName string, texts ...string) {
	if _, isSet := n.values[settingName]; isSet {
		return
	}
	value := yaml.Node{Kind: yaml.SequenceNode}
	for _, text := range texts {
		value.Content = append(value.Content, &yaml.Node{Kind: yaml.ScalarNode, Value: text})
	}
	if len(texts) == 1 {
		value = *value.Content[0]
	}
	n.values[settingName] = value
}

func (n *node) isEnabled(settingName string) bool {
	isEnabled, _ := settings.ParseBool(n.values[settingName].Value) // renderFiles reports an invalid value.
	return isEnabled
}

// getListenAddress binds to the node's host if that is an IP address, and to all addresses otherwise.
func (n *node) getListenAddress(port string) string {
	if isIPAddress(n.entry.Host) {
		return net.JoinHostPort(n.entry.Host, port)
	}
	return ":" + port
}

// joinListenerPort joins host with the port of a listener. An invalid address gives
// port 0, so that validation fails at the listener's setting and not at a derived one.
func (n *node) joinListenerPort(host, settingName string) string {
	address, _ := settings.ParseAddress(n.values[settingName].Value)
	_, port, _ := net.SplitHostPort(address)
	return net.JoinHostPort(host, cmp.Or(port, "0"))
}

func (n *node) addSecrets(settingName string, kind Kind) {
	var references []string
	for _, entry := range n.ring.Secrets[kind] {
		reference := entry.getFileName(kind)
		n.files[reference] = entry.Value + "\n"
		if kind == kindTokenKey {
			reference = fmt.Sprintf("%d=%s", entry.Generation, reference)
		}
		references = append(references, reference)
	}
	if _, isSet := n.values[settingName]; isSet {
		n.replacedKinds = append(n.replacedKinds, kind)
	}
	n.setDefault(settingName, references...)
}

// checkRotation refuses a rotation that would not change the secret that the node uses.
func (n *node) checkRotation(kinds []Kind) error {
	_, hasOwnAuthority := n.values["node-ca"]
	for _, kind := range kinds {
		if slices.Contains(n.replacedKinds, kind) || kind == kindAuthority && hasOwnAuthority {
			return fmt.Errorf("%w: the cluster file gives %s its own %s; change that yourself, and rotate only the other kinds",
				ErrInvalidInput, n.name, kind)
		}
	}
	return nil
}

// renderFiles validates the settings, and adds the configuration file and the certificates.
func (n *node) renderFiles(clusterPath string) error {
	if !n.isEnabled("insecure-nodes") {
		n.setDefault("node-cert", nodeCertificateFile)
		n.setDefault("node-ca", authoritiesFile)
	}
	if err := n.kind.NewSettings().LoadDocument(settings.Document{Path: clusterPath, Values: n.values}); err != nil {
		return fmt.Errorf("%w: %w", ErrInvalidInput, err)
	}
	content, err := yaml.Marshal(n.values)
	if err != nil {
		return err
	}
	n.files[configFile] = "# Written by 'galewright generate', which overwrites changes. Edit the " +
		"cluster file instead.\n" +
		string(content)
	return n.addCertificates()
}

func (n *node) addCertificates() error {
	issuer, bundle, err := n.ring.parseAuthorities()
	if err != nil {
		return err
	}
	n.files[authoritiesFile] = bundle
	hosts := slices.Concat([]string{string(n.kind.Role), n.entry.Host, "localhost"}, n.group.CertificateNames)
	n.files[nodeCertificateFile], err = issuer.IssueCertificate(
		n.name, hosts, x509.ExtKeyUsageServerAuth, x509.ExtKeyUsageClientAuth,
	)
	if err == nil && n.values["tls-cert"].Value == publicCertificateFile {
		hosts = append([]string{n.entry.getPublicHost()}, n.group.CertificateNames...)
		n.files[publicCertificateFile], err = issuer.IssueCertificate(n.name, hosts, x509.ExtKeyUsageServerAuth)
	}
	return err
}
