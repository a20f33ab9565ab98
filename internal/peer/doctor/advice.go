package doctor

import (
	"crypto/tls"
	"errors"
	"fmt"
	"net"
	"slices"
	"strings"

	"github.com/galewright/galewright/internal/platform/network"
)

// Advice for failed checks. %s stands for their targets.
const (
	lookupAdvice = "Check the spelling of %s, and ask the firewall owner to allow DNS lookups of it. " +
		"If the site has a proxy, set HTTPS_PROXY."
	plaintextAdvice  = "%s answers without TLS. Sign in to the captive portal if there is one, or check the port."
	proxyURLAdvice   = "Correct HTTPS_PROXY, which applies to %s. Percent-encode its user and password."
	proxyLoginAdvice = "The proxy needs a valid user and password for %s: " +
		"set HTTPS_PROXY=http://USER:PASSWORD@HOST:PORT. " +
		"If it offers only NTLM or Kerberos, ask its owner for Basic authentication or an exemption."
	proxyCertificateAdvice = "The certificate of the proxy %s is not trusted. Add its authority to the system's roots."
	proxyUnreachableAdvice = "The proxy %s cannot be reached. Correct HTTPS_PROXY, or unset it if the site has no proxy."
	certificateAdvice      = "The certificate of %s is not trusted. Sign in to the captive portal if there is one, check " +
		"the clock and --ca-file, or ask the firewall owner to exempt it from TLS inspection."
	proxyAdvice = "Check HTTPS_PROXY, and ask the proxy owner to allow CONNECT to %s."
	nodeAdvice  = "Ask the firewall owner to allow outbound TCP to %s, with WebSocket upgrades and without TLS " +
		"inspection. If the site has a proxy, set HTTPS_PROXY."
	streamAdvice = "Ask the firewall owner to allow outbound TCP to %s, without TLS inspection."
	udpAdvice    = "Ask the firewall owner to allow outbound UDP to %s and its replies. " +
		"Without UDP, calls need a relay over TCP or TLS and have more delay."
)

// listAdvice returns one sentence for each kind of failure among the checks of one uplink.
func listAdvice(checks []Check, isReversePathFiltered bool) []string {
	if isReversePathFiltered && !hasPassed(checks, KindUplink) {
		return []string{network.ReversePathAdvice}
	}
	// A firewall may still limit the rate or the duration of UDP, so a site needs TCP or TLS as well.
	hasStream := slices.ContainsFunc(checks, func(check Check) bool {
		return check.Kind == KindRelay && check.Protocol != protocolUDP && check.OK
	})
	var formats, advice []string
	targetsByFormat := map[string][]string{}
	for _, check := range checks {
		if format, target := selectAdvice(check, hasStream); format != "" {
			formats = append(formats, format)
			targetsByFormat[format] = append(targetsByFormat[format], target)
		}
	}
	for _, format := range []string{plaintextAdvice, certificateAdvice} {
		if slices.Contains(formats, format) && !hasPassed(checks, KindUplink) {
			// A captive portal also causes all other failures.
			formats = []string{format}
		}
	}
	for _, format := range removeDuplicates(formats) {
		advice = append(advice, fmt.Sprintf(format, strings.Join(removeDuplicates(targetsByFormat[format]), ", ")))
	}
	return advice
}

func selectAdvice(check Check, hasStream bool) (format, target string) {
	target = check.Target
	if check.Kind == KindSignaling {
		target = getNodeAddress(target)
	}
	_, isCertificateError := errors.AsType[*tls.CertificateVerificationError](check.err)
	proxyErr, isProxyError := errors.AsType[*network.ProxyError](check.err)
	operation, isSocketError := errors.AsType[*net.OpError](check.err)
	switch {
	case check.err == nil || check.Kind == KindMTU:
		return "", ""
	case check.Kind == KindRelay && check.Protocol != protocolUDP && hasStream:
		return "", ""
	case errors.Is(check.err, network.ErrMalformedProxyURL):
		return proxyURLAdvice, target
	case errors.Is(check.err, network.ErrProxyAuthentication):
		return proxyLoginAdvice, target
	case isProxyError && isCertificateError:
		return proxyCertificateAdvice, proxyErr.Host
	case isProxyError && (isLookupError(check.err) || isSocketError && operation.Op == "dial"):
		return proxyUnreachableAdvice, proxyErr.Host
	case isProxyError:
		return proxyAdvice, target
	case isLookupError(check.err):
		if host, _, err := net.SplitHostPort(target); err == nil {
			target = host
		}
		return lookupAdvice, target
	case network.IsPlaintextAnswer(check.err):
		return plaintextAdvice, target
	case isCertificateError:
		return certificateAdvice, target
	case check.Kind == KindSignaling:
		return nodeAdvice, target
	case check.Protocol == protocolUDP:
		return udpAdvice, target
	default:
		return streamAdvice, target
	}
}

func isLookupError(err error) bool {
	_, found := errors.AsType[*net.DNSError](err)
	return found
}
