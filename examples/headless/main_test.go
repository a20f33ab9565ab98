package main

import (
	"bytes"
	"context"
	"crypto/rand"
	"net/http/httptest"
	"os"
	"os/exec"
	"path/filepath"
	"testing"
	"time"

	"github.com/chromedp/chromedp"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/galewright/galewright/internal/harness/localcluster"
	"github.com/galewright/galewright/internal/server/callpage"
)

func TestMain(m *testing.M) {
	localcluster.NodeProgram.RunIfSelected()
	m.Run()
}

// openPage starts a browser with a synthetic camera.
func openPage(t *testing.T, executable, url string) context.Context {
	allocator, cancelAllocator := chromedp.NewExecAllocator(context.Background(), append(
		chromedp.DefaultExecAllocatorOptions[:], chromedp.ExecPath(executable), chromedp.DisableGPU,
		chromedp.Flag("use-fake-device-for-media-stream", true), chromedp.Flag("use-fake-ui-for-media-stream", true),
		chromedp.Flag("no-proxy-server", true), chromedp.Flag("host-resolver-rules", "MAP * ~NOTFOUND, EXCLUDE 127.*"),
	)...)
	t.Cleanup(cancelAllocator)
	browser, cancelBrowser := chromedp.NewContext(allocator)
	t.Cleanup(cancelBrowser)
	require.NoError(t, chromedp.Do(browser, chromedp.Navigate(url)))
	return browser
}

func waitForText(browser context.Context, t *testing.T, expected string) {
	t.Helper()
	require.EventuallyWithT(t, func(attempt *assert.CollectT) {
		text, err := chromedp.Run(browser, chromedp.Evaluate[string]("document.body.innerText"))
		require.NoError(attempt, err)
		require.Contains(attempt, text, expected)
	}, time.Minute, 50*time.Millisecond)
}

func TestUploadOutlastsCall(t *testing.T) {
	executable, err := exec.LookPath("chromium")
	if err != nil {
		t.Skip("chromium is not installed")
	}
	cluster, err := localcluster.Start(t.Context(),
		localcluster.Config{SignalingCount: 1, RelayCount: 1, DataDirectory: t.TempDir()})
	require.NoError(t, err)
	defer cluster.Close()
	api := &adminAPI{url: cluster.Signaling[0].GetAdminURL(), key: cluster.GetAPIKey(), inspectionID: "blade-17"}
	server := httptest.NewServer(newHandler(api, callpage.NewHandler()))
	defer server.Close()

	outputDirectory, result := t.TempDir(), make(chan error, 1)
	ctx, stopReceiver := context.WithCancel(t.Context())
	defer stopReceiver()
	go func() { result <- receiveFiles(ctx, api, outputDirectory) }()
	technician := openPage(t, executable, server.URL+"/?role=field")
	expert := openPage(t, executable, server.URL+"/?role=expert")
	waitForText(expert, t, "Call: healthy")
	waitForText(technician, t, "Upload: healthy")

	path, content := filepath.Join(t.TempDir(), "scan.bin"), bytes.Repeat([]byte(rand.Text()), 300_000)
	require.NoError(t, os.WriteFile(path, content, 0o600))
	require.NoError(t, chromedp.Do(technician, chromedp.SetUploadFiles(chromedp.CSS("input"), []string{path})))
	waitForText(technician, t, "scan.bin")
	require.NoError(t, chromedp.Do(expert, chromedp.Click(chromedp.CSS("#leave"))))
	waitForText(technician, t, "Call: ended")
	waitForText(technician, t, "scan.bin: completed")
	waitForText(technician, t, "Upload: healthy")

	received, err := os.ReadFile(filepath.Join(outputDirectory, "scan.bin"))
	require.NoError(t, err)
	require.True(t, bytes.Equal(content, received))
	stopReceiver()
	require.NoError(t, <-result)
}
