package main

import (
	"crypto/tls"
	"fmt"
	"os"
	"strings"

	"github.com/spf13/pflag"

	"github.com/galewright/galewright/internal/server/keys"
	"github.com/galewright/galewright/internal/server/settings"
)

// setFlagsFromEnvironment gives each flag that the command line omits the value of GALEWRIGHT_FLAG_NAME.
func setFlagsFromEnvironment(flags *pflag.FlagSet) (err error) {
	flags.VisitAll(func(flag *pflag.Flag) {
		name := settings.GetVariableName(flag.Name)
		if value := os.Getenv(name); value != "" && !flag.Changed {
			if setErr := flag.Value.Set(value); setErr != nil {
				err = fmt.Errorf("%s: %w", name, setErr)
			}
		}
	})
	return err
}

// readSecretFlag returns the value of the flag name, or the content of the file that the
// flag name-file selects. The file takes precedence unless name is on the command line.
func readSecretFlag(flags *pflag.FlagSet, name string) (string, error) {
	path := flags.Lookup(name + "-file").Value.String()
	if path == "" || flags.Changed(name) {
		return strings.Trim(flags.Lookup(name).Value.String(), "\ufeff \t\r\n"), nil
	}
	secret, err := keys.ReadSecret(path)
	if err != nil {
		return "", fmt.Errorf("--%s-file: %w", name, err)
	}
	return secret, nil
}

// loadClientTLS trusts the authorities of a --ca-file value. For an empty path it
// returns nil, which selects the system's.
func loadClientTLS(path string) (*tls.Config, error) {
	if path == "" {
		return nil, nil
	}
	authorities, err := keys.ReadAuthorities(path)
	if err != nil {
		return nil, fmt.Errorf("--ca-file: %w", err)
	}
	return &tls.Config{RootCAs: authorities.BuildPool()}, nil
}
