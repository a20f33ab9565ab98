package main

import (
	"github.com/spf13/cobra"

	"github.com/galewright/galewright/internal/demo"
)

func newDemoCommand() *cobra.Command {
	return &cobra.Command{
		Use:   "demo",
		Short: "Stall calls and transfers on a local cluster and show them recover, in about a minute",
		Args:  cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			result, err := demo.Run(command.Context(), command.OutOrStdout())
			if err != nil {
				return err
			}
			return getVerdictError(result)
		},
	}
}
