package main

import (
	"archive/zip"
	"bytes"
	"context"
	"fmt"

	"github.com/spf13/cobra"

	"github.com/galewright/galewright/internal/platform/durablefile"
	"github.com/galewright/galewright/internal/server/admin/api"
	"github.com/galewright/galewright/internal/server/admin/display"
)

func newBackupCommand() *cobra.Command {
	command := &cobra.Command{
		Use: "backup FILE", Short: "Write the registry of a running cluster to a file", Args: cobra.ExactArgs(1),
	}
	return configureAPICommand(command, display.WriteBackupManifest, writeBackupFile)
}

// writeBackupFile replaces an earlier backup only with a complete one.
func writeBackupFile(ctx context.Context, client *api.Client, args []string) (api.BackupManifest, error) {
	var archive bytes.Buffer
	manifest, err := client.WriteBackup(ctx, &archive)
	if err != nil {
		return manifest, err
	}
	if earlier, err := zip.OpenReader(args[0]); err == nil {
		later, err := zip.NewReader(bytes.NewReader(archive.Bytes()), int64(archive.Len()))
		if err == nil {
			err = api.CheckBackupReplacement(earlier, later)
		}
		if earlier.Close(); err != nil {
			return manifest, fmt.Errorf("%s was not replaced: %w", args[0], err)
		}
	}
	return manifest, durablefile.ReplaceFile(args[0], archive.Bytes(), 0o600)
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
