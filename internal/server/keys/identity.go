package keys

import (
	"crypto/tls"
	"crypto/x509"
	"net"
	"time"
)

// Role is the DNS name by which a certificate identifies a kind of node. Nodes verify
// roles instead of host names: addresses may change, and a relay, which is exposed
// to the Internet, must not be able to join the registry.
type Role string

// The kinds of node.
const (
	RoleSignaling Role = "signaling.galewright.internal"
	RoleRelay     Role = "relay.galewright.internal"
	RoleSFU       Role = "sfu.galewright.internal"
)

// Identity is a node's certificate and the authorities that verify the other nodes.
type Identity struct {
	Certificate *tls.Certificate
	Authorities Authorities
	// CurrentTime is the time at which certificates must be valid. Zero means the local clock's.
	CurrentTime time.Time
}

// VerifyRole returns an error unless a node with the same authorities would accept this one in role.
func (i *Identity) VerifyRole(role Role) error {
	var chain []*x509.Certificate
	for _, encoded := range i.Certificate.Certificate {
		certificate, err := x509.ParseCertificate(encoded)
		if err != nil {
			return err
		}
		chain = append(chain, certificate)
	}
	if err := i.verifyChain(chain, role, x509.ExtKeyUsageClientAuth); err != nil {
		return err
	}
	return i.verifyChain(chain, role, x509.ExtKeyUsageServerAuth)
}

func (i *Identity) verifyChain(chain []*x509.Certificate, role Role, usage x509.ExtKeyUsage) error {
	_, err := chain[0].Verify(x509.VerifyOptions{
		DNSName: string(role), KeyUsages: []x509.ExtKeyUsage{usage}, CurrentTime: i.CurrentTime,
		Roots: i.Authorities.BuildPool(), Intermediates: Authorities(chain[1:]).BuildPool(),
	})
	return err
}

// NewMutualTLS returns the configuration of both ends of a connection between nodes.
// Each handshake calls getIdentity. The other end must be a signaling
// node, except on a listener from [NewRoleListener].
func NewMutualTLS(getIdentity func() *Identity) *tls.Config {
	return &tls.Config{
		MinVersion: tls.VersionTLS13,
		ServerName: string(RoleSignaling),
		GetConfigForClient: func(hello *tls.ClientHelloInfo) (*tls.Config, error) {
			return getIdentity().buildServerTLS(hello.Conn), nil
		},
		GetClientCertificate: func(*tls.CertificateRequestInfo) (*tls.Certificate, error) {
			return getIdentity().Certificate, nil
		},
		// crypto/tls has no callback for a client's roots, so VerifyConnection replaces its verification.
		RootCAs:            x509.NewCertPool(),
		InsecureSkipVerify: true,
		VerifyConnection: func(state tls.ConnectionState) error {
			return getIdentity().verifyChain(state.PeerCertificates, RoleSignaling, x509.ExtKeyUsageServerAuth)
		},
	}
}

func (i *Identity) buildServerTLS(conn net.Conn) *tls.Config {
	clientRole := RoleSignaling
	if marked, isMarked := conn.(roleConn); isMarked {
		clientRole = marked.role
	}
	return &tls.Config{
		MinVersion: tls.VersionTLS13, Certificates: []tls.Certificate{*i.Certificate},
		ClientAuth: tls.RequireAnyClientCert, SessionTicketsDisabled: true,
		VerifyConnection: func(state tls.ConnectionState) error {
			return i.verifyChain(state.PeerCertificates, clientRole, x509.ExtKeyUsageClientAuth)
		},
	}
}

// NewRelayListener is [NewRoleListener] for [RoleRelay].
func NewRelayListener(listener net.Listener) net.Listener {
	return NewRoleListener(listener, RoleRelay)
}

// NewRoleListener marks the connections of listener, so that [NewMutualTLS] requires role on them.
func NewRoleListener(listener net.Listener, role Role) net.Listener {
	return roleListener{listener, role}
}

type roleListener struct {
	net.Listener
	role Role
}

type roleConn struct {
	net.Conn
	role Role
}

func (l roleListener) Accept() (net.Conn, error) {
	conn, err := l.Listener.Accept()
	if err != nil {
		return nil, err
	}
	return roleConn{conn, l.role}, nil
}
