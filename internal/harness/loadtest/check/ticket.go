package check

import (
	"slices"

	"github.com/galewright/galewright/internal/harness/loadtest/analysis"
	"github.com/galewright/galewright/internal/harness/loadtest/history"
	"github.com/galewright/galewright/internal/wire"
)

// checkTicketPaths requires that a path which no grant lists connects one admitted instance of each role, and that the expert opens it first.
func (c *checker) checkTicketPaths() {
	openers := map[wire.PathID][]wire.Role{}
	for _, event := range c.Events {
		if event.Kind != history.PathOpened || !event.Path.IsFromTicket() {
			continue
		}
		role, name := c.Instances[event.Instance].Role, c.FormatInstance(event.Instance)
		isAdmitted := slices.ContainsFunc(c.Signaling, func(message analysis.Message) bool {
			return message.Instance == event.Instance && message.At <= event.At && message.Received.GetUpdate().GetGrant().GetEpoch() > 0
		})
		switch {
		case !isAdmitted:
			c.reportf(event.At, "%s opened ticket path %d before any grant", name, event.Path)
		case slices.Contains(openers[event.Path], role):
			c.reportf(event.At, "%s opened ticket path %d, which its role had opened before", name, event.Path)
		case role == wire.Role_FIELD && len(openers[event.Path]) == 0 && !c.HasUnrecordedEnd():
			c.reportf(event.At, "%s opened ticket path %d, which no expert had opened", name, event.Path)
		}
		openers[event.Path] = append(openers[event.Path], role)
	}
}
