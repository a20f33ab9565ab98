package network

import (
	"context"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"io"
	"net"
	"net/http"
	"net/url"
	"os"
	"syscall"
)

// Errors of a proxy's configuration. They omit its URL, which may hold a password.
var (
	ErrMalformedProxyURL = errors.New(
		"HTTPS_PROXY is malformed, expected [scheme://][user:password@]host[:port] with percent-encoded credentials")
	ErrProxyAuthentication = errors.New("status 407 Proxy Authentication Required")
)

// IsPlaintextAnswer reports whether a TLS handshake was answered in another protocol.
func IsPlaintextAnswer(err error) bool {
	_, isBadRecord := errors.AsType[tls.RecordHeaderError](err)
	return isBadRecord || errors.Is(err, http.ErrSchemeMismatch)
}

// ProxyError is a failure to reach a proxy or to obtain a tunnel from it.
type ProxyError struct {
	Host string
	Err  error
}

func (e *ProxyError) Error() string { return "proxy " + e.Host + ": " + e.Err.Error() }

func (e *ProxyError) Unwrap() error { return e.Err }

// DescribeError returns the cause of a failed connection for a user. It leaves out
// local ports and times, so that a cause that repeats gives the same text.
func DescribeError(err error) string {
	if proxyErr, ok := errors.AsType[*ProxyError](err); ok {
		return "proxy " + proxyErr.Host + ": " + DescribeError(proxyErr.Err)
	}
	if invalid, ok := errors.AsType[x509.CertificateInvalidError](err); ok && invalid.Reason == x509.Expired {
		return "untrusted certificate: it has expired or is not yet valid by this device's clock"
	}
	if verification, ok := errors.AsType[*tls.CertificateVerificationError](err); ok {
		return "untrusted certificate: " + verification.Err.Error()
	}
	if lookup, ok := errors.AsType[*net.DNSError](err); ok {
		if lookup.IsNotFound {
			return "name lookup failed: no such host"
		}
		return "name lookup failed: no answer from a DNS server"
	}
	if errno, ok := errors.AsType[syscall.Errno](err); ok {
		return errno.Error()
	}
	switch {
	case IsPlaintextAnswer(err):
		return "the answer is not TLS, as from a captive portal or a port without TLS"
	case errors.Is(err, context.DeadlineExceeded) || errors.Is(err, os.ErrDeadlineExceeded):
		return "connection timed out"
	case errors.Is(err, io.EOF) || errors.Is(err, io.ErrUnexpectedEOF):
		return "connection closed by the other end"
	}
	if request, ok := errors.AsType[*url.Error](err); ok {
		return request.Err.Error()
	}
	return err.Error()
}
