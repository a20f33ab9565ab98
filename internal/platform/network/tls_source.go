package network

import (
	"crypto/tls"
	"net"
)

// TLSSource returns the configuration of the next TLS connection. A nil source, or a nil result, trusts the system's roots.
type TLSSource func() *tls.Config

// NewStaticTLSSource returns a source that always returns config.
func NewStaticTLSSource(config *tls.Config) TLSSource {
	config = config.Clone()
	return func() *tls.Config { return config }
}

// BuildConfig returns a copy that the caller may modify, and never nil.
func (s TLSSource) BuildConfig() *tls.Config {
	if s != nil {
		if config := s(); config != nil {
			return config.Clone()
		}
	}
	return &tls.Config{}
}

// NewClient returns the client side of TLS on conn. It verifies host, unless the configuration names another server.
func (s TLSSource) NewClient(conn net.Conn, host string) *tls.Conn {
	config := s.BuildConfig()
	if config.ServerName == "" {
		config.ServerName = host
	}
	return tls.Client(conn, config)
}
