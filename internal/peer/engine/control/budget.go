package control

import "github.com/galewright/galewright/internal/wire"

// fieldOverhead bounds the tag and the length of a message field in a heartbeat.
const fieldOverhead = 4

// Budget is the number of bytes that a control message has left for its optional parts.
// They are offered in the order of their priority, and a part that does not fit waits for a later message.
type Budget int

// NewBudget returns the budget of message, which has its mandatory parts.
func NewBudget(message *wire.Control) Budget {
	// The heartbeat's own length prefix may grow by one byte.
	return Budget(wire.MaxControlSize - message.SizeVT() - 1)
}

// Allocate returns part and charges it to budget, or returns nil if part is nil or does not fit.
func Allocate[Part interface {
	comparable
	SizeVT() int
}](budget *Budget, part Part) (none Part) {
	size := Budget(part.SizeVT() + fieldOverhead)
	if part == none || size > *budget {
		return none
	}
	*budget -= size
	return part
}
