package assembly

import (
	"slices"
	"time"

	"github.com/galewright/galewright/internal/peer/recording"
)

// pauseGaps finds the times without an SFU that the experts' pause spans: one SFU has
// not seen its end, and the next has found it running. The zero value is usable.
type pauseGaps struct {
	unfinishedEnds, inheritedStarts []time.Duration
}

func (g *pauseGaps) addPart(flags recording.Flags, part span) {
	if flags&recording.FlagUnfinished != 0 {
		g.unfinishedEnds = append(g.unfinishedEnds, part.end)
	}
	if flags&recording.FlagInherited != 0 && !slices.Contains(g.inheritedStarts, part.start) {
		g.inheritedStarts = append(g.inheritedStarts, part.start)
	}
}

// fillGaps may modify pauses, which has every added part.
func (g *pauseGaps) fillGaps(pauses spanSet) spanSet {
	for _, start := range g.inheritedStarts {
		index := pauses.findFirst(start)
		if index > 0 && index < len(pauses) && pauses[index].start == start && slices.Contains(g.unfinishedEnds, pauses[index-1].end) {
			pauses = pauses.addSpan(span{pauses[index-1].end, start})
		}
	}
	return pauses
}
