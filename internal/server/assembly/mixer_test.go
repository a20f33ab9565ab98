package assembly_test

import (
	"encoding/binary"
	"fmt"
	"io"
	"math"
	"math/cmplx"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/galewright/galewright/internal/server/catalog"
	"github.com/galewright/galewright/internal/wire"
)

// measureAmplitudes returns the amplitude of frequency in each whole second of the audio track that ffmpeg selects.
func measureAmplitudes(t *testing.T, path string, frequency float64) (amplitudes []float64) {
	const rate, sampleSize = 8000, 4
	for second := range slices.Chunk(runFFmpeg(t, nil, fmt.Sprintf("-i %s -vn -ar %d -f f32le -", path, rate)), rate*sampleSize) {
		var sum complex128
		for index := range len(second) / sampleSize {
			value := math.Float32frombits(binary.LittleEndian.Uint32(second[sampleSize*index:]))
			sum += cmplx.Rect(float64(value), 2*math.Pi*frequency*float64(index)/rate)
		}
		if len(second) == rate*sampleSize {
			amplitudes = append(amplitudes, 2*cmplx.Abs(sum)/rate)
		}
	}
	return amplitudes
}

func TestPlayerHearsSpeakersWhoOverlap(t *testing.T) {
	t.Parallel()
	// They are packets of a low rate, of a browser's rate, and in stereo.
	sounds := []struct {
		speaker, options string
		frequency        float64
		expected         []float64
	}{
		{"ana", "-application voip -b:a 10k", 440, []float64{0.2, 0.2, 0.2, 0.2, 0.2, 0.2, 0, 0, 0}},
		{"ben", "-application voip -b:a 24k", 1000, []float64{0, 0, 0.2, 0.2, 0.2, 0.2, 0.2, 0.2, 0}},
		{"chloe", "-application lowdelay -af pan=stereo|c0=c0|c1=c0 -b:a 64k", 2100, []float64{0, 0, 0, 0, 0.2, 0, 0, 0, 0}},
	}
	for _, codec := range []wire.Codec{wire.CodecVP8, wire.CodecH264} {
		c := newRecordedCall(t, [2]int{0, frameCount})
		c.receiveFrames(encodeScene(t, codec, "160x96", 10).frames)
		for _, sound := range sounds {
			packets := encodeSound(t, fmt.Sprintf("aevalsrc=0.2*sin(%v*2*PI*t):d=10:s=48000", sound.frequency), sound.options)
			for second, amplitude := range sound.expected {
				if amplitude > 0 {
					c.receiveSpeech(sound.speaker, packets[50*second:50*(second+1)])
				}
			}
		}
		manifest := c.assemble()
		path := c.saveMedia(manifest, manifest.Tracks[0].Media[0])
		for _, sound := range sounds {
			require.InDeltaSlice(t, sound.expected, measureAmplitudes(t, path, sound.frequency), 0.05, sound.speaker)
		}
	}
}

func TestInvalidPacketsOfOneSpeakerLeaveTheOthersInTheMix(t *testing.T) {
	t.Parallel()
	c, random := newRecordedCall(t, [2]int{0, frameCount}), rand.NewChaCha8([32]byte{})
	tone := encodeTone(t)
	c.receiveSpeech("ana", tone)
	noise := slices.Clone(tone[:250])
	for index := range noise {
		noise[index].Payload = make([]byte, 1+index)
		_, _ = random.Read(noise[index].Payload)
	}
	c.receiveSpeech("ben", noise)
	manifest := c.assemble()
	require.InDelta(t, 0.125, measureAmplitudes(t, c.saveMedia(manifest, manifest.Tracks[0].Media[0]), 440)[8], 0.02)
}

func TestManifestDescribesTheFileThatAnotherNodeHasStoredFirst(t *testing.T) {
	t.Parallel()
	c := newRecordedCall(t, [2]int{0, frameCount})
	addMedia := func(content string) catalog.RecordingMedia {
		media := catalog.RecordingMedia{Name: "camera-1.webm"}
		require.NoError(t, c.catalog.AddMedia(t.Context(), catalog.Revision{Call: call, Name: "1"}, &media, func(output io.Writer) error {
			_, err := io.WriteString(output, content)
			return err
		}))
		return media
	}
	require.Equal(t, addMedia("first"), addMedia("second"))
}
