package release

import (
	"debug/buildinfo"
	"os"
	"path/filepath"
	"regexp"
	"runtime/debug"
	"testing"

	"github.com/stretchr/testify/require"
)

// The result is only linked. It is not run on a device.
func TestDocumentedCommandLinksTheSDKForAndroid(t *testing.T) {
	w := newWorkspace(t)
	manual, err := os.ReadFile(filepath.Join(w.checkout, "docs", "site-networks.md"))
	require.NoError(t, err)
	command := regexp.MustCompile(`(?m)^GOOS=android .*$`).Find(manual)
	require.NotNil(t, command)
	path := filepath.Join(w.directory, "example")
	w.directory, w.environment = w.checkout, append(w.environment, "GOFLAGS=-o="+path)
	w.runCommand("sh", "-c", string(command))

	info, err := buildinfo.ReadFile(path)
	require.NoError(t, err)
	require.Contains(t, info.Settings, debug.BuildSetting{Key: "GOOS", Value: "android"})
}
