package main

import (
	"fmt"
	"os"
	"path/filepath"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func readDirectory(t *testing.T, directory string) map[string]string {
	entries, err := os.ReadDir(directory)
	require.NoError(t, err)
	contentByName := map[string]string{}
	for _, entry := range entries {
		content, err := os.ReadFile(filepath.Join(directory, entry.Name()))
		require.NoError(t, err)
		contentByName[entry.Name()] = string(content)
	}
	return contentByName
}

func TestBackupKeepsEachEarlierFileUnderADatedName(t *testing.T) {
	directory, writtenAt := t.TempDir(), time.Date(2027, 1, 10, 5, 38, 49, 0, time.UTC)
	path := filepath.Join(directory, "registry.zip")
	for _, content := range []string{"first", "second", "third"} {
		require.NoError(t, storeBackup(path, []byte(content)))
		require.NoError(t, os.Chtimes(path, writtenAt, writtenAt))
	}
	require.Equal(t, map[string]string{
		"registry-20270110T053849Z.zip": "first", "registry-20270110T053849Z_2.zip": "second", "registry.zip": "third",
	}, readDirectory(t, directory))
}

func TestConcurrentBackupsLoseNoFile(t *testing.T) {
	const commandCount = 16
	directory := t.TempDir()
	var commands sync.WaitGroup
	for index := range commandCount {
		commands.Go(func() {
			assert.NoError(t, storeBackup(filepath.Join(directory, "registry.zip"), fmt.Append(nil, index)))
		})
	}
	commands.Wait()
	require.Len(t, readDirectory(t, directory), commandCount)
}

func TestBackupDoesNotRenameADirectory(t *testing.T) {
	directory := t.TempDir()
	require.ErrorContains(t, storeBackup(directory, nil), "is not a regular file")
	require.DirExists(t, directory)
}
