package wire

import "time"

const (
	// DeferrableProtocol is offered by ALPN, and never selected. It lets a node that has
	// a backlog of TLS handshakes serve those of frozen calls before this one.
	DeferrableProtocol = "galewright-deferrable"
	// MaxNodeDelay limits ServerMessage.NodeDelayMs.
	MaxNodeDelay = time.Second
	// NodeDelayFactor times a node's delay is added to a timeout. A commit waits for a CPU at each of its six hops,
	// and the delay may have grown since it was stated.
	NodeDelayFactor = 8
)
