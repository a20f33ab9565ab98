package check_test

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/galewright/galewright/internal/harness/loadtest/analysis"
	"github.com/galewright/galewright/internal/harness/loadtest/check"
	"github.com/galewright/galewright/internal/harness/loadtest/history"
	"github.com/galewright/galewright/internal/harness/loadtest/history/historytest"
	"github.com/galewright/galewright/internal/wire"
)

func TestUploadThatFailsOrLeavesTheStorageIsLostData(t *testing.T) {
	for expectedMessage, editHistory := range map[string]func(*builder){
		"[]": func(b *builder) { completeTransfer(b, "01") },
		"the storage lacks it": func(b *builder) {
			completeTransfer(b, "01")
			b.Digests = b.Digests[:2]
		},
		"failed with 131072 bytes saved": func(b *builder) {
			saveHalf(b)
			b.AddProgress(14, field, history.Progress{State: failed, SavedBytes: 2 * wire.ChunkSize})
		},
	} {
		b := historytest.NewBuilder()
		editHistory(b)
		b.ViewerLegs = []*history.Session{historytest.NewBuilder().Session}
		legs, err := analysis.AnalyzeLegs(b.Run, b.Session)
		require.NoError(t, err)
		require.Contains(t, fmt.Sprint(check.FindViolations(legs[0])), expectedMessage)
	}
}

func TestSFUBuffersNoChunkOfAnOlderEpochThanItsOwnNewest(t *testing.T) {
	for _, isSameInstance := range []bool{true, false} {
		b, newer := historytest.NewBuilder(), expert
		if b.AddOffer(5, 4); !isSameInstance {
			newer = b.StartInstance(10, wire.Role_EXPERT)
		}
		b.AddStoreOperation(12, newer, history.StoreOperation{Kind: history.ChunkWritten, Epoch: 2})
		b.AddStoreOperation(13, expert, history.StoreOperation{Kind: history.ChunkWritten, Epoch: 1})
		b.ViewerLegs = []*history.Session{historytest.NewBuilder().Session}
		legs, err := analysis.AnalyzeLegs(b.Run, b.Session)
		require.NoError(t, err)
		violations := fmt.Sprint(check.FindViolations(legs[0]))
		require.Equal(t, isSameInstance, strings.Contains(violations, `accepted "write" under epoch 1`), violations)
	}
}

func TestViewerPublishesNoFileThatTheRegistryLacks(t *testing.T) {
	for _, kind := range []history.StoreOperationKind{history.FileSynced, history.FilePublished} {
		b, viewer := historytest.NewBuilder(), historytest.NewBuilder()
		viewer.AddStoreOperation(12, expert, history.StoreOperation{Kind: kind})
		b.ViewerLegs = []*history.Session{viewer.Session}
		legs, err := analysis.AnalyzeLegs(b.Run, b.Session)
		require.NoError(t, err)
		violations := fmt.Sprint(check.FindViolations(legs[1]))
		require.Equal(t, kind == history.FilePublished, strings.Contains(violations, "publishes the unknown transfer"), violations)
	}
}

func TestSFUSendsNoMoreFilesThanTheOtherLegsHaveUploaded(t *testing.T) {
	for _, deliveryCount := range []int{1, 2} {
		b, viewer := historytest.NewBuilder(), historytest.NewBuilder()
		b.AddOffer(5, 4)
		for index := range deliveryCount {
			viewer.AddTraffic(6, 7, expert, history.Flow{Kind: history.Segments, Epoch: 1, Transfer: wire.TransferID(100 + index)})
		}
		b.ViewerLegs = []*history.Session{viewer.Session}
		legs, err := analysis.AnalyzeLegs(b.Run, b.Session)
		require.NoError(t, err)
		violations := fmt.Sprint(check.FindViolations(legs[1]))
		require.Equal(t, deliveryCount > 1, strings.Contains(violations, "the SFU sends 2 files"), violations)
	}
}
