package network

import (
	"context"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"io"
	"net"
	"net/url"
	"os"
	"syscall"
)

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
