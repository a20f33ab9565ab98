package signaling

import (
	"github.com/galewright/galewright/internal/server/mesh"
	"github.com/galewright/galewright/internal/server/signaling/nodewire"
)

// incarnationNetwork adds the cluster's incarnation to each message, so that a restored cluster can ignore its predecessor.
type incarnationNetwork struct{ node *Node }

func (n incarnationNetwork) Send(to mesh.NodeID, channel mesh.Channel, payload []byte) bool {
	return n.node.mesh.Send(to, channel, nodewire.AppendIncarnation(payload, n.node.replication.GetIncarnation()))
}
