package main

import (
	"github.com/spf13/cobra"

	"github.com/galewright/galewright/client/s3bucket"
	"github.com/galewright/galewright/internal/peer/filecopy"
)

func newReceiveCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "receive DIR|s3://BUCKET/PREFIX",
		Short: "Save the files that the other peer of a session sends",
		Long: `Save the files that the other peer of a session sends, until the session ends or Ctrl-C.

A file appears in DIR only when it is complete and verified, and never replaces another.
Partial files stay in DIR/.galewright, from which the same command resumes.

In a bucket, a file becomes PREFIX/files/SESSION_ID/TRANSFER_ID/NAME, and the command resumes on any
machine. It reads AWS_ENDPOINT_URL, AWS_REGION, AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY.`,
		Args: cobra.ExactArgs(1),
	}
	return configurePeerCommand(command, func(config filecopy.Config, args []string) error {
		if !s3bucket.IsURL(args[0]) {
			config.Directory = args[0]
		} else if bucket, err := s3bucket.Open(args[0], s3bucket.Config{}); err != nil {
			return withExitCode(exitBadInput, err)
		} else {
			config.Bucket = bucket
		}
		return filecopy.Receive(command.Context(), config)
	})
}
