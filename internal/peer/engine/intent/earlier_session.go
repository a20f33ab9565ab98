package intent

import (
	"slices"

	"github.com/galewright/galewright/internal/wire"
)

// DiscardInherited forgets the committed intent and the pending actions, which an earlier session left in the store.
func (t *Tracker) DiscardInherited(actions []*wire.Action) {
	t.committed = nil
	t.pending = slices.DeleteFunc(t.pending, func(action *wire.Action) bool { return slices.Contains(actions, action) })
	t.rebuild()
}
