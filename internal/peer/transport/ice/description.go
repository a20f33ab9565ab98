package ice

import (
	"fmt"
	"hash/crc32"
	"net/netip"
	"slices"
	"strconv"
	"strings"
)

// CandidateType is the typ field of an SDP candidate.
type CandidateType string

// Candidate types of RFC 8445.
const (
	Host            CandidateType = "host"
	ServerReflexive CandidateType = "srflx"
	PeerReflexive   CandidateType = "prflx"
	Relayed         CandidateType = "relay"
)

const (
	// maxCandidateCount is the number of remote candidates that are used; later ones are ignored.
	maxCandidateCount = 24
	// maxCredentialLength is the limit of RFC 8839 section 5.4.
	maxCredentialLength = 256
)

var typePreferences = map[CandidateType]uint32{Host: 126, PeerReflexive: 110, ServerReflexive: 100, Relayed: 0}

// Candidate is a UDP address at which a peer may be reachable.
type Candidate struct {
	Type     CandidateType
	Address  netip.AddrPort
	Priority uint32
}

// computePriority implements RFC 8445 section 5.1.2.1 for component 1.
func computePriority(candidateType CandidateType, localPreference uint16) uint32 {
	return typePreferences[candidateType]<<24 | uint32(localPreference)<<8 | 255
}

// Description is the ICE part of a session description.
type Description struct {
	Ufrag, Password string
	Candidates      []Candidate
}

// FormatCredentials returns the SDP lines of the ufrag and the password.
func (d Description) FormatCredentials() string {
	return "a=ice-ufrag:" + d.Ufrag + "\r\na=ice-pwd:" + d.Password + "\r\n"
}

// FormatCandidates returns one SDP line per candidate (RFC 8839 section 5.1).
func (d Description) FormatCandidates() string {
	var lines strings.Builder
	for _, candidate := range d.Candidates {
		foundation := crc32.ChecksumIEEE(append(candidate.Address.Addr().AsSlice(), candidate.Type...))
		fmt.Fprintf(&lines, "a=candidate:%d 1 udp %d %s %d typ %s",
			foundation, candidate.Priority, candidate.Address.Addr(), candidate.Address.Port(), candidate.Type)
		if candidate.Type != Host {
			lines.WriteString(" raddr 0.0.0.0 rport 0")
		}
		lines.WriteString("\r\n")
	}
	return lines.String()
}

// ParseDescription reads the ICE attributes of SDP text whose media are bundled.
// It skips TCP candidates and those with a host name, such as a browser's mDNS
// candidates, which are learned from their connectivity checks instead.
func ParseDescription(text string) (Description, error) {
	var description Description
	for line := range strings.Lines(text) {
		name, value, _ := strings.Cut(strings.TrimSpace(line), ":")
		switch {
		case name == "a=ice-ufrag" && description.Ufrag == "":
			description.Ufrag = strings.Clone(value)
		case name == "a=ice-pwd" && description.Password == "":
			description.Password = strings.Clone(value)
		case name == "a=candidate" && len(description.Candidates) < maxCandidateCount:
			if candidate, usable := parseCandidate(value); usable && !slices.Contains(description.Candidates, candidate) {
				description.Candidates = append(description.Candidates, candidate)
			}
		}
	}
	if lengths := []int{len(description.Ufrag), len(description.Password)}; slices.Min(lengths) == 0 || slices.Max(lengths) > maxCredentialLength {
		return Description{}, fmt.Errorf("%w: ice-ufrag and ice-pwd must have 1 to %d bytes", ErrInvalidDescription, maxCredentialLength)
	}
	return description, nil
}

// parseCandidate reads "foundation component transport priority address port typ type ...".
func parseCandidate(value string) (candidate Candidate, usable bool) {
	fields := strings.Fields(value)
	if len(fields) < 8 || fields[1] != "1" || !strings.EqualFold(fields[2], "udp") {
		return Candidate{}, false
	}
	priority, priorityErr := strconv.ParseUint(fields[3], 10, 32)
	ip, ipErr := netip.ParseAddr(fields[4])
	port, portErr := strconv.ParseUint(fields[5], 10, 16)
	if priorityErr != nil || ipErr != nil || portErr != nil {
		return Candidate{}, false
	}
	candidate = Candidate{CandidateType(strings.Clone(fields[7])), netip.AddrPortFrom(ip.Unmap(), uint16(port)), uint32(priority)}
	_, knownType := typePreferences[candidate.Type]
	return candidate, knownType && port != 0 && ip.Zone() == "" && (ip.IsGlobalUnicast() || ip.IsLoopback())
}
