package main

import (
	"github.com/spf13/cobra"

	"github.com/galewright/galewright/internal/peer/filecopy"
)

func newReceiveCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "receive DIR",
		Short: "Save the files that the other peer of a session sends",
		Long: `Save the files that the other peer of a session sends, until the session ends or Ctrl-C.

A file appears in DIR only when it is complete and verified, and never replaces another.
Partial files stay in DIR/.galewright, from which the same command resumes.`,
		Args: cobra.ExactArgs(1),
	}
	return configurePeerCommand(command, func(config filecopy.Config, args []string) error {
		config.Directory = args[0]
		return filecopy.Receive(command.Context(), config)
	})
}
