package gateway

import (
	"fmt"

	"github.com/galewright/galewright/internal/server/registry"
	"github.com/galewright/galewright/internal/wire"
)

// assignProvisionalStore gives an instance that cannot read its store an ID that it shares with no other.
func assignProvisionalStore(instance *wire.Instance) {
	if instance.IsStoreUnknown {
		instance.StoreId = fmt.Sprintf("unknown-%016x", instance.Id)
	}
}

// mayRegister is false while a leader of an earlier release could take the provisional store
// of instance for a new one, and fail the role's transfers.
func (g *Gateway) mayRegister(instance *wire.Instance) bool {
	return !instance.IsStoreUnknown || g.config.GetFormat != nil && g.config.GetFormat() >= registry.UnknownStoreFormat
}
