package catalog

import (
	"context"
	"fmt"
)

// The keys of a recording, below the prefix of its call. docs/recording.md specifies them.
const (
	recordingDirectory = "recording/"
	liveDirectory      = recordingDirectory + "live/"
	uploadedDirectory  = recordingDirectory + "uploaded/"
)

// kindSegment is the [Entry.Kind] of a segment that a device has uploaded. Such an entry is in uploadedDirectory.
const kindSegment = "recording_segment"

// AddLiveSegment stores the segment with number of one writer, who stores them in order from 0. It is safe to repeat.
func (c *Catalog) AddLiveSegment(ctx context.Context, call CallKey, writerID string, number int, content []byte) error {
	if number == 0 {
		if err := c.MarkOpen(ctx, call); err != nil {
			return err
		}
	}
	return c.createOnce(ctx, fmt.Sprintf("%s%s%s/%09d", call.formatPrefix(), liveDirectory, writerID, number), content)
}
