//go:build !noharness

package main

import (
	"fmt"
	"net/netip"
	"os"

	"github.com/spf13/cobra"

	"github.com/galewright/galewright/internal/harness/loadtest"
)

// loadtestSecretVariable holds the secret between a coordinator and its remote hosts.
const loadtestSecretVariable = "GALEWRIGHT_LOADTEST_SECRET"

func newJoinCommand() *cobra.Command {
	var options loadtest.JoinOptions
	command := &cobra.Command{
		Use:   "join worker|signaling|relay HOST:PORT",
		Short: "Run one worker or node for a coordinator on another machine",
		Long: "Run one worker or one node for the coordinator that listens at HOST:PORT, until its run ends.\n" +
			"Both need the same random secret in " + loadtestSecretVariable + ".",
		Args: cobra.ExactArgs(2),
		RunE: func(command *cobra.Command, args []string) (err error) {
			options.Role, options.Coordinator = loadtest.HostRole(args[0]), args[1]
			if options.Secret, err = getLoadtestSecret(); err != nil {
				return withExitCode(exitBadInput, err)
			}
			return loadtest.Join(command.Context(), options)
		},
	}
	command.Flags().TextVar(&options.Address, "address", netip.Addr{},
		"local `IP` that others reach (default: the one that reaches the coordinator)")
	addDirectoryFlags(command.Flags(), &options.DataDirectory, &options.LogDirectory)
	return command
}

func getLoadtestSecret() (string, error) {
	secret := os.Getenv(loadtestSecretVariable)
	if secret == "" {
		return "", fmt.Errorf("set %s to a random secret, such as the output of 'openssl rand -hex 16'",
			loadtestSecretVariable)
	}
	return secret, nil
}
