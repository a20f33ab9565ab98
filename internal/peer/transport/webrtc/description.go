package webrtc

import (
	"fmt"
	"strings"
)

// nativeAttribute marks the description of a peer that runs this package. Such a
// peer restores packets from parity and needs no sender reports. Browsers ignore it.
const nativeAttribute = "a=x-galewright-transport:1\r\n"

// rtcpDatagramsAttribute marks a peer that accepts datagrams in RTCP APP packets, which
// cost less CPU and fewer bytes than the data channel. See journal/sctp-datagrams.md.
const rtcpDatagramsAttribute = "a=x-galewright-rtcp-datagrams\r\n"

// aliasCandidate is the only remote candidate that pion is given.
var aliasCandidate = fmt.Sprintf("a=candidate:1 1 udp 2130706431 %s %d typ host\r\n", remoteAlias.IP, remoteAlias.Port)

// replaceCandidates removes all candidates from SDP text, and appends lines to
// its first media section, which carries the bundle's transport.
func replaceCandidates(text, lines string) string {
	var result strings.Builder
	sectionCount := 0
	for line := range strings.Lines(text) {
		line = strings.TrimSpace(line)
		if line == "" || strings.HasPrefix(line, "a=candidate:") || line == "a=end-of-candidates" {
			continue
		}
		if strings.HasPrefix(line, "m=") {
			if sectionCount++; sectionCount == 2 {
				result.WriteString(lines)
			}
		}
		result.WriteString(line + "\r\n")
	}
	if sectionCount < 2 {
		result.WriteString(lines)
	}
	return result.String()
}
