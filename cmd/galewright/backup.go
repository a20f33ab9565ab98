package main

import (
	"archive/zip"
	"bytes"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strings"

	"github.com/spf13/cobra"

	"github.com/galewright/galewright/internal/peer/storage/chunkstore/filesystem"
	"github.com/galewright/galewright/internal/platform/durablefile"
	"github.com/galewright/galewright/internal/server/admin/api"
	"github.com/galewright/galewright/internal/server/admin/display"
)

func newBackupCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "backup FILE",
		Short: "Write the registry of a running cluster to a file, and keep an earlier file under a dated name",
		Args:  cobra.ExactArgs(1),
	}
	return configureAPICommand(command, display.WriteBackupManifest, writeBackupFile)
}

func writeBackupFile(ctx context.Context, client *api.Client, args []string) (api.BackupManifest, error) {
	var archive bytes.Buffer
	manifest, err := client.WriteBackup(ctx, &archive)
	if err != nil {
		return manifest, err
	}
	return manifest, storeBackup(args[0], archive.Bytes())
}

// storeBackup durably writes content to path, or to the file that it links to. No rename replaces a
// file, so neither a crash nor a concurrent command loses a backup.
func storeBackup(path string, content []byte) error {
	if target, err := filepath.EvalSymlinks(path); err == nil {
		path = target
	}
	temporaryPath := path + "." + rand.Text() + ".tmp"
	if err := durablefile.ReplaceFile(temporaryPath, content, 0o600); err != nil {
		return err
	}
	defer os.Remove(temporaryPath)
	for {
		err := filesystem.Host{}.RenameExclusive(temporaryPath, path)
		if err == nil {
			directory, _ := filepath.Split(path)
			return durablefile.SyncDirectory(directory + ".")
		}
		if errors.Is(err, fs.ErrExist) {
			err = renameToDatedName(path)
		}
		// A concurrent command may have renamed the earlier file first.
		if _, statErr := os.Stat(temporaryPath); err != nil && (statErr != nil || !errors.Is(err, fs.ErrNotExist)) {
			return err
		}
	}
}

// renameToDatedName adds the file's modification time to its name: registry.zip becomes registry-20270110T053849Z.zip.
func renameToDatedName(path string) error {
	status, err := os.Lstat(path)
	if err != nil {
		return err
	} else if !status.Mode().IsRegular() {
		return withExitCode(exitBadInput, fmt.Errorf("%s is not a regular file", path))
	}
	extension := filepath.Ext(path)
	stem := strings.TrimSuffix(path, extension) + status.ModTime().UTC().Format("-20060102T150405Z")
	err = filesystem.Host{}.RenameExclusive(path, stem+extension)
	for suffix := 2; errors.Is(err, fs.ErrExist); suffix++ {
		err = filesystem.Host{}.RenameExclusive(path, fmt.Sprintf("%s_%d%s", stem, suffix, extension))
	}
	return err
}

func newRestoreCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "restore FILE",
		Short: "Load a backup into a running cluster that has no session",
		Args:  cobra.ExactArgs(1),
	}
	return configureAPICommand(command, display.WriteBackupManifest, restoreBackupFile)
}

func restoreBackupFile(ctx context.Context, client *api.Client, args []string) (api.BackupManifest, error) {
	archive, err := zip.OpenReader(args[0])
	if err != nil {
		return api.BackupManifest{}, withExitCode(exitBadInput, fmt.Errorf("read the backup %s: %w", args[0], err))
	}
	defer archive.Close()
	ctx, cancel := context.WithTimeout(ctx, defaultChangeTimeout)
	defer cancel()
	return client.RestoreBackup(ctx, archive)
}
