package main

import (
	"context"
	"errors"

	"github.com/spf13/cobra"

	"github.com/galewright/galewright/internal/server/admin/api"
	"github.com/galewright/galewright/internal/server/admin/display"
)

func newFilesCommand() *cobra.Command {
	list := configureAPICommand(&cobra.Command{Use: "list CALL", Short: "List a call's stored files", Args: cobra.ExactArgs(1)}, display.WriteFiles,
		func(ctx context.Context, client *api.Client, args []string) (api.FilePage, error) {
			return client.ListAllFiles(ctx, args[0])
		})
	return newCommandGroup("files", "List, download and delete the files that calls have stored", list, newGetFilesCommand(), newDeleteFilesCommand())
}

func newGetFilesCommand() *cobra.Command {
	command := &cobra.Command{
		Use: "get CALL [FILE_ID...]", Short: "Download and verify files, by default all of the call", Args: cobra.MinimumNArgs(1),
		Long: `Download and verify files, by default all of the call.

No file is replaced. One that is already there is skipped, and one whose path is taken goes into a directory named after its ID.`,
	}
	directory := command.Flags().StringP("output-dir", "o", ".", "save the files in `DIR`")
	return configureAPICommand(command, display.WriteSavedFiles, func(ctx context.Context, client *api.Client, args []string) ([]api.SavedFile, error) {
		return client.SaveFiles(ctx, args[0], args[1:], *directory)
	})
}

func newDeleteFilesCommand() *cobra.Command {
	command := &cobra.Command{Use: "delete CALL (FILE_ID... | --all)", Short: "Delete stored files for good"}
	deletesAll := command.Flags().Bool("all", false, "delete every file of the call")
	command.Args = func(_ *cobra.Command, args []string) error {
		if len(args) == 0 || *deletesAll != (len(args) == 1) {
			return errors.New("expected a call, and either file IDs or --all")
		}
		return nil
	}
	return configureAPICommand(command, display.WriteFileDeletion, func(ctx context.Context, client *api.Client, args []string) (api.FileDeletion, error) {
		if *deletesAll {
			return client.DeleteAllFiles(ctx, args[0])
		}
		return client.DeleteFiles(ctx, args[0], args[1:])
	})
}
