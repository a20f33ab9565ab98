// Galewright is the session layer's one binary: production nodes, a local
// cluster, the load generator and the operator's tools.
//
// This package only parses flags.
package main

import (
	"context"
	"fmt"
	"os"
	"os/signal"
	"syscall"

	"github.com/spf13/cobra"
)

func newRootCommand() *cobra.Command {
	root := &cobra.Command{
		Use:           "galewright",
		Short:         "Session layer for live video and file transfer over unreliable links",
		Version:       formatVersion(),
		SilenceUsage:  true,
		SilenceErrors: true,
	}
	root.AddCommand(
		newSignalingCommand(), newRelayCommand(), newSFUCommand(), newGenerateCommand(), newRotateCommand(),
		newTokenCommand(), newSessionsCommand(), newCallsCommand(), newFilesCommand(), newRecordingsCommand(), newClusterCommand(),
		newSendCommand(), newReceiveCommand(), newDoctorCommand(),
		newVersionCommand(),
	)
	root.AddCommand(listHarnessCommands()...)
	classifyRunErrors(root)
	return root
}

func main() {
	abortOnPanic()
	runHarnessChild()
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	context.AfterFunc(ctx, stop) // A second signal terminates the process at once.
	if err := newRootCommand().ExecuteContext(ctx); err != nil {
		fmt.Fprintln(os.Stderr, "galewright:", err)
		os.Exit(getExitCode(err))
	}
}
