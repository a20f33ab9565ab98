package main

import (
	"errors"
	"fmt"
	"runtime/debug"
	"time"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"github.com/galewright/galewright/internal/peer/filecopy"
)

// peerGCPercent keeps a transfer at full speed below 100 MB. Its buffers hold no pointers, so collections are cheap.
const peerGCPercent = 40

const peerCommandHelp = `

Each flag can also be set in the environment: --token-file as GALEWRIGHT_TOKEN_FILE.
The exit code is 0 if every file arrived, 1 if not, and 2 for a bad flag, file or token.`

// defaultConnectTimeout allows several dials on a satellite link.
const defaultConnectTimeout = 30 * time.Second

// peerFlags are the flags that send and receive share.
type peerFlags struct {
	config                   filecopy.Config
	token, tokenFile, caFile string
	uplinkCosts              []string
}

// configurePeerCommand adds the shared flags to command and makes it call run.
func configurePeerCommand(
	command *cobra.Command,
	run func(config filecopy.Config, args []string) error,
) *cobra.Command {
	var values peerFlags
	flags := command.Flags()
	flags.StringSliceVar(&values.config.URLs, "url", nil, "`URL` of a signaling node; may be repeated (required)")
	flags.StringVar(&values.token, "token", "", "this peer's `TOKEN`; the two sides use different roles")
	flags.StringVar(
		&values.tokenFile,
		"token-file",
		"",
		"read the token from `FILE` instead, and again when it expires",
	)
	flags.StringVar(&values.caFile, "ca-file", "",
		"verify nodes with the PEM certificates in `FILE` (default: the system's)")
	flags.DurationVar(&values.config.ConnectTimeout, "connect-timeout", defaultConnectTimeout,
		"timeout for the cluster's first answer; 0 for none")
	flags.StringSliceVar(&values.uplinkCosts, "uplink-cost", nil,
		"`INTERFACE=COST`: unmetered, backup or metered; may be repeated (default: backup, except the default route)")
	flags.BoolVar(&values.config.AllowMeteredFiles, "allow-metered", false, "let files use metered uplinks")
	flags.BoolVar(&values.config.ShowRoutes, "show-routes", false,
		"print each route's uplink, state, round trip, loss and bytes")
	command.MarkFlagsMutuallyExclusive("token", "token-file")
	command.Long += peerCommandHelp
	command.PreRunE = func(*cobra.Command, []string) error { return values.resolveConfig(flags) }
	command.RunE = func(_ *cobra.Command, args []string) error {
		debug.SetGCPercent(peerGCPercent)
		values.config.Results, values.config.Progress = command.OutOrStdout(), command.ErrOrStderr()
		return run(values.config, args)
	}
	return command
}

func (f *peerFlags) resolveConfig(flags *pflag.FlagSet) (err error) {
	if err := setFlagsFromEnvironment(flags); err != nil {
		return err
	}
	switch {
	case len(f.config.URLs) == 0:
		return errors.New("--url or GALEWRIGHT_URL is required")
	case f.token == "" && f.tokenFile == "":
		return errors.New("--token, --token-file or GALEWRIGHT_TOKEN is required")
	}
	f.config.ReadToken = func() (string, error) { return readSecretFlag(flags, "token") }
	if f.config.UplinkCosts, err = filecopy.ParseUplinkCosts(f.uplinkCosts); err != nil {
		return fmt.Errorf("--uplink-cost: %w", err)
	}
	f.config.GetTLS, err = watchClientTLS(f.caFile)
	return err
}
