// Package tenant divides the IDs of sessions and calls among the customers of one cluster.
//
// The tenant is a prefix of the ID. So every token, registry record and storage key names its tenant
// without a lookup, and no ID can pass from one tenant to another. See docs/tenants.md.
package tenant

import (
	"fmt"
	"regexp"
	"strings"
)

// separator consists of characters that the peers of every release accept in a session ID.
const separator = "__"

// namePattern excludes the separator, and '.', which follows a call's ID in the IDs of its sessions.
var namePattern = regexp.MustCompile(`^[a-z0-9][a-z0-9-]{0,31}$`)

// Name identifies a tenant. The empty Name is the whole cluster.
type Name string

// ParseName accepts a name in any letter case.
func ParseName(text string) (Name, error) {
	name := strings.ToLower(strings.TrimSpace(text))
	if !namePattern.MatchString(name) {
		return "", fmt.Errorf("the tenant is %.80q, expected 1 to 32 letters, digits and '-', starting with a letter or digit", text)
	}
	return Name(name), nil
}

// FindOwner returns the tenant of a session's or call's ID, or "".
func FindOwner(id string) Name {
	if name, _, hasSeparator := strings.Cut(id, separator); hasSeparator && namePattern.MatchString(name) {
		return Name(name)
	}
	return ""
}

// GetPrefix returns the start of all of the tenant's IDs.
func (n Name) GetPrefix() string {
	if n == "" {
		return ""
	}
	return string(n) + separator
}

// OwnsID reports whether id is one of the tenant's.
func (n Name) OwnsID(id string) bool { return strings.HasPrefix(id, n.GetPrefix()) }

// QualifyID adds the tenant's prefix to id, unless id has it.
func (n Name) QualifyID(id string) string {
	if n.OwnsID(id) {
		return id
	}
	return n.GetPrefix() + id
}
