package main

import (
	"os"
	"testing"

	"github.com/spf13/pflag"
	"github.com/stretchr/testify/require"
)

func TestSecretFlagSourcesAndEncodings(t *testing.T) {
	t.Chdir(t.TempDir())
	require.NoError(t, os.WriteFile("utf8", []byte("\ufeffkey\r\n\r\n"), 0o600))
	// Output redirection in Windows PowerShell writes UTF-16.
	require.NoError(t, os.WriteFile("utf16", []byte("\xff\xfek\x00e\x00y\x00\r\x00\n\x00"), 0o600))
	for argument, variable := range map[string]string{
		"--api-key-file=utf8":  "GALEWRIGHT_API_KEY",
		"--api-key-file=utf16": "GALEWRIGHT_API_KEY",
		"--api-key=key":        "GALEWRIGHT_API_KEY_FILE",
	} {
		t.Run(argument, func(t *testing.T) {
			t.Setenv(variable, "overridden")
			var values apiFlags
			flags := pflag.NewFlagSet("", pflag.ContinueOnError)
			values.addFlags(flags)
			require.NoError(t, flags.Parse([]string{argument}))
			require.NoError(t, setFlagsFromEnvironment(&values.flags))
			secret, err := readSecretFlag(&values.flags, "api-key")
			require.NoError(t, err)
			require.Equal(t, "key", secret)
		})
	}
}
