package metrics

import (
	"slices"
	"time"

	"github.com/galewright/galewright/internal/loadtest/analysis"
	"github.com/galewright/galewright/internal/loadtest/interval"
	"github.com/galewright/galewright/internal/wire"
)

func (w window) sumIncrements(increments []analysis.Increment) float64 {
	var sum float64
	for _, increment := range increments {
		if w.Contains(increment.At) {
			sum += increment.NominalBytes
		}
	}
	return sum
}

func (w window) findTransferTimes() analysis.Times {
	var active []analysis.Period
	for _, file := range w.Files {
		active = append(active, file.Active...)
	}
	return interval.Merge(active).Clip(w.Start, w.End)
}

func (w window) sampleSavedRate() []Value {
	var savedBytes float64
	for _, file := range w.Files {
		savedBytes += w.sumIncrements(file.Saves)
	}
	return sampleRatio(savedBytes*kilobitsPerByte, w.countSeconds(w.findTransferTimes()))
}

func (w window) sampleSaveGap() []Value {
	active := w.findTransferTimes()
	if len(active) == 0 {
		return nil
	}
	var saves []analysis.Period
	for _, file := range w.Files {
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
	var reportedBytes, receivedBytes float64
	for _, file := range w.Files {
		reportedBytes += w.integrateGoodput(file)
		receivedBytes += w.sumIncrements(file.Receipts)
	}
	return sampleRatio(reportedBytes, receivedBytes)
}

// integrateGoodput returns bytes. Each of the sender's reports holds until its
// instance reports again or stops running.
func (w window) integrateGoodput(file *analysis.File) float64 {
	var bits float64
	nextReportAt := slices.Repeat([]time.Duration{file.FinishedAt}, len(w.Instances))
	for _, report := range slices.Backward(file.Reports) {
		if instance := w.Instances[report.Instance]; instance.Role == file.Sender {
			bits += float64(report.Goodput) * w.countSeconds(instance.Running.Clip(report.At, nextReportAt[report.Instance]))
			nextReportAt[report.Instance] = min(report.At, file.FinishedAt)
		}
	}
	return bits / 8
}

func (w window) sampleEndStates(states ...wire.TransferState) []Value {
	var samples []Value
	for _, file := range w.Files {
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
