package peer

import (
	"encoding/binary"
	"errors"
	"io/fs"
	"time"

	"github.com/galewright/galewright/internal/harness/loadtest/calls"
	"github.com/galewright/galewright/internal/harness/loadtest/history"
	"github.com/galewright/galewright/internal/peer/backfill"
	"github.com/galewright/galewright/internal/peer/storage/directorybucket"
	"github.com/galewright/galewright/internal/peer/storage/recordingbuffer"
)

// getRecordingDirectory is beside the technician's disk, so no disk fault affects it.
func (s *Session) getRecordingDirectory() string { return s.field.directory + "-recording" }

func (c *camera) encodeRecordingFrame(capturedAt time.Duration) {
	if plan, encode := c.instance.getClient().PlanRecordingFrame(); encode {
		c.instance.getClient().SendRecordingFrame(c.recordingEncoder.encodeFrame(capturedAt, plan))
	}
}

// readRecording may run while the technician's program does.
func (s *Session) readRecording() (*history.Recording, error) {
	buffer, names, err := recordingbuffer.Open(s.getRecordingDirectory(), s.field.sessionID)
	if err != nil {
		return nil, err
	}
	chunks := map[string][]byte{}
	for _, name := range names {
		if !backfill.IsChunkName(name) {
			continue
		}
		if content, err := buffer.ReadChunks([]string{name}); err == nil {
			chunks[name] = content
		} else if !errors.Is(err, fs.ErrNotExist) {
			return nil, err
		}
	}
	bucket, err := directorybucket.Open(s.environment.StorageDirectory)
	if err != nil {
		return nil, err
	}
	reader := calls.RecordingReader{TimeZero: s.timeZero, ParseFrame: func(payload []byte) (capturedAt, reference time.Duration) {
		return time.Duration(binary.BigEndian.Uint64(payload[capturedAtOffset:])), time.Duration(binary.BigEndian.Uint64(payload[referenceOffset:]))
	}}
	return reader.ReadRecording(bucket, s.id, chunks)
}
