package check

import (
	"cmp"
	"slices"
	"time"

	"github.com/galewright/galewright/internal/harness/loadtest/analysis"
	"github.com/galewright/galewright/internal/harness/loadtest/history"
	"github.com/galewright/galewright/internal/wire"
)

// epochUse is an action of a component under an epoch, at some instant from earliest to latest.
type epochUse struct {
	earliest, latest time.Duration
	epoch            wire.Epoch
	action           string
}

// checkFencing requires that no peer and no stored file uses an epoch after a newer one.
func (c *checker) checkFencing() {
	c.checkFrameEpochs()
	for instance := range c.Instances {
		sessionDecodes := slices.DeleteFunc(c.listDecodes(instance, observationDelay), func(use epochUse) bool { return c.hasSwitched(use.latest) })
		// The one frame that is inside the decoder when a new epoch is adopted is
		// decoded just after it. Among themselves, decodes get no such allowance.
		for _, uses := range [][]epochUse{
			append(c.listSends(instance), sessionDecodes...), c.listDecodes(instance, 0),
		} {
			if older, newer, found := findEpochRegression(uses); found {
				c.reportf(older.latest, "%s %s under epoch %d after it %s under epoch %d at %s",
					c.FormatInstance(instance), older.action, older.epoch, newer.action, newer.epoch, formatInstant(newer.latest))
				break
			}
		}
	}
	for _, file := range c.Files {
		for _, uses := range c.groupStoreUses(file) {
			if older, newer, found := findEpochRegression(uses); found {
				c.reportf(older.latest, "transfer %d: the store accepted %q under epoch %d after %q under epoch %d at %s",
					file.Transfer, older.action, older.epoch, newer.action, newer.epoch, formatInstant(newer.latest))
				break
			}
		}
	}
}

// checkFrameEpochs requires that video of a decoded frame's epoch had arrived. The receiver labels
// frames with its own epoch, so only the datagrams show that it accepted those of an older one.
func (c *checker) checkFrameEpochs() {
	firstArrivals := map[wire.Epoch]time.Duration{}
	for _, traffic := range slices.Backward(c.Traffic) {
		if !traffic.Sent && traffic.Kind == history.Frames {
			firstArrivals[traffic.Epoch] = traffic.At
		}
	}
	if len(firstArrivals) == 0 {
		return
	}
	for _, frame := range c.Decodes {
		arrivedAt, hasArrived := firstArrivals[frame.GetEpoch()]
		if c.hasSwitched(frame.GetDecodeTime()) {
			return
		}
		if !hasArrived || arrivedAt > frame.GetDecodeTime()+frameTimeError {
			c.reportf(frame.GetDecodeTime(), "a frame was decoded under epoch %d before any video of that epoch arrived",
				frame.GetEpoch())
			return
		}
	}
}

func (c *checker) listSends(index int) []epochUse {
	var uses []epochUse
	for _, traffic := range c.Traffic {
		if traffic.Instance == index && traffic.Sent {
			for _, instant := range []time.Duration{traffic.At, traffic.At + traffic.Length} {
				uses = append(uses, epochUse{instant, instant, traffic.Epoch, "sent " + string(traffic.Kind)})
			}
		}
	}
	return uses
}

// listDecodes returns an expert's decodes, each of which may have passed the fence up to delay earlier.
func (c *checker) listDecodes(index int, delay time.Duration) []epochUse {
	var uses []epochUse
	if instance := c.Instances[index]; instance.Role == wire.Role_EXPERT {
		for position, frame := range c.Decodes {
			// Only the first and last frame of a run of one epoch can be part of a regression.
			if position > 0 && position < len(c.Decodes)-1 && c.Decodes[position-1].GetEpoch() == frame.GetEpoch() &&
				c.Decodes[position+1].GetEpoch() == frame.GetEpoch() {
				continue
			}
			if instant := frame.GetDecodeTime(); instance.Measured.Start <= instant && instant < instance.Measured.End {
				fencedAt := c.findEarliestArrival(index, frame, delay)
				if position > 0 {
					// A frame passes the fence only after the previous one has left the decoder.
					fencedAt = max(fencedAt, c.Decodes[position-1].GetDecodeTime())
				}
				uses = append(uses, epochUse{fencedAt, instant + frameTimeError, frame.GetEpoch(), "decoded a frame"})
			}
		}
	}
	return uses
}

// findEarliestArrival returns the first instant, at most delay of running time before frame was
// decoded, at which the instance was receiving frames of its epoch.
func (c *checker) findEarliestArrival(instance int, frame history.DecodedFrame, delay time.Duration) time.Duration {
	earliest := frame.GetDecodeTime()
	limit := earliest - delay
	// A process can be suspended inside its decoder.
	running := c.Instances[instance].Running.Clip(c.Instances[instance].Measured.Start, earliest)
	if recent := running.DropFirst(max(running.SumLengths()-delay, 0)); len(recent) > 0 {
		limit = recent[0].Start
	}
	for _, traffic := range c.Traffic {
		if traffic.Instance == instance && traffic.Kind == history.Frames && traffic.Epoch == frame.GetEpoch() &&
			traffic.At+traffic.Length >= limit {
			earliest = min(earliest, max(traffic.At, limit))
		}
	}
	return earliest
}

// groupStoreUses returns the uses that one fence orders: those of all instances without the buffered ones, and all those of each instance.
func (c *checker) groupStoreUses(file *analysis.File) [][]epochUse {
	var shared []epochUse
	byInstance := make([][]epochUse, len(c.Instances))
	for _, operation := range file.Operations {
		if operation.Epoch == 0 {
			continue
		}
		use := epochUse{operation.At - operation.Elapsed, operation.At, operation.Epoch, string(operation.Kind)}
		if byInstance[operation.Instance] = append(byInstance[operation.Instance], use); !c.isBuffered(operation) {
			shared = append(shared, use)
		}
	}
	return append([][]epochUse{shared}, byInstance...)
}

// findEpochRegression returns the first use that certainly follows a use of a newer epoch.
func findEpochRegression(uses []epochUse) (older, newer epochUse, found bool) {
	byLatest := slices.SortedStableFunc(slices.Values(uses), func(a, b epochUse) int {
		return cmp.Compare(a.latest, b.latest)
	})
	slices.SortStableFunc(uses, func(a, b epochUse) int { return cmp.Compare(a.earliest, b.earliest) })
	for _, use := range uses {
		for ; len(byLatest) > 0 && byLatest[0].latest < use.earliest; byLatest = byLatest[1:] {
			if byLatest[0].epoch > newer.epoch {
				newer = byLatest[0]
			}
		}
		if use.epoch < newer.epoch {
			return use, newer, true
		}
	}
	return epochUse{}, epochUse{}, false
}
