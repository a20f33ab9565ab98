package leader

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/galewright/galewright/internal/wire"
)

func TestReportedFailureIsAccompaniedByItsSuccessors(t *testing.T) {
	const failed, completed = wire.TransferState_TRANSFER_FAILED, wire.TransferState_TRANSFER_COMPLETED
	buildTransfer := func(id uint64, state wire.TransferState, digest string, replaces uint64) *wire.Transfer {
		return &wire.Transfer{Id: id, State: state, File: &wire.FileInfo{Name: "a", Digest: []byte(digest), Replaces: replaces}}
	}
	isOmitted := map[uint64]bool{2: true, 3: true, 4: true, 5: true}
	includeSuccessors([]*wire.Transfer{
		buildTransfer(1, failed, "old", 0), buildTransfer(2, failed, "new", 1), buildTransfer(3, completed, "other", 0),
		buildTransfer(4, completed, "new", 0), buildTransfer(5, completed, "new", 0),
	}, isOmitted)
	require.Equal(t, map[uint64]bool{2: false, 3: true, 4: false, 5: true}, isOmitted)
}
