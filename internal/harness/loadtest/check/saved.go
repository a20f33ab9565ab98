package check

import (
	"cmp"
	"slices"
	"time"

	"github.com/galewright/galewright/internal/harness/loadtest/analysis"
	"github.com/galewright/galewright/internal/harness/loadtest/history"
	"github.com/galewright/galewright/internal/harness/loadtest/interval"
	"github.com/galewright/galewright/internal/platform/clock"
	"github.com/galewright/galewright/internal/wire"
)

type chunkSet = interval.Set[uint32]

// savedRecord is a registry record with the chunks that it says are saved.
type savedRecord struct {
	analysis.TransferRecord
	chunks    chunkSet
	byteCount int64
}

func (c *checker) checkSavedRanges() {
	for _, file := range c.Files {
		records := listSavedRecords(file)
		if !c.HasUnrecordedEnd() {
			c.checkDurableBeforeSaved(file, records)
		}
		c.checkReportedBytes(file, records)
		c.checkStoreKeepsSaved(file, records)
		c.checkRegistryKeepsSaved(file, records)
	}
}

func listSavedRecords(file *analysis.File) []savedRecord {
	records := make([]savedRecord, len(file.Records))
	chunkSize := int64(wire.ChunkSize)
	for index, record := range file.Records {
		chunkSize = cmp.Or(int64(record.File.GetChunkSize()), chunkSize)
		var ranges []interval.Range[uint32]
		for _, saved := range record.Saved {
			ranges = append(ranges, interval.Range[uint32]{Start: saved.GetStart(), End: saved.GetEnd()})
		}
		if record.State == wire.TransferState_TRANSFER_FINALIZING || record.State == wire.TransferState_TRANSFER_COMPLETED {
			ranges = append(ranges, interval.Range[uint32]{End: uint32((file.Size + chunkSize - 1) / chunkSize)})
		}
		records[index] = savedRecord{TransferRecord: record, chunks: interval.Merge(ranges)}
		for _, chunks := range records[index].chunks {
			records[index].byteCount += min(int64(chunks.End)*chunkSize, file.Size) - int64(chunks.Start)*chunkSize
		}
	}
	return records
}

func getDurableChunks(operation history.StoreOperation) chunkSet {
	var ranges []interval.Range[uint32]
	for _, pair := range operation.Durable {
		ranges = append(ranges, interval.Range[uint32]{Start: pair[0], End: pair[1]})
	}
	return interval.Merge(ranges)
}

func isFailure(state wire.TransferState) bool {
	return state == wire.TransferState_TRANSFER_FAILED || state == wire.TransferState_TRANSFER_CANCELLED
}

func (c *checker) checkDurableBeforeSaved(file *analysis.File, records []savedRecord) {
	var durable chunkSet
	operations := file.Operations
	for _, record := range records {
		for ; len(operations) > 0 && operations[0].At <= record.At; operations = operations[1:] {
			if len(operations[0].Durable) > 0 {
				durable = durable.Union(getDurableChunks(operations[0]))
			}
		}
		if missing := record.chunks.Subtract(durable); len(missing) > 0 {
			c.reportf(record.At, "transfer %d: version %d has the chunks %v saved before the receiver synced them",
				file.Transfer, record.Version, missing)
			return
		}
	}
}

func (c *checker) checkReportedBytes(file *analysis.File, records []savedRecord) {
	var committedBytes int64
	previousBytes := make([]int64, len(c.Instances))
	for _, report := range file.Reports {
		for ; len(records) > 0 && records[0].At <= report.At; records = records[1:] {
			committedBytes = max(committedBytes, records[0].byteCount)
		}
		if report.SavedBytes > committedBytes {
			c.reportf(report.At, "transfer %d: %s reports %d bytes saved, but the registry has confirmed %d",
				file.Transfer, c.FormatInstance(report.Instance), report.SavedBytes, committedBytes)
			return
		}
		if report.SavedBytes < previousBytes[report.Instance] && !isFailure(report.State) &&
			!c.isEditedBefore(file, report.At) {
			c.reportf(report.At, "transfer %d: the saved bytes at %s fell from %d to %d",
				file.Transfer, c.FormatInstance(report.Instance), previousBytes[report.Instance], report.SavedBytes)
			return
		}
		previousBytes[report.Instance] = report.SavedBytes
	}
}

// checkStoreKeepsSaved compares saved chunks with what a restarted receiver found
// on its disk, which exposes a sync that did not make them durable.
func (c *checker) checkStoreKeepsSaved(file *analysis.File, records []savedRecord) {
	for _, operation := range file.Operations {
		if operation.Kind != history.FileOpened || c.isEditedBefore(file, operation.At) {
			continue
		}
		var saved chunkSet
		for _, record := range records {
			if record.At <= operation.At && record.State.IsTerminal() {
				return
			}
			if record.At < operation.At-operation.Elapsed {
				saved = saved.Union(record.chunks)
			}
		}
		if missing := saved.Subtract(getDurableChunks(operation)); len(missing) > 0 {
			c.reportf(operation.At, "transfer %d: the saved chunks %v are not on the disk of %s",
				file.Transfer, missing, c.FormatInstance(operation.Instance))
			return
		}
	}
}

func (c *checker) isEditedBefore(file *analysis.File, instant time.Duration) bool {
	return slices.ContainsFunc(c.Events, func(event history.Event) bool {
		return event.Kind == history.FilesEdited && c.Roles[event.Instance] != file.Sender && file.At <= event.At &&
			event.At <= instant
	})
}

func (c *checker) checkRegistryKeepsSaved(file *analysis.File, records []savedRecord) {
	// The final state is last whatever its version, so a registry that rolled back is caught.
	getRank := func(record savedRecord) uint64 {
		if record.At == clock.Never {
			return ^uint64(0)
		}
		return record.Version
	}
	records = slices.SortedStableFunc(slices.Values(records), func(a, b savedRecord) int {
		return cmp.Compare(getRank(a), getRank(b))
	})
	for index := 1; index < len(records); index++ {
		older, newer := records[index-1], records[index]
		if lost := older.chunks.Subtract(newer.chunks); len(lost) > 0 && !isFailure(newer.State) &&
			!c.isEditedBefore(file, newer.At) {
			c.reportf(newer.At, "transfer %d: the chunks %v were saved in version %d (received at %s) and are not in version %d",
				file.Transfer, lost, older.Version, formatInstant(older.At), newer.Version)
			return
		}
	}
}
