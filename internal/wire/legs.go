package wire

import (
	"crypto/sha256"
	"encoding/hex"
	"strconv"
	"strings"
)

// The ID of a secondary leg contains a digest of each device's primary session, so that
// any node can tell without the registry whether a token for that session opens the leg.

const (
	legIDPrefix, sfuDigest = "leg", "sfu"
	legIDPartCount         = 4
	// legDigestSize leaves 128 bits against the search for another session ID with the same digest.
	legDigestSize = 16
)

// FormatLegID returns an ID for a leg between the devices of two primary sessions. An SFU's role has the session "".
// Each nonce gives another ID.
func FormatLegID(fieldSessionID, expertSessionID string, nonce int) string {
	return strings.Join([]string{legIDPrefix, digestSessionID(fieldSessionID), digestSessionID(expertSessionID), strconv.Itoa(nonce)}, ".")
}

// IsLegID reports whether id has the form of FormatLegID, which no other session may have.
func IsLegID(id string) bool {
	parts := strings.SplitN(id, ".", legIDPartCount)
	isDigest := func(part string) bool { return part == sfuDigest || len(part) == hex.EncodedLen(legDigestSize) }
	return len(parts) == legIDPartCount && parts[0] == legIDPrefix && isDigest(parts[Role_FIELD]) && isDigest(parts[Role_EXPERT])
}

// IsLegOf reports whether a token for role in the session primaryID opens the session legID.
func IsLegOf(legID, primaryID string, role Role) bool {
	return IsLegID(legID) && strings.Split(legID, ".")[role] == digestSessionID(primaryID)
}

func digestSessionID(id string) string {
	if id == "" {
		return sfuDigest
	}
	digest := sha256.Sum256([]byte(id))
	return hex.EncodeToString(digest[:legDigestSize])
}
