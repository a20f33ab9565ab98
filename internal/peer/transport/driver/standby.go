package driver

// A browser's peer connection sends on one candidate pair. A relay path to a browser therefore has a second ICE agent
// and DTLS session, the standby connection, which the browser reaches over TCP or TLS. Its description follows the
// first one after an empty line. The other half is web/src/paths/path.ts.

import (
	"errors"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"sync/atomic"
	"time"

	"github.com/galewright/galewright/internal/peer/transport"
	"github.com/galewright/galewright/internal/platform/clock"
	"github.com/galewright/galewright/internal/wire"
)

// standbySetupTimeout is how long the expert waits before it replaces a first standby connection that has no route.
// A browser tries only TLS for the first one, and TCP too for its replacement.
const standbySetupTimeout = 15 * time.Second

var errStandbyReplaced = errors.New("driver: the standby connection was replaced")

// standbyConnection is the state of a path's second connection. The lock of the first connection's Core protects it.
// The two locks are never held together, so calls of the second Core go through the event queue of the first.
type standbyConnection struct {
	// openCore is nil on a direct path, and in the Core of a standby connection.
	openCore func(transport.Handler) (*Core, error)
	// core may be read without the lock.
	core             atomic.Pointer[Core]
	replacementCount int
	// description is empty, or starts with the empty line that separates it from the first description.
	description string
	// replaceAt is the end of standbySetupTimeout, or clock.Never.
	replaceAt time.Duration
}

// parseCount returns the value of the attribute called name, or 0 if it is missing or not a number.
func parseCount(description, name string) int {
	_, rest, _ := strings.Cut(description, "a="+name+":")
	value, _, _ := strings.Cut(rest, "\r\n")
	count, _ := strconv.Atoi(value)
	return count
}

// updateStandby applies the other peer's descriptions, of which there is at least one.
func (c *Core) updateStandby(descriptions []string) {
	standby := &c.standby
	if standby.openCore == nil {
		return
	}
	isExpert := c.role == wire.Role_EXPERT
	if isExpert && standby.core.Load() == nil && parseCount(descriptions[0], "x-connection-count") > 1 {
		standby.replaceAt = c.now + standbySetupTimeout
		c.openStandby(0)
	}
	if len(descriptions) < 2 {
		return
	}
	replacementCount := parseCount(descriptions[1], "x-replacements")
	if !isExpert && (standby.core.Load() == nil || replacementCount > standby.replacementCount) {
		c.openStandby(replacementCount)
	}
	if core := standby.core.Load(); core != nil && replacementCount == standby.replacementCount {
		c.events.addCall(func(transport.Handler) { path{core}.SetRemoteDescription([]byte(descriptions[1])) })
	}
}

// openStandby replaces the present standby connection, if there is one.
func (c *Core) openStandby(replacementCount int) {
	core, err := c.standby.openCore(&standbyHandler{Handler: c.handler, primary: c, replacementCount: replacementCount})
	if err != nil {
		c.Fail(err)
		return
	}
	c.standby.replacementCount = replacementCount
	if previous := c.standby.core.Swap(core); previous != nil {
		c.events.addCall(func(transport.Handler) { previous.RunLocked(func() { previous.Fail(errStandbyReplaced) }) })
	}
}

func (c *Core) replaceOverdueStandby() {
	if c.now >= c.standby.replaceAt {
		c.standby.replaceAt = clock.Never
		c.openStandby(c.standby.replacementCount + 1)
	}
}

func (c *Core) closeStandby() {
	if core := c.standby.core.Swap(nil); core != nil {
		c.events.addCall(func(transport.Handler) { path{core}.Close() })
	}
}

// standbyHandler presents the events of one standby connection as those of its path. A Core's events do not overlap.
type standbyHandler struct {
	transport.Handler
	primary          *Core
	replacementCount int
	routes           []transport.RouteID
}

func (h *standbyHandler) DescriptionChanged(description transport.LocalDescription) {
	h.primary.RunLocked(func() {
		if standby := &h.primary.standby; standby.replacementCount == h.replacementCount {
			standby.description = fmt.Sprintf("\r\n%sa=x-replacements:%d\r\n", description.Payload, h.replacementCount)
			h.primary.CandidatesChanged(h.primary.now)
		}
	})
}

func (h *standbyHandler) RouteOpened(route transport.Route) {
	h.primary.RunLocked(func() { h.primary.standby.replaceAt = clock.Never })
	h.routes = append(h.routes, route.ID)
	route.HasRemoteStream = true
	h.Handler.RouteOpened(route)
}

func (h *standbyHandler) RouteClosed(route transport.RouteID) {
	h.routes = slices.DeleteFunc(h.routes, func(other transport.RouteID) bool { return other == route })
	h.Handler.RouteClosed(route)
}

// PathFailed closes only the routes of this connection, because the path works without them.
func (h *standbyHandler) PathFailed(error) {
	for _, route := range h.routes {
		h.Handler.RouteClosed(route)
	}
}
