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
	nativeOption        = "galewright"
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

// getPreference returns the local preference in c.Priority. The candidates of one socket or allocation share it.
func (c Candidate) getPreference() uint16 { return uint16(c.Priority >> 8) }

// Credentials authenticate the checks that one end receives.
type Credentials struct{ Ufrag, Password string }

// Description is the ICE part of a path's description.
type Description struct {
	Credentials
	// IsNative is set if the end runs this package, and not a browser's agent.
	IsNative   bool
	Candidates []Candidate
}

// Format returns the SDP attribute lines of RFC 8839.
func (d Description) Format() string {
	var lines strings.Builder
	lines.WriteString("a=ice-ufrag:" + d.Ufrag + "\r\na=ice-pwd:" + d.Password + "\r\n")
	if d.IsNative {
		lines.WriteString("a=ice-options:" + nativeOption + "\r\n")
	}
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

// ParseDescription reads the ICE attributes of text.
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
		case name == "a=ice-options" && value == nativeOption:
			description.IsNative = true
		case name == "a=candidate" && len(description.Candidates) < maxCandidateCount:
			candidate, usable := parseCandidate(value)
			if usable && !slices.Contains(description.Candidates, candidate) {
				description.Candidates = append(description.Candidates, candidate)
			}
		}
	}
	lengths := []int{len(description.Ufrag), len(description.Password)}
	if slices.Min(lengths) == 0 || slices.Max(lengths) > maxCredentialLength {
		return Description{}, fmt.Errorf("%w: ice-ufrag and ice-pwd must have 1 to %d bytes",
			ErrInvalidDescription, maxCredentialLength)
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
	address := netip.AddrPortFrom(ip.Unmap(), uint16(port))
	candidate = Candidate{CandidateType(strings.Clone(fields[7])), address, uint32(priority)}
	_, knownType := typePreferences[candidate.Type]
	return candidate, knownType && port != 0 && ip.Zone() == "" && (ip.IsGlobalUnicast() || ip.IsLoopback())
}
