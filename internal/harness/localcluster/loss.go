package localcluster

import (
	"context"
	"errors"
	"net/netip"
	"slices"
	"time"

	"github.com/galewright/galewright/internal/harness/subprocess"
)

// EndpointLoss is the share of packets lost to and from one node, and the one-way delay of the others.
type EndpointLoss struct {
	Endpoint Endpoint
	Loss     float64
	Delay    time.Duration
}

// FindLoss returns the last entry that contains address, or the zero value.
func FindLoss(losses []EndpointLoss, address netip.AddrPort) EndpointLoss {
	for _, entry := range slices.Backward(losses) {
		if entry.Endpoint.Contains(address) {
			return entry
		}
	}
	return EndpointLoss{}
}

type lossRule struct {
	nodes []*Node
	loss  float64
}

// AddNodeLoss drops a share of the packets, both ways, between nodes and all other
// nodes, until remove is called. Where rules overlap, the later one applies.
func (c *Cluster) AddNodeLoss(
	ctx context.Context,
	nodes []*Node,
	loss float64,
) (remove func(context.Context) error, err error) {
	if !c.settings.EnableNodeLoss {
		return nil, errors.New("localcluster: AddNodeLoss requires Config.EnableNodeLoss")
	}
	rule := &lossRule{slices.Clone(nodes), loss}
	c.lossMutex.Lock()
	c.lossRules = append(c.lossRules, rule)
	c.lossMutex.Unlock()
	remove = func(ctx context.Context) error {
		c.lossMutex.Lock()
		c.lossRules = slices.DeleteFunc(c.lossRules, func(other *lossRule) bool { return other == rule })
		c.lossMutex.Unlock()
		return c.visitNodes(ctx, (*Node).pushLosses)
	}
	return remove, c.visitNodes(ctx, (*Node).pushLosses)
}

// listLosses returns the losses between source and the other nodes.
func (c *Cluster) listLosses(source *Node) []EndpointLoss {
	c.lossMutex.Lock()
	defer c.lossMutex.Unlock()
	var losses []EndpointLoss
	for _, rule := range c.lossRules {
		for _, destination := range c.ListNodes() {
			if slices.Contains(rule.nodes, source) != slices.Contains(rule.nodes, destination) {
				losses = append(losses, EndpointLoss{Endpoint: destination.Endpoint, Loss: rule.loss})
			}
		}
	}
	return losses
}

// pushLosses skips a node that is not running. Restart and Resume update it.
func (n *Node) pushLosses(ctx context.Context) error {
	n.faultMutex.Lock()
	defer n.faultMutex.Unlock()
	if !n.running {
		return nil
	}
	_, err := callHarness[subprocess.Empty](ctx, n, "SetLosses", n.cluster.listLosses(n))
	return err
}
