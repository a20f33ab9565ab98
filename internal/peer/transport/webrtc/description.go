package webrtc

import (
	"crypto/sha256"
	"encoding/base64"
	"fmt"
	"strconv"
	"strings"

	"github.com/galewright/galewright/internal/peer/transport/ice"
)

// offeredPayloadType is Chromium's payload type of Opus.
const offeredPayloadType = 111

// remoteDescription holds the attributes of the other peer's description that ICE does not use.
type remoteDescription struct {
	// key is the HPKE public key of an offer, or the encapsulated key of an answer. A browser has none.
	key         []byte
	fingerprint string
	payloadType uint8
	// hasLanes is false for a browser that can use only the data channel.
	hasLanes bool
}

func parseDescription(text string) (remoteDescription, error) {
	remote := remoteDescription{payloadType: offeredPayloadType}
	for line := range strings.Lines(text) {
		var err error
		switch name, value, _ := strings.Cut(strings.TrimSpace(line), ":"); name {
		case "a=x-key":
			remote.key, err = base64.StdEncoding.DecodeString(value)
		case "a=fingerprint":
			remote.fingerprint = value
		case "a=x-lanes":
			var payloadType uint64
			value, _, remote.hasLanes = strings.Cut(value, " ")
			payloadType, err = strconv.ParseUint(value, 10, 7)
			remote.payloadType = uint8(payloadType)
		}
		if err != nil {
			return remote, fmt.Errorf("%w: line %.40q: %w", ice.ErrInvalidDescription, line, err)
		}
	}
	if len(remote.key) == 0 && remote.fingerprint == "" {
		return remote, fmt.Errorf("%w: it has neither x-key nor fingerprint", ice.ErrInvalidDescription)
	}
	return remote, nil
}

func formatKey(key []byte) string {
	return "a=x-key:" + base64.StdEncoding.EncodeToString(key) + "\r\n"
}

// formatFingerprint returns the value of the fingerprint attribute (RFC 8122) for a DER certificate.
func formatFingerprint(certificate []byte) string {
	return "sha-256 " + strings.ReplaceAll(fmt.Sprintf("% X", sha256.Sum256(certificate)), " ", ":")
}

// formatBrowserLines returns the attributes from which a browser builds its remote SDP.
func formatBrowserLines(certificate []byte, payloadType uint8) string {
	return fmt.Sprintf("a=fingerprint:%s\r\na=x-lanes:%d %d\r\na=x-unilateral-restart\r\n",
		formatFingerprint(certificate), payloadType, firstSSRC)
}
