package call_test

import (
	"bytes"
	"cmp"
	"context"
	"crypto/sha256"
	"errors"
	"io"
	"io/fs"
	"maps"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/galewright/galewright/internal/peer/backfill"
	"github.com/galewright/galewright/internal/peer/engine"
	"github.com/galewright/galewright/internal/peer/engine/transfer"
	"github.com/galewright/galewright/internal/peer/recording"
	"github.com/galewright/galewright/internal/peer/storage/directorybucket"
	"github.com/galewright/galewright/internal/peer/storage/objectstore"
	"github.com/galewright/galewright/internal/peer/storage/transferio"
	"github.com/galewright/galewright/internal/server/registry"
	"github.com/galewright/galewright/internal/wire"
)

const (
	diskDelay = 20 * time.Millisecond
	// recordingEncoding tells the references of the recording's encoder from those of the live one.
	recordingEncoding = wire.EncodingThumbnail + 1
)

// fileOutput is the part of a peer's output that concerns files.
type fileOutput struct {
	engine.Output
	peer       *peer
	executor   *transferio.Executor
	onProgress func(transfer.Progress)
}

func (o *fileOutput) StartOperation(operation transfer.Operation) {
	o.peer.scheduleEvent(diskDelay, func(now time.Duration) { o.peer.device.HandleOperationResult(now, o.executor.Execute(operation)) })
}

func (o *fileOutput) TransferProgressed(progress transfer.Progress) {
	o.peer.schedule(0, func() { o.onProgress(progress) })
}

// failingBucket refuses writes while isDown.
type failingBucket struct {
	objectstore.Bucket
	isDown bool
}

func (b *failingBucket) CreateObject(ctx context.Context, key string, content io.Reader, size int64, digest [sha256.Size]byte) error {
	if b.isDown {
		return errors.New("the storage is down")
	}
	return b.Bucket.CreateObject(ctx, key, content, size, digest)
}

// bufferDisk implements backfill.Output, and outlasts its device's instances.
type bufferDisk struct {
	owner   *participant
	maxSize int64
	chunks  map[string][]byte
	// files holds the application's sources by their locators, and progress what it has been told.
	files    map[string][]byte
	progress []transfer.Progress
	// captureTimes are those of all pictures, on the cluster's clock.
	captureTimes []time.Duration
	peakSize     int
}

func (d *bufferDisk) WriteChunk(name string, data []byte) {
	d.owner.schedule(diskDelay, func() {
		d.chunks[name] = data
		size := 0
		for _, chunk := range d.chunks {
			size += len(chunk)
		}
		d.peakSize = max(d.peakSize, size)
	})
}

func (d *bufferDisk) DeleteChunk(name string) {
	d.owner.schedule(diskDelay, func() { delete(d.chunks, name) })
}

func (d *bufferDisk) StartUpload(locator string, _ int64) {
	d.owner.scheduleEvent(diskDelay, func(now time.Duration) {
		var digest []byte
		if content, err := d.readSource(locator); err == nil {
			digest = new(sha256.Sum256(content))[:]
		}
		d.owner.device.OfferRecording(now, locator, digest)
	})
}

func (d *bufferDisk) readSource(locator string) (content []byte, err error) {
	for _, name := range backfill.ParseLocator(locator) {
		if d.chunks[name] == nil {
			return nil, fs.ErrNotExist
		}
		content = append(content, d.chunks[name]...)
	}
	return append(content, d.files[locator]...), nil
}

// attachDevice makes d the disk of an instance that has just been created.
func (d *bufferDisk) attachDevice(p *participant) {
	d.owner, p.buffer = p, d
	p.Output = &fileOutput{
		peer: p.peer, onProgress: func(progress transfer.Progress) { d.progress = append(d.progress, progress) },
		executor: transferio.NewExecutor(nil, func(id wire.TransferID) (io.ReaderAt, error) {
			content, err := d.readSource(p.device.FindOutgoingFile(id).GetSource())
			return bytes.NewReader(content), err
		}),
	}
	p.device.OpenRecordingBuffer(p.Now(), slices.Collect(maps.Keys(d.chunks)), d.maxSize, d)
}

func (p *participant) encodeForRecording(now time.Duration, id wire.TrackID) {
	if plan, isPlanned := p.device.PlanRecordingFrame(now, id); isPlanned {
		plan.Encoding = recordingEncoding
		frame := p.encodeFrame(plan)
		p.scheduleEvent(encodingTime, func(now time.Duration) { p.device.HandleRecordingFrame(now, frame) })
	}
}

// recordedCall has a technician with a buffer, and an expert.
type recordedCall struct {
	*cluster
	storage       *failingBucket
	disk          *bufferDisk
	field, expert *participant
}

type recordingOptions struct {
	seed          uint64
	access        link
	isForwarding  bool
	maxBufferSize int64
}

// runRecordedCall passes test a healthy call whose recording has run for some seconds.
func runRecordedCall(t *testing.T, options recordingOptions, test func(t *testing.T, c *recordedCall)) {
	bucket, err := directorybucket.Open(t.TempDir())
	require.NoError(t, err)
	synctest.Test(t, func(t *testing.T) {
		c := &recordedCall{storage: &failingBucket{Bucket: bucket}}
		c.cluster = newClusterWithBucket(t, options.seed, registry.Topology_TOPOLOGY_SFU, c.storage)
		// An SFU dates its segments by the wall clock.
		c.ScheduleEvery(5*time.Millisecond, func() { time.Sleep(5 * time.Millisecond) })
		c.field, c.expert = c.join("field", options.access), c.join("expert", office)
		c.field.isForwarding = options.isForwarding
		c.disk = &bufferDisk{maxSize: cmp.Or(options.maxBufferSize, 1<<30), chunks: map[string][]byte{}, files: map[string][]byte{}}
		c.disk.attachDevice(c.field)
		c.waitForKind(true, c.field, c.expert)
		require.False(t, c.field.status.IsRecorded)
		require.Zero(t, c.disk.peakSize)
		c.changeCall(&registry.CallChange{SetRecording: new(true)})
		c.RunFor(10 * time.Second)
		require.True(t, c.field.status.IsRecorded && c.expert.status.IsRecorded)
		test(t, c)
	})
}

// runOutage returns its interval.
func (c *recordedCall) runOutage(duration time.Duration) (start, end time.Duration) {
	start, c.field.isOffline = c.Now(), true
	c.RunFor(duration)
	c.field.isOffline = false
	return start, c.Now()
}

// finishCall leaves, and returns when the technician's program has stopped by itself.
func (c *recordedCall) finishCall() {
	c.field.applyAction(wire.Setting_LEAVE, true)
	c.waitForFieldStop()
}

func (c *recordedCall) waitForFieldStop() {
	require.True(c.t, c.RunUntil(5*time.Minute, func() bool { return c.field.isStopped }), "%+v", c.field.status)
	c.RunFor(5 * time.Second)
	require.Empty(c.t, slices.Collect(maps.Keys(c.disk.chunks)))
}

// storedMedia is the technician's part of some segments. Its times are on the cluster's clock.
type storedMedia struct {
	// pictures has only the frames whose references are stored too.
	pictures, speech []time.Duration
	spans            []recording.Record
	size             int
}

func (m *storedMedia) addRecords(records []recording.Record) {
	var source recording.Source
	for _, record := range records {
		if parsed, isSource := recording.ParseSource(record); isSource {
			source = parsed
		}
		if source.ParticipantID == "expert" {
			continue
		}
		switch m.size += len(record.Payload); record.Kind {
		case recording.KindFrame:
			if record.Flags&recording.FlagKeyframe != 0 || slices.Contains(m.pictures, decodeTime(record.Payload[8:])) {
				m.pictures = append(m.pictures, decodeTime(record.Payload))
			}
		case recording.KindSpeech:
			m.speech = append(m.speech, decodeTime(record.Payload))
		case recording.KindPause, recording.KindMute:
			m.spans = append(m.spans, record)
		default:
		}
	}
}

// readStoredMedia returns what the bucket has, and the part of it that was uploaded.
func (c *recordedCall) readStoredMedia() (all, uploaded storedMedia) {
	sizes, err := c.bucket.ListObjects(context.Background(), "calls/")
	require.NoError(c.t, err)
	for _, key := range slices.Sorted(maps.Keys(sizes)) {
		content, err := objectstore.ReadObject(context.Background(), c.bucket, key, sizes[key])
		require.NoError(c.t, err)
		switch records, err := recording.ParseSegment(content); {
		case err != nil || strings.Contains(key, "/.galewright/"):
		case strings.Contains(key, "/live/"):
			all.addRecords(records)
		default:
			// An upload must not depend on another segment.
			var upload storedMedia
			upload.addRecords(records)
			uploaded.addMedia(upload)
		}
	}
	all.addMedia(uploaded)
	return all, uploaded
}

// addMedia sorts the times.
func (m *storedMedia) addMedia(other storedMedia) {
	m.pictures, m.speech = append(m.pictures, other.pictures...), append(m.speech, other.speech...)
	m.spans, m.size = append(m.spans, other.spans...), m.size+other.size
	slices.Sort(m.pictures)
	slices.Sort(m.speech)
}

// listLostPictures returns the captures from start to end that media lacks.
func (c *recordedCall) listLostPictures(media storedMedia, start, end time.Duration) []time.Duration {
	return slices.DeleteFunc(selectTimes(c.disk.captureTimes, start, end), func(capturedAt time.Duration) bool {
		_, isStored := slices.BinarySearch(media.pictures, capturedAt)
		return isStored
	})
}

// requireFilledOutage expects every picture up to the keyframe with which the live video has returned. That is captured
// in the last recording.MaxFrameGap of the outage, and the planner may skip single pictures behind it.
func (c *recordedCall) requireFilledOutage(media storedMedia, start, end time.Duration) {
	require.Empty(c.t, c.listLostPictures(media, start, end-recording.MaxFrameGap))
	require.LessOrEqual(c.t, measureLongestGap(media.pictures, start, end+recording.MaxFrameGap), recording.MaxFrameGap)
}

func selectTimes(times []time.Duration, start, end time.Duration) []time.Duration {
	return slices.DeleteFunc(slices.Clone(times), func(instant time.Duration) bool { return instant < start || instant > end })
}

// measureLongestGap returns the longest part of the interval from start to end that has none of the sorted times.
func measureLongestGap(times []time.Duration, start, end time.Duration) (longest time.Duration) {
	for _, instant := range append(selectTimes(times, start, end), end) {
		longest, start = max(longest, instant-start), instant
	}
	return longest
}
