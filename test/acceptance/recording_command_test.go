package acceptance

import (
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/galewright/galewright/client"
	"github.com/galewright/galewright/internal/harness/loadtest/scenario"
	"github.com/galewright/galewright/internal/server/admin/api"
	"github.com/galewright/galewright/internal/server/catalog"
)

// shareScreen publishes a track on which each frame is keyframe, and speaks.
func (m *member) shareScreen(t *testing.T, keyframe []byte) {
	screen, err := m.PublishTrack(client.TrackConfig{Label: "Drawing", IsScreen: true})
	require.NoError(t, err)
	go func(i *instance) {
		// An Opus packet of 60 ms, without a frame.
		const packet, interval = "\x18", 60 * time.Millisecond
		for number := uint64(1); !i.hasEnded(); number++ {
			if plan, encode := screen.PlanCapturedFrame(client.Capture{Time: time.Now(), Fingerprint: number}); encode {
				screen.SendFrame(plan, client.EncodedFrame{Payload: keyframe, Keyframe: true})
			}
			i.SendAudio([]byte(packet), interval)
			time.Sleep(interval)
		}
	}(m.instance)
}

func TestOperatorRecordsPartOfADirectPairsCallWithTheExpertsScreenSpeechAndChat(t *testing.T) {
	t.Parallel()
	g, camera := createCallWithTopology(t, "auto"), newClipCamera(t)
	runCommand := func(args ...string) *process { return g.runAPICommand(t, "recordings", append(args, groupCallID)...) }
	g.prepareInstance = func(started *instance, _ *client.Config) { started.hasOwnCamera = true }
	g.field = g.joinMember("field", scenario.Field)
	go camera.captureMedia(g.field.instance)
	g.prepareInstance = func(_ *instance, config *client.Config) { config.Decoder = acceptingDecoder{} }
	expert := g.joinViewer()
	expert.shareScreen(t, camera.frames[0])
	waitForRecording := func(isRecorded bool) {
		for _, m := range g.listMembers() {
			waitUntil(t, m.id+" knows whether the call is recorded", func() bool { return m.GetStatus().IsRecorded == isRecorded })
		}
	}
	g.waitForKind(false)
	require.NoError(t, expert.SendMessage(client.Message{Topic: "chat", Payload: []byte("in private")}))
	waitUntil(t, "the technician has the message", func() bool { return len(g.field.received.listAll()) == 1 })
	runCommand("inspect").requireExit(1, "no recording")

	runCommand("start").requireExit(0, groupCallID)
	waitForRecording(true)
	g.waitForKind(true)
	require.NoError(t, expert.SendMessage(client.Message{Topic: "chat", Payload: []byte("on the record")}))
	var manifest api.RecordingManifest
	waitUntil(t, "both tracks, the speech and the chat are stored", func() bool {
		manifest, _ = g.api.ReadRecording(t.Context(), groupCallID) // It is absent at first.
		return len(manifest.Tracks) == 2 && len(manifest.Chat) > 0 && !slices.ContainsFunc(manifest.Tracks, func(track catalog.RecordedTrack) bool {
			return len(track.Media) == 0 || track.Media[0].FrameCount < 10 || !slices.Contains(track.Media[0].Speakers, expert.id)
		})
	})
	require.Equal(t, []catalog.ChatMessage{{At: manifest.Chat[0].At, Sender: expert.id, Text: "on the record"}}, manifest.Chat)
	require.Equal(t, []string{"Drawing", expert.id}, []string{manifest.Tracks[1].Label, manifest.Tracks[1].Publisher})
	runCommand("stop").requireExit(0, groupCallID)
	waitForRecording(false)
	runCommand("delete").requireExit(1, "has not ended")

	g.runAPICommand(t, "calls", "end", groupCallID).requireExit(0, groupCallID)
	waitUntil(t, "the technician's program ends", g.field.hasEnded)
	runCommand("inspect").requireExit(0, "Drawing")
	directory := t.TempDir()
	runCommand("get", "-o", directory).requireExit(0, "manifest.json")
	paths, err := filepath.Glob(filepath.Join(directory, "*", "*.webm"))
	require.NoError(t, err)
	require.Len(t, paths, 2)
	for _, path := range paths {
		checksums := string(runFFmpeg(t, "-i", path, "-map", "0:v", "-map", "0:a", "-fps_mode", "passthrough", "-enc_time_base:v", "1:1000", "-f", "framecrc", "pipe:1"))
		require.Contains(t, checksums, "\n0, ", "pictures of %s", path)
		require.Contains(t, checksums, "\n1, ", "speech of %s", path)
	}
}

// acceptingDecoder takes the frames of a real codec.
type acceptingDecoder struct{}

func (acceptingDecoder) Decode(client.Frame) error { return nil }
func (acceptingDecoder) Reset()                    {}
