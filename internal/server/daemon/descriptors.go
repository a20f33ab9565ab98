package daemon

// maxReservedDescriptorCount covers the log's files and the mesh, relay and admin
// connections of a cluster with 48 nodes and 300 relays.
const maxReservedDescriptorCount = 1024

// computeClientLimits returns the limits on the peers' sockets and connections that fit
// the process's descriptor limit. One reserve is never given to peers, and a smaller
// one only for handshakes, so that a full node can still answer NODE_OVERLOADED.
func (p *process) computeClientLimits() (maxSocketCount, maxConnectionCount int) {
	configuredCount, descriptorLimit := p.initial.signaling.node.MaxSocketCount, getDescriptorLimit()
	reservedCount := min(descriptorLimit/4, maxReservedDescriptorCount)
	maxConnectionCount = descriptorLimit - reservedCount
	maxSocketCount = min(configuredCount, maxConnectionCount-reservedCount/4)
	if maxSocketCount < configuredCount {
		p.logger.Warn(
			"the file descriptor limit lowers max-sockets", "descriptor_limit", descriptorLimit, "max_sockets",
			maxSocketCount,
		)
	}
	return maxSocketCount, maxConnectionCount
}
