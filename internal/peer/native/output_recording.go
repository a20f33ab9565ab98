package native

import (
	"bytes"
	"cmp"
	"crypto/sha256"
	"io"
	"time"

	"github.com/galewright/galewright/internal/peer/backfill"
	"github.com/galewright/galewright/internal/peer/bitstream"
	"github.com/galewright/galewright/internal/peer/engine"
	"github.com/galewright/galewright/internal/peer/storage/recordingbuffer"
	"github.com/galewright/galewright/internal/wire"
)

const (
	// defaultRecordingBufferSize holds 90 minutes of video at the default maximum bitrate.
	defaultRecordingBufferSize = 1 << 30
	// maxUnwrittenSize bounds the memory of the chunks that wait for a blocked disk. Later ones are lost.
	maxUnwrittenSize = 64 << 20
	// recordingFlushTimeout bounds how long a session's stop waits for those chunks.
	recordingFlushTimeout = 5 * time.Second
)

// recordingOutput implements backfill.Output. Its zero value has no buffer.
type recordingOutput struct {
	session   *Session
	directory recordingbuffer.Directory
	tasks     taskQueue
	// unwrittenSize is protected by the session's mutex.
	unwrittenSize int
}

func (o *recordingOutput) openLocked(s *Session, sessionID string) {
	if s.config.RecordingDirectory == "" || !s.role.SendsVideo() {
		return
	}
	directory, names, err := recordingbuffer.Open(s.config.RecordingDirectory, sessionID)
	o.session, o.directory = s, directory
	o.logFailure(err)
	s.engine.OpenRecordingBuffer(s.getTime(), names, cmp.Or(s.config.MaxRecordingBufferSize, defaultRecordingBufferSize), o)
}

func (o *recordingOutput) logFailure(err error) {
	if err != nil {
		o.session.config.Logger.Warn("recording buffer operation failed", "error", err)
	}
}

func (o *recordingOutput) WriteChunk(name string, data []byte) {
	if o.unwrittenSize+len(data) > maxUnwrittenSize {
		return
	}
	o.unwrittenSize += len(data)
	o.tasks.post(func() {
		o.logFailure(o.directory.WriteChunk(name, data))
		o.session.mutex.Lock()
		defer o.session.mutex.Unlock()
		o.unwrittenSize -= len(data)
	})
}

func (o *recordingOutput) DeleteChunk(name string) {
	o.tasks.post(func() { o.logFailure(o.directory.DeleteChunk(name)) })
}

func (o *recordingOutput) StartUpload(locator string, size int64) {
	o.tasks.post(func() {
		var digest []byte
		content, err := o.directory.ReadChunks(backfill.ParseLocator(locator))
		if o.logFailure(err); int64(len(content)) == size {
			sum := sha256.Sum256(content)
			digest = sum[:]
		}
		o.session.handleEvent(func(now time.Duration) { o.session.engine.OfferRecording(now, locator, digest) })
	})
}

// openUpload returns the content of outgoing, which is an upload. It has at most recording.MaxSegmentSize bytes.
func (o *recordingOutput) openUpload(outgoing *wire.OutgoingFile) (io.ReaderAt, error) {
	content, err := o.directory.ReadChunks(backfill.ParseLocator(outgoing.Source))
	return bytes.NewReader(content), err
}

func (o *recordingOutput) close(sessionEnded bool) {
	if o.session == nil {
		return
	}
	if sessionEnded {
		o.tasks.post(func() { o.logFailure(o.directory.Remove()) })
	}
	flushed := make(chan struct{})
	o.tasks.post(func() { close(flushed) })
	select {
	case <-flushed:
	case <-time.After(recordingFlushTimeout):
	}
}

// PlanRecordingFrame may follow each PlanFrame. It returns true if the same picture must be encoded for SendRecordingFrame.
func (t *LocalTrack) PlanRecordingFrame() (engine.FramePlan, bool) {
	t.session.mutex.Lock()
	defer t.session.mutex.Unlock()
	if t.isUnpublished {
		return engine.FramePlan{}, false
	}
	return t.session.engine.PlanRecordingFrame(t.session.getTime(), t.id)
}

// SendRecordingFrame keeps a frame that has the header of its plan. It returns false if the frame cannot be used.
func (t *LocalTrack) SendRecordingFrame(frame wire.Frame) (isUsed bool) {
	frame.Track, frame.Codec = t.id, t.codec
	err := bitstream.ValidateFrame(frame)
	if err != nil {
		t.session.config.Logger.Error("recording frame refused", "error", err)
	}
	t.handleTrackEvent(func(now time.Duration) {
		if err != nil {
			t.session.engine.DiscardRecordingFrame(t.id)
		} else {
			isUsed = t.session.engine.HandleRecordingFrame(now, frame)
		}
	})
	return isUsed
}
