package metrics

import (
	"slices"
	"time"

	"github.com/galewright/galewright/internal/harness/loadtest/analysis"
	"github.com/galewright/galewright/internal/harness/loadtest/history"
	"github.com/galewright/galewright/internal/harness/loadtest/interval"
	"github.com/galewright/galewright/internal/wire"
)

func (w window) findTransferTimes() analysis.Times {
	var active []analysis.Period
	for _, file := range w.ListMeasuredFiles() {
		active = append(active, file.Active...)
	}
	return interval.Merge(active).Clip(w.Start, w.End)
}

func (w window) sampleSavedRate() []Value {
	var savedBytes float64
	for _, file := range w.ListMeasuredFiles() {
		for _, save := range file.Saves {
			if w.Contains(save.At) {
				savedBytes += save.NominalBytes
			}
		}
	}
	return sampleRatio(savedBytes*kilobitsPerByte, w.countSeconds(w.findTransferTimes()))
}

func (w window) sampleSaveGap() []Value {
	active := w.findTransferTimes()
	if len(active) == 0 {
		return nil
	}
	var saves []analysis.Period
	for _, file := range w.ListMeasuredFiles() {
		for _, save := range file.Saves {
			saves = append(saves, analysis.Period{Start: save.At, End: save.At + 1})
		}
	}
	var longest time.Duration
	for _, gap := range active.Subtract(interval.Merge(saves)) {
		longest = max(longest, w.Connected.Clip(gap.Start, gap.End).SumLengths())
	}
	return []Value{Value(longest.Seconds())}
}

func (w window) sampleGoodputRatio() []Value {
	receivedBytes := w.measureCounter(func(c history.CounterSample) int64 { return c.FieldFileBytes + c.ExpertFileBytes })
	return sampleRatio(w.measureCounter(func(c history.CounterSample) int64 { return c.GoodputBytes }), receivedBytes)
}

func (w window) sampleEndStates(states ...wire.TransferState) []Value {
	var samples []Value
	for _, file := range w.ListMeasuredFiles() {
		switch {
		case !w.Contains(max(0, file.At)):
		case slices.Contains(states, file.EndState):
			samples = append(samples, 1)
		default:
			samples = append(samples, 0)
		}
	}
	return samples
}
