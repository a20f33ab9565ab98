package display

import (
	"io"
	"time"

	"github.com/galewright/galewright/internal/server/admin/api"
)

// WriteRecording prints the files and the intervals of each track.
func WriteRecording(output io.Writer, manifest api.RecordingManifest) error {
	return writeTable(output, func(t *table) {
		if manifest.IsTruncated {
			t.addRow("truncated: the recording exceeds a limit of the assembly")
		}
		t.addHeader("TRACK FILE BYTES FRAMES STARTED DURATION")
		for _, track := range manifest.Tracks {
			for _, media := range track.Media {
				t.addRow(track.Label, media.Name, media.Size, media.FrameCount, media.StartedAt, formatLength(media.StartedAt, media.EndedAt))
			}
		}
		t.addHeader("TRACK STATE STARTED DURATION")
		for _, track := range manifest.Tracks {
			for _, interval := range track.Intervals {
				t.addRow(track.Label, string(interval.State), interval.Start, formatLength(interval.Start, interval.End))
			}
		}
	})
}

func formatLength(start, end time.Time) string {
	return end.Sub(start).Round(time.Second / 10).String()
}
