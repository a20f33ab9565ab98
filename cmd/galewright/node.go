package main

import (
	"github.com/spf13/cobra"

	"github.com/galewright/galewright/internal/server/daemon"
)

const nodeCommandHelp = `

Each setting is a flag, an environment variable (--node-ca is GALEWRIGHT_NODE_CA) and a key of the
--config file, in that order of precedence. Changed keys and certificates take effect without a restart.`

func newSignalingCommand() *cobra.Command {
	return configureNodeCommand(daemon.Signaling, &cobra.Command{
		Use:   "signaling",
		Short: "Run one signaling node",
		Long: "Run one signaling node. On SIGINT or SIGTERM it hands its shards and sockets to " +
			"other nodes before it exits.",
	})
}

func newRelayCommand() *cobra.Command {
	return configureNodeCommand(daemon.Relay, &cobra.Command{
		Use: "relay", Short: "Run one TURN relay",
		Long: "Run one TURN relay. On SIGINT or SIGTERM it drains before it exits.",
	})
}

func newSFUCommand() *cobra.Command {
	return configureNodeCommand(daemon.SFU, &cobra.Command{
		Use: "sfu", Short: "Run one selective forwarding unit, for group calls",
		Long: "Run one selective forwarding unit, for group calls. On SIGINT or SIGTERM it drains before it exits.",
	})
}

func configureNodeCommand(kind daemon.Kind, command *cobra.Command) *cobra.Command {
	command.Long += nodeCommandHelp
	command.Args = cobra.NoArgs
	flags := command.Flags()
	isCheck := flags.Bool("check", false, "validate the settings and key files, print the effective settings, and exit")
	kind.NewSettings().AddFlags(flags)
	command.RunE = func(*cobra.Command, []string) error {
		if *isCheck {
			return withExitCode(exitBadInput, kind.CheckConfig(flags, command.OutOrStdout()))
		}
		return kind.Run(command.Context(), flags, command.ErrOrStderr())
	}
	return command
}
