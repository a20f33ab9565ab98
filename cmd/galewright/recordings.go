package main

import (
	"context"
	"net/http"

	"github.com/spf13/cobra"

	"github.com/galewright/galewright/internal/server/admin/api"
	"github.com/galewright/galewright/internal/server/admin/display"
)

func newRecordingsCommand() *cobra.Command {
	inspect := configureAPICommand(
		&cobra.Command{Use: "inspect CALL", Short: "Show a recording's files, and which intervals are live, filled or lost", Args: cobra.ExactArgs(1)},
		display.WriteRecording, func(ctx context.Context, client *api.Client, args []string) (api.RecordingManifest, error) {
			return client.ReadRecording(ctx, args[0])
		})
	deletion := configureAPICommand(&cobra.Command{Use: "delete CALL", Short: "Delete the recording of an ended call for good", Args: cobra.ExactArgs(1)},
		display.WriteFileDeletion, func(ctx context.Context, client *api.Client, args []string) (api.FileDeletion, error) {
			return api.RequestCall[api.FileDeletion](ctx, client, http.MethodDelete, args[0], "/recording", nil)
		})
	return newCommandGroup("recordings", "Start, stop, download and delete the recordings of calls",
		newCallCommand("start", "Start recording a call", http.MethodPost, "/recording/start"),
		newCallCommand("stop", "Stop recording a call", http.MethodPost, "/recording/stop"),
		inspect, newGetRecordingCommand(), deletion)
}

func newGetRecordingCommand() *cobra.Command {
	command := &cobra.Command{Use: "get CALL", Short: "Download and verify a recording's video files and its manifest", Args: cobra.ExactArgs(1)}
	directory := command.Flags().StringP("output-dir", "o", ".", "create the recording's directory, CALL-REVISION, in `DIR`")
	return configureAPICommand(command, display.WriteSavedFiles, func(ctx context.Context, client *api.Client, args []string) ([]api.SavedFile, error) {
		return client.SaveRecording(ctx, args[0], *directory)
	})
}
