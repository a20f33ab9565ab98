package main

import (
	"context"
	"encoding/json"
	"errors"
	"io"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"github.com/galewright/galewright/internal/server/admin/api"
)

// apiFlags select a cluster's API and the key for it.
type apiFlags struct {
	flags  pflag.FlagSet
	urls   []string
	caFile string
}

func (f *apiFlags) addFlags(flags *pflag.FlagSet) {
	f.flags.StringSliceVar(
		&f.urls,
		"admin-url",
		nil,
		"`URLs` of signaling nodes' admin listeners, tried in turn (GALEWRIGHT_ADMIN_URL)",
	)
	f.flags.String("api-key", "", "API `KEY` (GALEWRIGHT_API_KEY)")
	f.flags.String("api-key-file", "", "read the API key from `FILE` instead (GALEWRIGHT_API_KEY_FILE)")
	f.flags.StringVar(
		&f.caFile,
		"ca-file",
		"",
		"verify admin listeners with the PEM certificates in `FILE` (GALEWRIGHT_CA_FILE)",
	)
	flags.AddFlagSet(&f.flags)
}

func (f *apiFlags) newClient() (*api.Client, error) {
	if err := setFlagsFromEnvironment(&f.flags); err != nil {
		return nil, err
	}
	if len(f.urls) == 0 {
		return nil, errors.New("--admin-url or GALEWRIGHT_ADMIN_URL is required; 'galewright dev' prints it")
	}
	key, err := readSecretFlag(&f.flags, "api-key")
	if err != nil {
		return nil, err
	}
	if key == "" {
		return nil, errors.New("--api-key-file, --api-key or GALEWRIGHT_API_KEY is required")
	}
	tlsConfig, err := loadClientTLS(f.caFile)
	if err != nil {
		return nil, err
	}
	return api.NewClient(f.urls, key, tlsConfig)
}

// configureAPICommand makes command print the result of call, as JSON or through writeText.
func configureAPICommand[Result any](
	command *cobra.Command,
	writeText func(io.Writer, Result) error,
	call func(context.Context, *api.Client, []string) (Result, error),
) *cobra.Command {
	var flags apiFlags
	flags.addFlags(command.Flags())
	isJSON := command.Flags().Bool("json", false, "print the result as JSON, in the API's schema")
	command.RunE = func(_ *cobra.Command, args []string) error {
		client, err := flags.newClient()
		if err != nil {
			return withExitCode(exitBadInput, err)
		}
		result, err := call(command.Context(), client, args)
		if err != nil {
			return err
		}
		if !*isJSON {
			return writeText(command.OutOrStdout(), result)
		}
		encoder := json.NewEncoder(command.OutOrStdout())
		encoder.SetIndent("", "  ")
		return encoder.Encode(result)
	}
	return command
}

// newCommandGroup returns a command that only holds subcommands, and rejects an unknown one.
func newCommandGroup(name, summary string, subcommands ...*cobra.Command) *cobra.Command {
	group := &cobra.Command{
		Use: name, Short: summary, Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error { return command.Help() },
	}
	group.AddCommand(subcommands...)
	return group
}

func addTenantFlag(command *cobra.Command, tenant *string) {
	command.Flags().StringVar(tenant, "tenant", "", "`NAME` of the tenant (default: that of the API key, if it has one)")
}
