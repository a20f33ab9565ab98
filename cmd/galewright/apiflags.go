package main

import (
	"context"
	"crypto/tls"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"strings"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"github.com/galewright/galewright/internal/admin/api"
)

// apiFlags select a cluster's API and the key for it.
type apiFlags struct {
	flags                pflag.FlagSet
	urls                 []string
	key, keyFile, caFile string
}

func (f *apiFlags) addFlags(flags *pflag.FlagSet) {
	f.flags.StringSliceVar(&f.urls, "admin-url", nil, "`URLs` of signaling nodes' admin listeners, tried in turn (GALEWRIGHT_ADMIN_URL)")
	f.flags.StringVar(&f.key, "api-key", "", "API `KEY` (GALEWRIGHT_API_KEY)")
	f.flags.StringVar(&f.keyFile, "api-key-file", "", "read the API key from `FILE` instead (GALEWRIGHT_API_KEY_FILE)")
	f.flags.StringVar(&f.caFile, "ca-file", "", "verify admin listeners with the PEM certificates in `FILE` (GALEWRIGHT_CA_FILE)")
	flags.AddFlagSet(&f.flags)
}

func (f *apiFlags) newClient() (*api.Client, error) {
	isKeyOnCommandLine := f.flags.Changed("api-key")
	if err := setFlagsFromEnvironment(&f.flags); err != nil {
		return nil, err
	}
	if len(f.urls) == 0 {
		return nil, errors.New("--admin-url or GALEWRIGHT_ADMIN_URL is required; 'galewright dev' prints it")
	}
	if f.keyFile != "" && !isKeyOnCommandLine {
		content, err := os.ReadFile(f.keyFile)
		if err != nil {
			return nil, fmt.Errorf("--api-key-file: %w", err)
		}
		f.key = string(content)
	}
	if f.key = strings.Trim(f.key, "\ufeff \t\r\n"); f.key == "" {
		return nil, errors.New("--api-key-file, --api-key or GALEWRIGHT_API_KEY is required")
	}
	if f.caFile == "" {
		return api.NewClient(f.urls, f.key, nil)
	}
	roots, err := loadAuthorities(f.caFile)
	if err != nil {
		return nil, fmt.Errorf("--ca-file: %w", err)
	}
	return api.NewClient(f.urls, f.key, &tls.Config{RootCAs: roots})
}

// configureAPICommand makes command print the result of call, as JSON or through writeText.
func configureAPICommand[Result any](
	command *cobra.Command, writeText func(io.Writer, Result) error, call func(context.Context, *api.Client, []string) (Result, error),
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
		if failure, isResponse := errors.AsType[*api.Error](err); isResponse && failure.Code == api.CodeInvalidArgument {
			return withExitCode(exitBadInput, err)
		} else if err != nil {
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
