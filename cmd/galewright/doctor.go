package main

import (
	"encoding/json"
	"errors"
	"fmt"

	"github.com/spf13/cobra"

	"github.com/galewright/galewright/internal/peer/doctor"
	"github.com/galewright/galewright/internal/platform/clock"
	"github.com/galewright/galewright/internal/platform/network"
	"github.com/galewright/galewright/internal/platform/network/httpclient"
)

func newDoctorCommand() *cobra.Command {
	var config doctor.Config
	var caFile string
	var printsJSON bool
	command := &cobra.Command{
		Use:   "doctor",
		Short: "Test what this site's network allows",
		Long: "Test name lookups, signaling nodes and relay transports on each uplink, and say what to ask the\n" +
			"firewall's owner for. It needs no token and joins no session.\n\n" +
			"Each flag can also be set in the environment: --ca-file as GALEWRIGHT_CA_FILE.\n" +
			"The exit code is 0 if a node answers and a relay carries data, 1 if not, and 2 for a bad flag or file.",
		Args: cobra.NoArgs,
		PreRunE: func(command *cobra.Command, _ []string) (err error) {
			if err := setFlagsFromEnvironment(command.Flags()); err != nil {
				return err
			}
			if len(config.URLs) == 0 {
				return errors.New("--url or GALEWRIGHT_URL is required")
			}
			for _, nodeURL := range config.URLs {
				if err := httpclient.ValidateNodeURL(nodeURL); err != nil {
					return err
				}
			}
			if config.StepTimeout <= 0 {
				return fmt.Errorf("--step-timeout is %v, expected a positive duration", config.StepTimeout)
			}
			config.TLS, err = loadClientTLS(caFile)
			return err
		},
		RunE: func(command *cobra.Command, _ []string) (err error) {
			config.Access = network.NewAccess(&network.Host{}, clock.NewSystem())
			report := doctor.Run(command.Context(), config)
			if err := command.Context().Err(); err != nil {
				return err
			}
			if printsJSON {
				err = json.NewEncoder(command.OutOrStdout()).Encode(report)
			} else {
				err = report.WriteText(command.OutOrStdout())
			}
			if err == nil && !report.OK {
				return errors.New("no signaling node can be reached, or no relay carries data")
			}
			return err
		},
	}
	flags := command.Flags()
	flags.StringSliceVar(&config.URLs, "url", nil, "`URL` of a signaling node; may be repeated (required)")
	flags.StringVar(&caFile, "ca-file", "", "verify nodes with the PEM certificates in `FILE` (default: the system's)")
	flags.DurationVar(&config.StepTimeout, "step-timeout", doctor.DefaultStepTimeout,
		"timeout for each lookup, handshake and response")
	flags.BoolVar(&printsJSON, "json", false, "print the report as JSON")
	return command
}
