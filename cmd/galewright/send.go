package main

import (
	"os"
	"path/filepath"
	"runtime/debug"

	"github.com/spf13/cobra"

	"github.com/galewright/galewright/internal/peer/filecopy"
	"github.com/galewright/galewright/internal/wire"
)

const (
	// sendMemoryLimit is the runtime's soft limit. Without it, a collection that is short of CPU lets the heap overshoot.
	// The mapped executable adds about 45 MB to the resident memory.
	sendMemoryLimit    = 38 << 20
	memoryLimitPerFile = 256 << 10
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
		fileCount := len(paths)
		if options.Recursive {
			fileCount = wire.MaxUnfinishedTransferCount
		}
		defer debug.SetMemoryLimit(debug.SetMemoryLimit(sendMemoryLimit + int64(fileCount)*memoryLimitPerFile))
		return filecopy.Send(command.Context(), config, paths, options)
	})
}
