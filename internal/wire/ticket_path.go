package wire

const (
	// FirstTicketPathID starts the IDs of the paths that an expert opens with a ticket. No grant lists them.
	FirstTicketPathID PathID = 1 << 20
	// TicketPathRate is the rate cap of such a path, in bits per second.
	TicketPathRate = 10_000_000
)

// IsFromTicket reports whether a ticket has opened the path.
func (id PathID) IsFromTicket() bool { return id >= FirstTicketPathID }

// GetPathKind returns the kind of a path that g lists or a ticket has opened, and otherwise NO_PATH_KIND.
func (g *Grant) GetPathKind(id PathID) PathKind {
	if id.IsFromTicket() {
		return PathKind_RELAY
	}
	return g.FindPath(id).GetKind()
}
