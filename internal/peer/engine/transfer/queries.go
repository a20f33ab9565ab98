package transfer

import (
	"slices"
	"time"

	"github.com/galewright/galewright/internal/wire"
)

// maxRefusedQueryCount limits a query to a receiver that is loading a long list of records. Whole queries and
// their answers would take half of a 64 kbit/s link.
const maxRefusedQueryCount = 4

// SelectQueries returns those of GetQueries to send now. While no file progresses, the transfers that the
// receiver has refused for lack of a record rotate with roundIndex.
func (s *Sender) SelectQueries(now time.Duration, roundIndex int) []uint64 {
	if now-s.health.ProgressAt < backpressureDelay {
		return s.queries
	}
	var selected, refused []uint64
	for _, id := range s.queries {
		if transfer := s.byID[wire.TransferID(id)]; transfer != nil && transfer.refusal == wire.Reason_REGISTRY_UNAVAILABLE {
			refused = append(refused, id)
		} else {
			selected = append(selected, id)
		}
	}
	if len(refused) <= maxRefusedQueryCount {
		return s.queries
	}
	groups := slices.Collect(slices.Chunk(refused, maxRefusedQueryCount))
	return append(selected, groups[roundIndex%len(groups)]...)
}
