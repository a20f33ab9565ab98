package registry_test

import (
	"compress/gzip"
	"crypto/sha256"
	"io"
	"os"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/encoding/protowire"

	"github.com/galewright/galewright/internal/server/registry"
	"github.com/galewright/galewright/internal/wire"
)

// Commit c525ea2 wrote the logs of format 1.
func TestFormat1LogsReplayExactly(t *testing.T) { replayLogs(t, "testdata/format1_logs.gz", 1, 24) }

// Replicas of commit a457f88 apply these commands beside new ones during an upgrade.
func TestFormat2LogsReplayExactly(t *testing.T) { replayLogs(t, "testdata/format2_logs.gz", 2, 24) }

// So do replicas of commit bfc521f.
func TestFormat3LogsReplayExactly(t *testing.T) { replayLogs(t, "testdata/format3_logs.gz", 3, 24) }

// Commit cea17701 wrote these logs in its simulation and unit tests. They cover each shape of command that occurred there.
func TestFormat4LogsReplayExactly(t *testing.T) { replayLogs(t, "testdata/format4_logs.gz", 4, 109) }

// replayLogs checks the logs of an earlier release. Each is a snapshot, commands, and the digest of the result code and
// the snapshot after every command.
func replayLogs(t *testing.T, path string, formatVersion byte, logCount int) {
	file, err := os.Open(path)
	require.NoError(t, err)
	defer file.Close()
	reader, err := gzip.NewReader(file)
	require.NoError(t, err)
	encoded, err := io.ReadAll(reader)
	require.NoError(t, err)
	logs := splitRecords(t, encoded)
	require.Len(t, logs, logCount)
	for index, log := range logs {
		records, f, digest := splitRecords(t, log), fixture{registry.New(), t}, sha256.New()
		require.NoError(t, f.Restore(records[0]))
		for _, command := range records[1 : len(records)-1] {
			digest.Write([]byte{byte(f.Apply(command).(registry.Result).Code)})
			snapshot := f.takeSnapshot()
			snapshot[1] = formatVersion // The value of format_version.
			digest.Write(snapshot)
		}
		require.Equal(t, records[len(records)-1], digest.Sum(nil), "log at index %d", index)
	}
}

func splitRecords(t *testing.T, encoded []byte) (records [][]byte) {
	for len(encoded) > 0 {
		record, size := protowire.ConsumeBytes(encoded)
		require.Positive(t, size)
		records, encoded = append(records, record), encoded[size:]
	}
	return records
}

func TestLaterFormatAppearsOnlyAfterACommandOfIt(t *testing.T) {
	backup := newFixture(t).takeSnapshot()
	f := fixture{registry.New(), t}
	restore := &registry.RestoreChunk{Digest: []byte{1}, Data: backup, IsLast: true}
	for version := uint32(2); version < registry.FormatVersion; version++ {
		require.Equal(t, wire.Result_INVALID, f.applyCommand(&registry.Command{FormatVersion: version, Restore: restore}).Code)
		require.EqualValues(t, version, f.takeSnapshot()[1])
	}
	require.Equal(t, wire.Result_APPLIED, f.applyCommand(&registry.Command{Restore: restore}).Code)
	require.EqualValues(t, registry.FormatVersion, f.takeSnapshot()[1])
}
