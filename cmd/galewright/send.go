package main

import (
	"os"
	"path/filepath"

	"github.com/spf13/cobra"

	"github.com/galewright/galewright/internal/peer/filecopy"
)

func newSendCommand() *cobra.Command {
	var stateDirectory string
	var options filecopy.SendOptions
	command := &cobra.Command{
		Use:   "send FILE...",
		Short: "Send files of up to 2 GiB each to the other peer of a session",
		Long: `Send files of up to 2 GiB each to the other peer of a session, encrypted end to end.

The command waits for the other peer, continues through outages, and exits when every
file is saved and verified. After an interruption, the same command resumes.

With the token of a participant in a call with storage, the files go into that storage,
which can read them, and no other participant is needed.`,
		Args: cobra.MinimumNArgs(1),
	}
	flags := command.Flags()
	flags.StringVar(&stateDirectory, "state-dir", "",
		"keep the state needed to resume in `DIR` (default: galewright in the user's cache directory)")
	flags.BoolVar(&options.EndSession, "end-session", false,
		"end the session afterwards, which makes 'galewright receive' exit")
	flags.BoolVarP(&options.Recursive, "recursive", "r", false, "send directories, with the relative path of each file")
	flags.StringVar(&options.Metadata, "metadata", "", "attach `TEXT` of up to 1,024 bytes to each file")
	return configurePeerCommand(command, func(config filecopy.Config, paths []string) error {
		if config.Directory = stateDirectory; stateDirectory == "" {
			cacheDirectory, err := os.UserCacheDir()
			if err != nil {
				return err
			}
			config.Directory = filepath.Join(cacheDirectory, "galewright")
		}
		return filecopy.Send(command.Context(), config, paths, options)
	})
}
