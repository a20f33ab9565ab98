package main

import (
	"log"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestMain(m *testing.M) {
	runNodeIfSelected()
	m.Run()
}

func runFFmpeg(t *testing.T, args ...string) string {
	var diagnostics strings.Builder
	command := exec.CommandContext(t.Context(), "ffmpeg", append([]string{"-v", "error", "-xerror"}, args...)...)
	command.Stderr = &diagnostics
	output, err := command.Output()
	require.Empty(t, diagnostics.String())
	require.NoError(t, err)
	return string(output)
}

// listPictureDigests decodes a file and returns the MD5 digest of each picture.
func listPictureDigests(t *testing.T, path string) []string {
	output := runFFmpeg(t, "-r", "15", "-i", path, "-f", "framemd5", "-")
	return regexp.MustCompile(`(?m)[0-9a-f]{32}$`).FindAllString(output, -1)
}

func TestOutputDecodesAcrossFlap(t *testing.T) {
	if _, err := exec.LookPath("ffmpeg"); err != nil {
		t.Skip("ffmpeg is not installed")
	}
	inputPath, outputPath := filepath.Join(t.TempDir(), "input.ivf"), filepath.Join(t.TempDir(), "output.ivf")
	runFFmpeg(t, "-f", "lavfi", "-i", "testsrc2=duration=10:size=320x180:rate=15", "-c:v", "libvpx", "-b:v", "300k", "-g", "8", inputPath)

	var timeline strings.Builder
	require.NoError(t, streamFile(t.Context(), inputPath, outputPath, log.New(&timeline, "", 0)))
	require.Regexp(t, `(?s)link: down.*RECOVERING.*link: up.*HEALTHY`, timeline.String())

	// A picture decoded from a wrong reference frame matches no input picture.
	expected := listPictureDigests(t, inputPath)
	var indexes []int
	for _, digest := range listPictureDigests(t, outputPath) {
		indexes = append(indexes, slices.Index(expected, digest))
	}
	require.NotContains(t, indexes, -1)
	require.IsIncreasing(t, indexes)
	require.Greater(t, len(indexes), len(expected)/2)
	require.Greater(t, indexes[len(indexes)-1], len(expected)-15, "index of the last picture")
}
