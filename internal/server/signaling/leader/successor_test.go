package leader

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/galewright/galewright/internal/server/registry"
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

func TestResolvedFailuresAndThoseOfTheOtherSenderDoNotHideAMissingFile(t *testing.T) {
	const failed, completed = wire.TransferState_TRANSFER_FAILED, wire.TransferState_TRANSFER_COMPLETED
	var transfers []*wire.Transfer
	addTransfer := func(sender wire.Role, state wire.TransferState, file *wire.FileInfo) {
		id := uint64(len(transfers) + 1)
		transfers = append(transfers, &wire.Transfer{Id: id, Version: id, Sender: sender, State: state, File: file})
	}
	addTransfer(wire.Role_FIELD, failed, &wire.FileInfo{Name: "missing"})
	for index := range 500 {
		repeated := &wire.FileInfo{Name: fmt.Sprint("repeated", index)}
		addTransfer(wire.Role_FIELD, failed, repeated)
		addTransfer(wire.Role_FIELD, completed, repeated)
		addTransfer(wire.Role_FIELD, failed, &wire.FileInfo{Name: fmt.Sprint("replaced", index)})
		addTransfer(wire.Role_FIELD, completed, &wire.FileInfo{Name: "replacement", Replaces: uint64(len(transfers))})
		addTransfer(wire.Role_EXPERT, failed, &wire.FileInfo{Name: fmt.Sprint("opposed", index)})
	}
	s := session{state: &registry.Session{Expert: &registry.Participant{RegisteredVersion: 3000}}}
	require.Equal(t, "missing", s.omitEarlierOutcomes(transfers, wire.Role_EXPERT, nil)[0].File.Name)
}
