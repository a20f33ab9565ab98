package daemon

import (
	"errors"
	"fmt"
	"log/slog"

	"github.com/galewright/galewright/internal/server/keys"
	"github.com/galewright/galewright/internal/server/settings"
)

// Default ports, in the form in which they end an address.
const (
	ClientPort       = "7400"
	MeshPort         = "7401"
	RelayControlPort = "7402"
	SFUControlPort   = "7405"
	TURNPort         = "3478"
)

// config is one reading of a node's settings and of the files that they name. It is immutable once loaded.
type config struct {
	role keys.Role
	set  settings.Set
	// validateKindSettings checks the relations between the settings of signaling, relay or sfu, of which only one is
	// defined.
	validateKindSettings func() error
	signaling            signalingSettings
	relay                relaySettings
	sfu                  sfuSettings

	tlsCertificatePath, tlsKeyPath                    string
	nodeCertificatePath, nodeKeyPath, authoritiesPath string
	insecureNodes, insecureAdmin                      bool
	storageLocation, storageEndpoint                  string
	listenAdmin                                       string
	logLevel                                          slog.Level

	credentials credentials
}

func (c *config) defineCommonSettings() {
	set := &c.set
	settings.Add(set, &c.tlsCertificatePath, "tls-cert", "", set.ParsePath,
		"PEM `FILE` with the certificate chain that peers verify").
		MarkReloadable()
	settings.Add(set, &c.tlsKeyPath, "tls-key", "", set.ParsePath,
		"PEM `FILE` with its private key (default: the file of tls-cert)").
		MarkReloadable()
	settings.Add(
		set,
		&c.nodeCertificatePath,
		"node-cert",
		"",
		set.ParsePath,
		"PEM `FILE` with the certificate for other nodes and the admin listener; it must name "+string(c.role),
	).MarkReloadable()
	settings.Add(set, &c.nodeKeyPath, "node-key", "", set.ParsePath,
		"PEM `FILE` with its private key (default: the file of node-cert)").
		MarkReloadable()
	settings.Add(set, &c.authoritiesPath, "node-ca", "", set.ParsePath,
		"PEM `FILE` with the authorities that sign node certificates").
		MarkReloadable()
	settings.Add(
		set, &c.insecureNodes, "insecure-nodes", "", settings.ParseBool, "use plain, unauthenticated TCP between nodes",
	)
	settings.Add(
		set,
		&c.listenAdmin,
		"listen-admin",
		"",
		settings.ParseAddress,
		"`ADDRESS` for probes, metrics, the API and the console (default: none)",
	)
	settings.Add(set, &c.insecureAdmin, "insecure-admin", "", settings.ParseBool, "serve listen-admin without TLS")
	settings.AddList(set, &c.credentials.paths.adminKeys, "admin-key", "", set.ParsePath,
		"`FILE` of each API key with full access").
		MarkReloadable()
	settings.Add(set, &c.logLevel, "log-level", "info", parseLogLevel,
		"lowest `LEVEL` that is logged: debug, info, warn or error").
		MarkReloadable()
}

func parseLogLevel(text string) (level slog.Level, err error) {
	if level.UnmarshalText([]byte(text)) != nil {
		return 0, errors.New("expected debug, info, warn or error")
	}
	return level, nil
}

func (c *config) validateCommonSettings() error {
	switch {
	case (c.nodeCertificatePath == "") != (c.authoritiesPath == ""):
		return errors.New("node-cert and node-ca must be set together")
	case c.nodeKeyPath != "" && c.nodeCertificatePath == "":
		return errors.New("node-key requires node-cert")
	case c.tlsKeyPath != "" && c.tlsCertificatePath == "":
		return errors.New("tls-key requires tls-cert")
	case c.listenAdmin != "" && c.insecureNodes && !c.insecureAdmin:
		return errors.New("listen-admin with insecure-nodes requires insecure-admin, because there is no node-cert")
	}
	return requireTLSChoice("node-cert", c.nodeCertificatePath, "insecure-nodes", c.insecureNodes)
}

// requireTLSChoice accepts either a certificate or the explicit choice to run without one.
func requireTLSChoice(certificateName, certificatePath, insecureName string, isInsecure bool) error {
	switch {
	case certificatePath == "" && !isInsecure:
		return fmt.Errorf(
			"%s is required unless %s is set; 'galewright generate' creates certificates", certificateName,
			insecureName,
		)
	case certificatePath != "" && isInsecure:
		return fmt.Errorf("%s and %s exclude each other", certificateName, insecureName)
	}
	return nil
}
