package signaling

import (
	"cmp"

	"github.com/galewright/galewright/internal/server/signaling/gateway"
)

// maxReservedDescriptorCount covers the log's files and the mesh, relay and admin
// connections of a cluster with 48 nodes and 300 relays.
const maxReservedDescriptorCount = 1024

// fitDescriptorLimit lowers MaxSocketCount to fit the process's descriptor limit, and returns the limit on sockets and handshakes
// together. One reserve is never given to peers, and a smaller one only for handshakes, so that a full node can still answer NODE_OVERLOADED.
func (c *Config) fitDescriptorLimit(descriptorLimit int) (maxConnectionCount int) {
	configuredCount := cmp.Or(c.MaxSocketCount, gateway.DefaultMaxSocketCount)
	reservedCount := min(descriptorLimit/4, maxReservedDescriptorCount)
	maxConnectionCount = descriptorLimit - reservedCount
	if c.MaxSocketCount = min(configuredCount, maxConnectionCount-reservedCount/4); c.MaxSocketCount < configuredCount {
		c.Logger.Warn("the file descriptor limit lowers max-sockets", "descriptor_limit", descriptorLimit, "max_sockets", c.MaxSocketCount)
	}
	return maxConnectionCount
}
