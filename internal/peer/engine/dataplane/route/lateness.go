package route

import (
	"time"

	"github.com/galewright/galewright/internal/wire"
)

// IsPeerUnheard reports whether all routes have been probed since the other peer was last heard.
func (t *Table) IsPeerUnheard() bool { return t.searchedAt > t.heardAt }

// GetLateness returns for how long every route of path has owed a report, or false if path has no route.
func (t *Table) GetLateness(path wire.PathID) (lateness time.Duration, hasRoute bool) {
	for _, route := range t.routes {
		if route.Key.Path == path && (!hasRoute || route.lateness < lateness) {
			lateness, hasRoute = route.lateness, true
		}
	}
	return max(lateness, 0), hasRoute
}
