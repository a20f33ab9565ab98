package chunkstore_test

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/galewright/galewright/internal/peer/storage/chunkstore"
)

// setMetadataAge backdates the files in .galewright that match patterns.
func setMetadataAge(t *testing.T, directory string, age time.Duration, patterns ...string) {
	t.Helper()
	modifiedAt := time.Now().Add(-age)
	for _, pattern := range patterns {
		for _, path := range listMetadata(t, directory, pattern) {
			require.NoError(t, os.Chtimes(path, modifiedAt, modifiedAt))
		}
	}
}

func TestMarkerOfEndedSessionSparesSessionWithTheSameID(t *testing.T) {
	directory := t.TempDir()
	require.NoError(t, openSession(t, chunkstore.New(directory)).MarkEnded())
	file, _ := openFile(t, openSession(t, chunkstore.New(directory)), 1)
	saved := writeAndSync(t, file, 1, 0)

	endOtherSession(t, directory, 25*time.Hour)
	_, durable := openFile(t, openSession(t, chunkstore.New(directory)), 2)
	require.Equal(t, saved, durable)
}

func TestSessionWithExpiredMarkerOpensEmpty(t *testing.T) {
	directory := t.TempDir()
	ended := openSession(t, chunkstore.New(directory))
	require.NoError(t, ended.SaveState([]byte("left")))
	require.NoError(t, ended.MarkEnded())
	setMetadataAge(t, directory, 25*time.Hour, "ended/*")

	state, err := openSession(t, chunkstore.New(directory)).LoadState()
	require.NoError(t, err)
	require.Empty(t, state)
}

func TestMarkerWithoutStartCountRemovesOnlyASessionThatWasNotReopened(t *testing.T) {
	for _, isReopened := range []bool{false, true} {
		directory := t.TempDir()
		storeID, _ := openSession(t, chunkstore.New(directory)).GetIdentity()
		sessionDirectory := listMetadata(t, directory, "v1-*")[0]
		marker := filepath.Join(directory, ".galewright", "ended", filepath.Base(sessionDirectory)+"."+storeID)
		require.NoError(t, os.Mkdir(filepath.Dir(marker), 0o700))
		require.NoError(t, os.WriteFile(marker, nil, 0o600))
		if setMetadataAge(t, directory, 26*time.Hour, "v1-*"); isReopened {
			openSession(t, chunkstore.New(directory))
		}

		endOtherSession(t, directory, 25*time.Hour)
		_, err := os.Stat(sessionDirectory)
		require.Equal(t, isReopened, err == nil)
		require.NoFileExists(t, marker)
	}
}

func TestRefusedRunsDoNotExtendTheRetention(t *testing.T) {
	directory := t.TempDir()
	require.NoError(t, openSession(t, chunkstore.New(directory)).MarkEnded())
	setMetadataAge(t, directory, 13*time.Hour, "ended/*")
	require.NoError(t, openSession(t, chunkstore.New(directory)).MarkEnded())

	markers := listMetadata(t, directory, "ended/*.2")
	require.Len(t, markers, 1)
	status, err := os.Stat(markers[0])
	require.NoError(t, err)
	require.Greater(t, time.Since(status.ModTime()), 12*time.Hour)
}
