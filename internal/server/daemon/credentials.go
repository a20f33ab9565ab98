package daemon

import (
	"cmp"
	"crypto/sha256"
	"crypto/tls"
	"errors"
	"fmt"
	"maps"
	"slices"

	"github.com/galewright/galewright/internal/server/admin"
	"github.com/galewright/galewright/internal/server/admin/webhook"
	"github.com/galewright/galewright/internal/server/keys"
	"github.com/galewright/galewright/internal/wire/token"
)

// credentials holds a node's certificates and secrets. A certificate that is not configured is nil.
type credentials struct {
	paths   secretPaths
	tenants tenantSettings

	identity          keys.Identity
	publicCertificate *tls.Certificate
	tokenKeys         []token.Key
	adminSecrets      admin.Secrets
}

type secretPaths struct {
	tokenKeys                               []keys.TokenKeyFile
	adminKeys, readOnlyKeys, webhookSecrets []string
}

func (c *config) readCredentials() error {
	paths, secrets := c.credentials.paths, &c.credentials.adminSecrets
	err := errors.Join(
		c.readIdentity(), c.readPublicCertificate(), c.credentials.readTokenKeys(),
		readSecrets("admin-key", paths.adminKeys, &secrets.APIKeys),
		readSecrets("read-only-key", paths.readOnlyKeys, &secrets.ReadOnlyKeys),
		readSecrets("webhook-secret", paths.webhookSecrets, &secrets.WebhookSecrets),
	)
	if err != nil {
		return err
	}
	if secrets.Tenants, err = c.credentials.tenants.readTenants(); err != nil {
		return err
	}
	if _, err := webhook.NewSigner(secrets.WebhookSecrets); err != nil {
		return fmt.Errorf("webhook-secret: %w", err)
	}
	if c.listenAdmin == "" {
		return nil
	}
	return secrets.Validate()
}

func (c *config) readIdentity() (err error) {
	if c.insecureNodes {
		return nil
	}
	identity := &c.credentials.identity
	if identity.Certificate, err = keys.ReadCertificate(
		c.nodeCertificatePath, cmp.Or(c.nodeKeyPath, c.nodeCertificatePath),
	); err != nil {
		return fmt.Errorf("node-cert: %w", err)
	}
	if identity.Authorities, err = keys.ReadAuthorities(c.authoritiesPath); err != nil {
		return fmt.Errorf("node-ca: %w", err)
	}
	if err := identity.VerifyRole(c.role); err != nil {
		return fmt.Errorf("node-cert: verify %s with node-ca: %w", c.nodeCertificatePath, err)
	}
	return nil
}

func (c *config) readPublicCertificate() (err error) {
	if c.tlsCertificatePath == "" {
		return nil
	}
	if c.credentials.publicCertificate, err = keys.ReadCertificate(
		c.tlsCertificatePath, cmp.Or(c.tlsKeyPath, c.tlsCertificatePath),
	); err != nil {
		return fmt.Errorf("tls-cert: %w", err)
	}
	return nil
}

func (c *credentials) readTokenKeys() error {
	if len(c.paths.tokenKeys) == 0 {
		return nil
	}
	for _, file := range c.paths.tokenKeys {
		key, err := file.ReadKey()
		if err != nil {
			return fmt.Errorf("token-key: %w", err)
		}
		c.tokenKeys = append(c.tokenKeys, key)
	}
	if _, err := token.NewKeySet(c.tokenKeys...); err != nil {
		return fmt.Errorf("token-key: %w", err)
	}
	return nil
}

func readSecrets(settingName string, paths []string, secrets *[]string) error {
	for _, path := range paths {
		secret, err := keys.ReadSecret(path)
		if err != nil {
			return fmt.Errorf("%s: %w", settingName, err)
		}
		if len(secret) < token.MinSecretBytes {
			return fmt.Errorf(
				"%s: %s has %d characters, the minimum is %d", settingName, path, len(secret), token.MinSecretBytes,
			)
		}
		*secrets = append(*secrets, secret)
	}
	return nil
}

// getCertificates returns the certificates that the node presents, by the name of their setting.
func (c *credentials) getCertificates() map[string]*tls.Certificate {
	certificates := map[string]*tls.Certificate{"node-cert": c.identity.Certificate, "tls-cert": c.publicCertificate}
	maps.DeleteFunc(certificates, func(_ string, certificate *tls.Certificate) bool { return certificate == nil })
	return certificates
}

// computeFingerprint identifies the settings, certificates and secrets without revealing them.
func (c *config) computeFingerprint() string {
	digest := sha256.New()
	c.set.WriteValues(digest)
	fmt.Fprintln(digest, c.credentials.tokenKeys, c.credentials.adminSecrets)
	certificates := c.credentials.getCertificates()
	for _, settingName := range slices.Sorted(maps.Keys(certificates)) {
		digest.Write(slices.Concat(certificates[settingName].Certificate...))
	}
	for _, authority := range c.credentials.identity.Authorities {
		digest.Write(authority.Raw)
	}
	return fmt.Sprintf("%.8x", digest.Sum(nil))
}
