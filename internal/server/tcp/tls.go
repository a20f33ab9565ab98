package tcp

import (
	"cmp"
	"crypto/tls"
	"net"
)

// SecureClient adds TLS to conn, which was dialed to address, unless config is nil.
// ServerName defaults to the host of address.
func SecureClient(conn net.Conn, config *tls.Config, address string) net.Conn {
	if conn = UseRawCalls(conn); config == nil {
		return conn
	}
	if host, _, err := net.SplitHostPort(address); err == nil && config.ServerName == "" {
		config = config.Clone()
		config.ServerName = host
	}
	return tls.Client(conn, config)
}

// SecureServer adds mutual TLS to the accepted conn, unless config is nil. A client
// certificate is always required, and ClientCAs defaults to RootCAs.
func SecureServer(conn net.Conn, config *tls.Config) net.Conn {
	if conn = UseRawCalls(conn); config == nil {
		return conn
	}
	config = config.Clone()
	config.ClientAuth, config.ClientCAs = tls.RequireAndVerifyClientCert, cmp.Or(config.ClientCAs, config.RootCAs)
	return tls.Server(conn, config)
}
