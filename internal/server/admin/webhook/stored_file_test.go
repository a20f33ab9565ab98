package webhook

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/galewright/galewright/internal/server/catalog"
	"github.com/galewright/galewright/internal/server/registry"
	"github.com/galewright/galewright/internal/wire"
)

func TestStoredFileEventNamesTheCatalogsEntry(t *testing.T) {
	event := convertEvent(&registry.Event{
		Kind: registry.EventKind_FILE_STORED, SessionId: "survey.ana.x", CallId: "survey",
		Transfer: &wire.Transfer{Id: 7, State: wire.TransferState_TRANSFER_COMPLETED, File: &wire.FileInfo{Name: "scan.bin", ChunkSize: wire.ChunkSize}},
	})
	require.Equal(t, []string{"file.stored", "survey", catalog.DeriveFileID("survey.ana.x", 7).String(), "scan.bin"},
		[]string{event.Type, event.Data.CallID, event.Data.FileID, event.Data.Transfer.Name})
}
