// Package release tests the ways in which the project reaches a user outside the checkout.
// They take a few minutes; set GALEWRIGHT_TEST_RELEASE=1 to run them.
package release

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"runtime"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

const (
	enableVariable = "GALEWRIGHT_TEST_RELEASE"
	modulePath     = "github.com/galewright/galewright"
	version        = "v0.0.1-test"
)

// workspace is an empty directory outside the checkout.
type workspace struct {
	t                   *testing.T
	checkout, directory string
	environment         []string
}

func newWorkspace(t *testing.T) *workspace {
	if os.Getenv(enableVariable) == "" {
		t.Skip("set", enableVariable+"=1 to build and install releases")
	}
	checkout, err := filepath.Abs("../../..")
	require.NoError(t, err)
	return &workspace{t: t, checkout: checkout, directory: t.TempDir(), environment: os.Environ()}
}

func (w *workspace) runCommand(name string, arguments ...string) string {
	w.t.Helper()
	command := exec.CommandContext(w.t.Context(), name, arguments...)
	command.Dir, command.Env = w.directory, w.environment
	output, err := command.CombinedOutput()
	require.NoError(w.t, err, "%s\n%s", command, output)
	return strings.TrimSpace(string(output))
}

// publishModule tags the working tree in a new repository, and makes the go command fetch the module from
// its file URL. A separate module cache, filled from the user's, keeps that version out of the user's.
func (w *workspace) publishModule() {
	repository := w.t.TempDir()
	w.runCommand("git", "init", "--bare", repository)
	options := []string{
		"--git-dir",
		repository,
		"--work-tree",
		w.checkout,
		"-c",
		"user.name=test",
		"-c",
		"user.email=test@example.com",
	}
	for _, arguments := range [][]string{{"add", "--all"}, {"commit", "--message", version}, {"tag", version}} {
		w.runCommand("git", append(options, arguments...)...)
	}
	proxies := fmt.Sprintf(
		"file://%s/cache/download,%s", w.runCommand("go", "env", "GOMODCACHE"), w.runCommand("go", "env", "GOPROXY"),
	)
	w.environment = append(
		w.environment,
		"GIT_CONFIG_COUNT=1",
		"GIT_CONFIG_KEY_0=url.file://"+repository+".insteadOf",
		"GIT_CONFIG_VALUE_0=https://"+modulePath,
		"GIT_ALLOW_PROTOCOL=file",
		"GOPRIVATE="+modulePath,
		"GONOPROXY="+modulePath,
		"GOPROXY="+proxies,
		"GOMODCACHE="+w.t.TempDir(),
		"GOBIN="+w.directory,
		"GOFLAGS=-modcacherw -trimpath",
		"CGO_ENABLED=0",
	)
}

func (w *workspace) verifyBinary(relativePath string) {
	path := filepath.Join(w.directory, relativePath)
	require.Contains(w.t, w.runCommand(path, "version"), version)
	// The exit code of demo is 0 only if every promise has held.
	output := w.runCommand(path, "demo")
	require.Contains(w.t, output, "\nPASS: ")
	w.t.Log(output)
}

func TestArchiveRunsDemo(t *testing.T) {
	w := newWorkspace(t)
	checksums := w.runCommand(filepath.Join(w.checkout, "scripts", "release.sh"), version, ".")
	for _, suffix := range []string{
		"linux-amd64.tar.gz", "linux-arm64.tar.gz", "darwin-amd64.tar.gz", "darwin-arm64.tar.gz", "windows-amd64.zip",
	} {
		require.Contains(t, checksums, suffix)
	}
	w.runCommand("sha256sum", "--check", "SHA256SUMS")

	name := fmt.Sprintf("galewright-%s-%s-%s", version, runtime.GOOS, runtime.GOARCH)
	listing := w.runCommand("tar", "-xvzf", name+".tar.gz")
	require.Contains(t, listing, "docs/operations.md")
	require.NotRegexp(t, `traces/|keyring|\.secret|\.pem`, listing)
	w.verifyBinary(filepath.Join(name, "galewright"))
}

func TestInstallFromGitRunsDemo(t *testing.T) {
	w := newWorkspace(t)
	w.publishModule()
	w.runCommand("go", "install", modulePath+"/cmd/galewright@"+version)
	w.verifyBinary("galewright")
}

func TestOutsideModuleBuildsAgainstClient(t *testing.T) {
	w := newWorkspace(t)
	w.publishModule()
	require.NoError(t, os.CopyFS(w.directory, os.DirFS("testdata")))
	page, err := os.ReadFile(filepath.Join(w.checkout, "docs", "manual", "2-integrate.md"))
	require.NoError(t, err)
	examples := regexp.MustCompile("(?s)```go\n(package .*?)```").FindAllSubmatch(page, -1)
	require.Len(t, examples, 2)
	for index, example := range examples {
		directory := filepath.Join(w.directory, fmt.Sprint("example", index))
		require.NoError(t, os.Mkdir(directory, 0o700))
		require.NoError(t, os.WriteFile(filepath.Join(directory, "example.go"), example[1], 0o600))
	}
	w.runCommand("go", "mod", "init", "example.com/application")
	w.runCommand("go", "get", modulePath+"/client@"+version)
	w.runCommand("go", "build", "./...")
}
