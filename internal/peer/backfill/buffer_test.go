package backfill

import (
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/galewright/galewright/internal/peer/recording"
	"github.com/galewright/galewright/internal/wire"
)

const frameInterval = 100 * time.Millisecond

// fixture is a Buffer with its disk and its clock.
type fixture struct {
	*Buffer
	now      time.Duration
	chunks   map[string][]byte
	locators []string
}

func (f *fixture) WriteChunk(name string, data []byte) { f.chunks[name] = data }
func (f *fixture) DeleteChunk(name string)             { delete(f.chunks, name) }
func (f *fixture) StartUpload(locator string, _ int64) { f.locators = append(f.locators, locator) }

func (f *fixture) listChunks() []string { return slices.Sorted(maps.Keys(f.chunks)) }

func (f *fixture) startInstance(instance uint64, sessionCreatedAtMs int64) {
	f.Buffer, f.locators = New(Config{Output: f, MaxSize: 1 << 20, Source: recording.Source{Instance: instance}}, f.listChunks()), nil
	f.SetSession(sessionCreatedAtMs)
}

// newFixture has buffered groupCount groups of 3 s, which begin at 1 h.
func newFixture(t *testing.T, groupCount int) *fixture {
	f := &fixture{now: time.Hour, chunks: map[string][]byte{}}
	f.startInstance(1, 5)
	for index := range 30 * groupCount {
		require.True(t, f.AddFrame(f.now, wire.Frame{FrameHeader: wire.FrameHeader{CapturedAt: f.now, Keyframe: index%30 == 0}, Payload: []byte{1}}))
		f.runFor(frameInterval)
	}
	f.CloseGroups()
	return f
}

func (f *fixture) runFor(duration time.Duration) {
	for end := f.now + duration; f.now < end; f.now += frameInterval {
		f.Advance(f.now, false, true)
	}
}

// takeUpload returns the next offer, and the times of its frames less 1 h.
func (f *fixture) takeUpload(t *testing.T) (id wire.TransferID, times []time.Duration) {
	f.runFor(2 * uploadDelay)
	require.Len(t, f.locators, 1)
	offer := f.BuildOffer(f.locators[0], nil)
	var content []byte
	for _, name := range ParseLocator(offer.Source) {
		content = append(content, f.chunks[name]...)
	}
	require.Len(t, content, int(offer.File.Size))
	records, err := recording.ParseSegment(content)
	require.NoError(t, err)
	for _, record := range records {
		if record.Kind == recording.KindFrame {
			times = append(times, record.Time-time.Hour)
		}
	}
	f.locators = nil
	return wire.TransferID(offer.Id), times
}

func describeInterval(start, end time.Duration) recording.StoredInterval {
	return recording.StoredInterval{StartUs: (time.Hour + start).Microseconds(), EndUs: (time.Hour + end).Microseconds()}
}

func TestUploadCoversAGapFromThePrecedingKeyframeOnceThatIsSettled(t *testing.T) {
	f := newFixture(t, 5)
	f.HandleStatus(recording.Status{Stored: []recording.StoredInterval{describeInterval(0, 5*time.Second), describeInterval(7*time.Second, 15*time.Second)}})
	f.runFor(time.Minute)
	require.Empty(t, f.locators)

	f.HandleStatus(recording.Status{SettledUs: f.now.Microseconds()})
	id, times := f.takeUpload(t)
	require.Len(t, times, 60)
	require.Equal(t, 3*time.Second, times[0])
	require.Positive(t, f.GetMissingSize())
	f.HandleOutcome(f.now, id, wire.TransferState_TRANSFER_COMPLETED)
	f.runFor(frameInterval)
	require.Empty(t, f.chunks)
	require.True(t, f.IsEmpty())
	require.Zero(t, f.GetMissingSize())
}

func TestFailingGroupIsDeletedAloneButARefusedOfferDeletesNothing(t *testing.T) {
	f := newFixture(t, 2)
	f.HandleStatus(recording.Status{SettledUs: f.now.Microseconds()})
	for range 2 * maxFailureCount {
		id, times := f.takeUpload(t)
		require.Len(t, times, 60)
		f.HandleOutcome(f.now, id, wire.TransferState_NO_TRANSFER_STATE)
	}
	var firstTimes []time.Duration
	for !f.IsEmpty() {
		id, times := f.takeUpload(t)
		outcome := wire.TransferState_TRANSFER_COMPLETED
		if firstTimes = append(firstTimes, times[0]); times[0] == 0 {
			outcome = wire.TransferState_TRANSFER_FAILED
		}
		f.HandleOutcome(f.now, id, outcome)
	}
	require.Equal(t, []time.Duration{0, 0, 3 * time.Second, 0}, firstTimes)
}

func TestNextInstanceDropsTheChunksBehindAMissingOne(t *testing.T) {
	f := newFixture(t, 2)
	names := f.listChunks()
	require.Len(t, names, 6)
	delete(f.chunks, names[1])
	f.chunks["notes.txt"] = nil
	f.startInstance(2, 5)
	require.Equal(t, []string{names[0], names[3], names[4], names[5], "notes.txt"}, f.listChunks())
	_, times := f.takeUpload(t)
	require.Contains(t, times, 3*time.Second)
	require.NotContains(t, times, 2900*time.Millisecond)
}

func TestLaterSessionWithTheSameIDUploadsNothingOfTheEarlierOne(t *testing.T) {
	f := newFixture(t, 2)
	f.startInstance(2, 6)
	f.runFor(time.Minute)
	require.Empty(t, f.locators)
	require.Empty(t, f.chunks)
}

func TestDeltaFrameAfterAnInterruptionIsRefusedAndAKeyframePlanned(t *testing.T) {
	f := newFixture(t, 0)
	require.True(t, f.PlanKeyframe(0, f.now))
	require.False(t, f.PlanKeyframe(0, f.now+frameInterval))
	require.True(t, f.AddFrame(f.now, wire.Frame{FrameHeader: wire.FrameHeader{CapturedAt: f.now, Keyframe: true}}))
	f.StopStreams(recording.KindFrame)
	require.False(t, f.AddFrame(f.now, wire.Frame{FrameHeader: wire.FrameHeader{CapturedAt: f.now + frameInterval}}))
	require.True(t, f.PlanKeyframe(0, f.now+2*frameInterval))
}

func TestLocatorNamesOnlyChunks(t *testing.T) {
	for _, locator := range []string{"scan.bin", "recording:", "recording:../state", "recording:1-1-0-0-2-0-9,/etc"} {
		require.Nil(t, ParseLocator(locator), locator)
	}
}
