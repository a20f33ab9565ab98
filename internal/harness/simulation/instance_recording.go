package simulation

import (
	"crypto/sha256"
	"encoding/binary"
	"io/fs"
	"time"

	"github.com/galewright/galewright/internal/harness/loadtest/calls"
	"github.com/galewright/galewright/internal/harness/loadtest/history"
	"github.com/galewright/galewright/internal/peer/backfill"
	"github.com/galewright/galewright/internal/peer/engine"
)

const (
	recordingBufferSize = 1 << 30
	// chunkDelay is constant, so that the operations of the recording buffer stay in order.
	chunkDelay = healthyDiskDelay
)

// encodeRecordingFrame elides no bytes, because the size of an upload is that of its chunks.
func (i *instance) encodeRecordingFrame(now time.Duration, plan engine.FramePlan, content framePayload) {
	size := i.simulator.config.video.GetFrameSize(plan.FrameHeader, plan.Bitrate)
	frame := buildModelFrame(plan.FrameHeader, int(size), content, &i.referenceRecordingFrame)
	frame.Payload, frame.ElidedSize = append(frame.Payload, make([]byte, frame.ElidedSize)...), 0
	i.engine.HandleRecordingFrame(now, frame)
}

// WriteChunk implements backfill.Output.
func (i *instance) WriteChunk(name string, data []byte) {
	i.scheduleTask(chunkDelay, func() { i.peer.recordingChunks[name] = data })
}

// DeleteChunk implements backfill.Output.
func (i *instance) DeleteChunk(name string) {
	i.scheduleTask(chunkDelay, func() { delete(i.peer.recordingChunks, name) })
}

// StartUpload implements backfill.Output.
func (i *instance) StartUpload(locator string, _ int64) {
	i.scheduleEvent(chunkDelay, func(now time.Duration) {
		var digest []byte
		if content, err := i.peer.readRecordingChunks(locator); err == nil {
			digest = new(sha256.Sum256(content))[:]
		}
		i.engine.OfferRecording(now, locator, digest)
	})
}

func (p *peer) readRecordingChunks(locator string) (content []byte, err error) {
	for _, name := range backfill.ParseLocator(locator) {
		if p.recordingChunks[name] == nil {
			return nil, fs.ErrNotExist
		}
		content = append(content, p.recordingChunks[name]...)
	}
	return content, nil
}

// readRecording returns nil unless the call is recorded.
func (c *groupCall) readRecording(timeZero time.Duration) *history.Recording {
	if !c.legs[0].config.isRecorded {
		return nil
	}
	reader := calls.RecordingReader{TimeZero: timeZero, ParseFrame: func(payload []byte) (capturedAt, reference time.Duration) {
		var content framePayload
		_, err := binary.Decode(payload, binary.BigEndian, &content)
		checkError(err)
		return content.CapturedAt, content.Reference
	}}
	read, err := reader.ReadRecording(&bucket{objects: c.simulator.bucket.objects}, c.id, c.legs[0].device.recordingChunks)
	checkError(err)
	return read
}
