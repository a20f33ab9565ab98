package harness

import (
	"os"
	"os/exec"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

var productionPatterns = []string{
	"./client/...", "./cmd/...", "./mobile",
	"./internal/peer/...", "./internal/platform/...", "./internal/server/...", "./internal/wire/...",
}

// The tag noharness omits the binary's load test and development commands.
func TestNoProductionPackageImportsHarness(t *testing.T) {
	for _, platform := range []string{"linux/amd64", "darwin/arm64", "windows/amd64", "js/wasm"} {
		system, architecture, _ := strings.Cut(platform, "/")
		list := exec.CommandContext(t.Context(), "go", "list", "-C", "../..", "-e", "-deps", "-tags", "noharness",
			"-f", `{{range .Imports}}{{$.ImportPath}} imports {{println .}}{{end}}`)
		list.Args = append(list.Args, productionPatterns...)
		list.Env = append(os.Environ(), "GOOS="+system, "GOARCH="+architecture)
		output, err := list.Output()
		require.NoError(t, err)
		require.Contains(t, string(output), "/client imports ")
		for line := range strings.Lines(string(output)) {
			if importer, imported, _ := strings.Cut(line, " "); isHarness(imported) && !isHarness(importer) {
				t.Errorf("%s: %s", platform, line)
			}
		}
	}
}

func isHarness(importPath string) bool { return strings.Contains(importPath, "/internal/harness") }
