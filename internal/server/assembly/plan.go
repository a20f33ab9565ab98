package assembly

import (
	"cmp"
	"slices"
	"time"

	"github.com/galewright/galewright/internal/peer/recording"
	"github.com/galewright/galewright/internal/server/catalog"
)

const (
	// maxVideoSize begins another file at the next keyframe, well below the 5 GB of one request to S3.
	maxVideoSize = 2 << 30
	// transitionTime is what a start or a resume may take until its first frame, without counting as a loss.
	transitionTime = 1500 * time.Millisecond
)

// selectedRun is a run whose frames before cutAt are in the recording.
type selectedRun struct {
	*run
	cutAt time.Duration
}

// omitReplacedRuns returns a copy without the live runs that uploads cover, and that no other needs. Those follow a gap, and lack pictures.
// Each run of runs follows its parent.
func omitReplacedRuns(runs []*run) (kept []*run) {
	filledRuns := slices.DeleteFunc(slices.Clone(runs), func(r *run) bool { return !r.isFilled() })
	slices.SortFunc(filledRuns, func(a, b *run) int { return cmp.Compare(a.start, b.start) })
	var filled spanSet
	for _, added := range filledRuns {
		if last := len(filled) - 1; last >= 0 && added.start-filled[last].end <= recording.MaxFrameGap {
			filled[last].end = max(filled[last].end, added.end)
		} else {
			filled = append(filled, added.span)
		}
	}
	isNeeded := map[*run]bool{}
	for _, r := range slices.Backward(runs) {
		if r.isFilled() || isNeeded[r] || !filled.covers(r.span) {
			kept, isNeeded[r.parent] = append(kept, r), true
		}
	}
	slices.Reverse(kept)
	return kept
}

// selectRuns covers as much time as it can with frames that can be decoded. It moves
// to another run only at that run's keyframe, and only if it outlasts the current one.
func selectRuns(runs []*run) (selected []selectedRun) {
	runs = omitReplacedRuns(runs)
	slices.SortStableFunc(runs, func(a, b *run) int { return cmp.Compare(a.start, b.start) })
	for _, candidate := range runs {
		if len(selected) == 0 {
			if candidate.parent == nil {
				selected = append(selected, selectedRun{candidate, never})
			}
			continue
		}
		current := &selected[len(selected)-1]
		if candidate.end <= current.end || candidate.parent != nil && candidate.parent != current.run {
			continue
		}
		if candidate.parent == nil {
			current.cutAt = candidate.start
		}
		if current.cutAt == current.start && current.parent == nil {
			selected = selected[:len(selected)-1]
		}
		selected = append(selected, selectedRun{candidate, never})
	}
	return selected
}

// filePlan is the content of one file: its runs, and the speech within window.
type filePlan struct {
	runs   []selectedRun
	window span
}

// planFiles returns the files of one track: one for each period, and another at a change of the codec or at maxVideoSize.
// Those of the camera cover all speech, also where there is no video.
func planFiles(runs []selectedRun, periods spanSet, isCamera bool) (files []filePlan) {
	for periodIndex, period := range periods {
		first, size := len(files), 0
		files = append(files, filePlan{window: period})
		for ; len(runs) > 0; runs = runs[1:] {
			next, file := runs[0], &files[len(files)-1]
			// A period's first frame may have been captured just before its start.
			if next.parent == nil && periodIndex+1 < len(periods) && next.start > max(periods[periodIndex+1].start-transitionTime, period.end) {
				break
			}
			if next.parent == nil && len(file.runs) > 0 && (next.codec != file.runs[0].codec || size >= maxVideoSize) {
				file.window.end, size = next.start-1, 0
				files = append(files, filePlan{window: span{next.start, period.end}})
				file = &files[len(files)-1]
			}
			file.runs, size = append(file.runs, next), size+next.size
		}
		if last := &files[len(files)-1]; !isCamera && len(last.runs) == 0 {
			files = files[:first]
		} else if !isCamera {
			files[first].window.start = max(period.start, files[first].runs[0].start)
			last.window.end = min(period.end, last.runs[len(last.runs)-1].end)
		}
	}
	return files
}

// timeline collects the intervals of one track, in order.
type timeline struct {
	intervals []catalog.RecordingInterval
	periods   spanSet
	pauses    spanSet
}

// classifyTime returns the intervals of runs, and of what lies between and around them within bounds.
func classifyTime(runs []selectedRun, bounds span, periods, pauses spanSet) []catalog.RecordingInterval {
	t := timeline{[]catalog.RecordingInterval{}, periods, pauses}
	position := bounds.start
	for runIndex, current := range runs {
		if runIndex > 0 || current.start-position > transitionTime {
			t.addGap(span{position, current.start})
		}
		if position = max(current.coveredUntil, current.start); runIndex+1 < len(runs) && runs[runIndex+1].start-position <= recording.MaxFrameGap {
			position = runs[runIndex+1].start
		}
		state := catalog.IntervalLive
		if current.isFilled() {
			state = catalog.IntervalFilled
		}
		t.addInterval(span{current.start, position}, state)
	}
	if bounds.end-position > transitionTime {
		t.addGap(span{position, bounds.end})
	}
	return t.intervals
}

// addGap divides a time without frames. A short loss beside a pause or a stop is part of that.
func (t *timeline) addGap(gap span) {
	type part struct {
		span
		state catalog.IntervalState
	}
	var parts []part
	for gap.start < gap.end {
		state, end := t.classifyInstant(gap.start)
		if end = min(end, gap.end); len(parts) > 0 && parts[len(parts)-1].state == state {
			parts[len(parts)-1].end = end
		} else {
			parts = append(parts, part{span{gap.start, end}, state})
		}
		gap.start = end
	}
	for partIndex, current := range parts {
		if current.state == catalog.IntervalLost && len(parts) > 1 && current.end-current.start <= transitionTime {
			current.state = parts[max(partIndex-1, 1-partIndex)].state
		}
		t.addInterval(current.span, current.state)
	}
}

// classifyInstant returns why there is no frame at instant, and a later time until which that holds.
func (t *timeline) classifyInstant(instant time.Duration) (state catalog.IntervalState, end time.Duration) {
	findEdge := func(set spanSet) (isInside bool, edge time.Duration) {
		switch next := set.findFirst(instant + 1); {
		case next == len(set):
			return false, never
		case set[next].start <= instant:
			return true, set[next].end
		default:
			return false, set[next].start
		}
	}
	isRecording, periodEdge := findEdge(t.periods)
	isPaused, pauseEdge := findEdge(t.pauses)
	switch {
	case !isRecording:
		return catalog.IntervalStopped, periodEdge
	case isPaused:
		return catalog.IntervalPaused, min(periodEdge, pauseEdge)
	default:
		return catalog.IntervalLost, min(periodEdge, pauseEdge)
	}
}

func (t *timeline) addInterval(added span, state catalog.IntervalState) {
	start, end := convertTime(added.start), convertTime(added.end)
	if last := len(t.intervals) - 1; last >= 0 && t.intervals[last].State == state {
		t.intervals[last].End = end
	} else if end.After(start) {
		t.intervals = append(t.intervals, catalog.RecordingInterval{TimeRange: catalog.TimeRange{Start: start, End: end}, State: state})
	}
}
