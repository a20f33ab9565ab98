package acceptance

import (
	"bytes"
	"fmt"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/pion/webrtc/v4/pkg/media/ivfreader"
	"github.com/stretchr/testify/require"

	"github.com/galewright/galewright/client"
	"github.com/galewright/galewright/internal/harness/loadtest/scenario"
	"github.com/galewright/galewright/internal/peer/recording"
	"github.com/galewright/galewright/internal/server/admin/api"
	"github.com/galewright/galewright/internal/server/catalog"
)

// clipCamera answers each plan with the next frame of a VP8 clip, followed by a label that a decoder ignores.
type clipCamera struct {
	// frames has one keyframe, which is the first.
	frames       [][]byte
	pictureCount atomic.Int64
}

func runFFmpeg(t *testing.T, arguments ...string) []byte {
	var messages bytes.Buffer
	command := exec.CommandContext(t.Context(), "ffmpeg", append(strings.Fields("-nostdin -v error -xerror"), arguments...)...)
	command.Stderr = &messages
	output, err := command.Output()
	require.NoError(t, err, messages.String())
	return output
}

func newClipCamera(t *testing.T) *clipCamera {
	clip := runFFmpeg(t, strings.Fields("-f lavfi -i testsrc2=size=160x90:rate=15 -frames:v 60 -c:v libvpx -g 1000 -auto-alt-ref 0 -f ivf pipe:1")...)
	reader, _, err := ivfreader.NewWith(bytes.NewReader(clip))
	require.NoError(t, err)
	camera := &clipCamera{}
	for frame, _, err := reader.ParseNextFrame(); err == nil; frame, _, err = reader.ParseNextFrame() {
		camera.frames = append(camera.frames, frame)
	}
	return camera
}

func formatPictureLabel(number int64) []byte { return fmt.Appendf(nil, "<picture %d>", number) }

func (c *clipCamera) captureMedia(i *instance) {
	var liveIndex, recordingIndex int
	for ; !i.hasEnded(); time.Sleep(time.Second / 15) {
		number := c.pictureCount.Add(1)
		sendFrame := func(plan client.FramePlan, index *int) {
			if plan.Keyframe || *index == len(c.frames) {
				*index = 0
			}
			i.SendFrame(plan, client.EncodedFrame{Payload: slices.Concat(c.frames[*index], formatPictureLabel(number)), Keyframe: *index == 0})
			*index++
		}
		if plan, encode := i.PlanCapturedFrame(client.Capture{Time: time.Now(), Fingerprint: uint64(number)}); encode {
			sendFrame(plan, &liveIndex)
		}
		if plan, encode := i.PlanRecordingFrame(); encode {
			sendFrame(plan, &recordingIndex)
		}
	}
}

// waitForPictures returns the number of the newest picture.
func (c *clipCamera) waitForPictures(t *testing.T, count int64) int64 {
	expected := c.pictureCount.Load() + count
	waitUntil(t, "the camera takes more pictures", func() bool { return c.pictureCount.Load() >= expected })
	return expected
}

func TestRecordingHasThePicturesOfAnOutageInWhichTheProgramRestarted(t *testing.T) {
	t.Parallel()
	g, camera, directory := createGroupCall(t), newClipCamera(t), t.TempDir()
	_, err := api.RequestCall[api.CallRecord](t.Context(), g.api, http.MethodPost, groupCallID, "/recording/start", nil)
	require.NoError(t, err)
	g.prepareInstance = func(started *instance, config *client.Config) {
		started.hasOwnCamera, config.Store = true, client.NewDirectoryStore(directory)
	}
	g.field = g.joinMember("field", scenario.Field)
	go camera.captureMedia(g.field.instance)
	g.waitUntilHealthy()
	waitUntil(t, "the technician is told of the recording", func() bool { return g.field.GetStatus().IsRecorded })
	camera.waitForPictures(t, 15)

	setBlocked := func(paths scenario.Path) {
		g.field.host.ChangeLinks(func(state *scenario.LinkState) { state.Blocked = [2]scenario.Path{paths, paths} })
	}
	setBlocked(scenario.PathAll)
	waitUntil(t, "the technician notices the outage", func() bool { return g.field.GetStatus().Status != client.Healthy })
	first, last := camera.waitForPictures(t, 1), camera.waitForPictures(t, 45)
	camera.waitForPictures(t, 1)
	g.field.crash()
	// An SFU estimates each instance's clock with an error. Within that error, the next instance's pictures replace the last ones.
	time.Sleep(recording.ClockTolerance)
	g.field.startInstance()
	setBlocked(0)
	go camera.captureMedia(g.field.instance)
	g.waitUntilHealthy()
	require.NoError(t, g.field.Leave())
	waitUntil(t, "the technician's program ends", g.field.hasEnded)
	require.Empty(t, g.field.progress.listAll())
	remainders, err := filepath.Glob(filepath.Join(directory, ".galewright", "recording-*"))
	require.NoError(t, err)
	require.Empty(t, remainders)

	saved, err := g.api.SaveRecording(t.Context(), groupCallID, t.TempDir())
	require.NoError(t, err)
	require.Len(t, saved, 2, "the camera's file and the manifest")
	content, err := os.ReadFile(saved[0].Path)
	require.NoError(t, err)
	for number := first; number <= last; number++ {
		require.Equal(t, 1, bytes.Count(content, formatPictureLabel(number)), "copies of picture %d, in the outage from %d to %d", number, first, last)
	}
	checksums := runFFmpeg(t, "-i", saved[0].Path, "-map", "0:v", "-fps_mode", "passthrough", "-enc_time_base", "1:1000", "-f", "framecrc", "pipe:1")
	require.Equal(t, bytes.Count(content, []byte("<picture ")), bytes.Count(checksums, []byte("\n0, ")), "decoded pictures")
	manifest, err := g.api.ReadRecording(t.Context(), groupCallID)
	require.NoError(t, err)
	require.True(t, slices.ContainsFunc(manifest.Tracks[0].Intervals, func(interval catalog.RecordingInterval) bool {
		return interval.State == catalog.IntervalFilled
	}), "%+v", manifest.Tracks[0].Intervals)
}
