package history

import (
	"encoding/hex"
	"errors"
	"sync"
	"sync/atomic"
	"time"

	"github.com/galewright/galewright/internal/harness/loadtest/scenario"
	"github.com/galewright/galewright/internal/wire"
)

// ErrNotStored marks a user action that the product applied but failed to persist.
var ErrNotStored = errors.New("history: the action was applied but not stored")

// Recorder collects the records of one session. It and its instances, taps and
// sockets are safe for concurrent use.
type Recorder struct {
	now         func() time.Duration
	socketCount atomic.Int64

	// mutex protects the fields below and those of every Instance and Socket.
	// Records are stamped under it, which keeps each list ordered.
	mutex   sync.Mutex
	session Session
	// openTraffic indexes the Traffic records that a packet may still extend.
	openTraffic []int
	fileData    fileDataCounter
}

// NewRecorder returns a recorder that reads the generator's clock, with any origin, from now.
func NewRecorder(now func() time.Duration) *Recorder {
	return &Recorder{now: now, fileData: fileDataCounter{seen: map[chunkKey]uint64{}}}
}

// Instance records one run of a peer's program.
type Instance struct {
	recorder *Recorder
	index    int
	role     wire.Role

	// The newest reported values, which suppress repeated reports.
	status    Status
	settings  *Settings
	transfers map[wire.TransferID]Progress
}

// StartInstance records that a peer joins, restarts or is opened again. The newest
// instance of a role is the one measured.
func (r *Recorder) StartInstance(role wire.Role) *Instance {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	instance := &Instance{recorder: r, index: len(r.session.Roles), role: role, transfers: map[wire.TransferID]Progress{}}
	r.session.Roles = append(r.session.Roles, role)
	r.session.Events = append(r.session.Events, Event{Stamp: Stamp{r.now(), instance.index}, Kind: Started})
	return instance
}

// RecordCounters takes one sample. Metrics interpolate, so one a second is enough.
func (r *Recorder) RecordCounters(counters Counters) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	received := r.fileData.nominalBytes
	r.session.Counters = append(r.session.Counters, CounterSample{
		r.now(), counters, received[wire.Role_FIELD], received[wire.Role_EXPERT],
	})
}

// RecordSourceDigest records one whole version of a transfer's source. Only
// completed transfers need digests, at any time before Finish.
func (r *Recorder) RecordSourceDigest(id wire.TransferID, digest []byte) {
	r.recordDigest(Digest{Transfer: id, Hex: hex.EncodeToString(digest)})
}

// RecordReceivedDigest records the hash of a completed file, read from the receiver's disk.
func (r *Recorder) RecordReceivedDigest(id wire.TransferID, digest []byte) {
	r.recordDigest(Digest{Transfer: id, Received: true, Hex: hex.EncodeToString(digest)})
}

func (r *Recorder) recordDigest(digest Digest) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.session.Digests = append(r.session.Digests, digest)
}

// Finish returns the records, with instants relative to timeZero, the clock's
// reading at time 0 of the run. Later records are discarded.
func (r *Recorder) Finish(timeZero time.Duration, description Description) *Session {
	r.mutex.Lock()
	session := r.session
	r.session, r.openTraffic = Session{}, nil
	r.mutex.Unlock()

	session.Description = description
	if registry := description.Registry; registry != nil {
		removeCredentials(registry.State)
	}
	session.visitStamps(func(stamps []*Stamp) {
		for _, stamp := range stamps {
			stamp.At -= timeZero
		}
	})
	for index := range session.Counters {
		session.Counters[index].At -= timeZero
	}
	// Rounding down keeps a frame ahead of every record that it caused.
	offsetMs := FloorMilliseconds(-timeZero)
	for index := range session.CapturesMs {
		session.CapturesMs[index] += offsetMs
	}
	for _, frames := range [][]DecodedFrame{session.Decodes, session.UnmeasuredDecodes} {
		for index := range frames {
			frames[index][0] += offsetMs
			frames[index][1] += offsetMs
		}
	}
	for _, words := range [][]Word{session.SpokenWords, session.HeardWords, session.ParticipantWords} {
		for index := range words {
			words[index][1] += offsetMs
			words[index][2] += offsetMs
		}
	}
	return &session
}

func (i *Instance) updateSession(update func(session *Session, stamp Stamp)) {
	i.recorder.mutex.Lock()
	defer i.recorder.mutex.Unlock()
	update(&i.recorder.session, Stamp{i.recorder.now(), i.index})
}

// RecordEvent records a change of run state that the generator causes.
func (i *Instance) RecordEvent(kind EventKind) {
	i.recordPathEvent(kind, 0, "")
}

func (i *Instance) recordPathEvent(kind EventKind, path wire.PathID, detail string) {
	i.updateSession(func(s *Session, stamp Stamp) { s.Events = append(s.Events, Event{stamp, kind, path, detail}) })
}

// RecordCapture records a captured frame, whether or not the product encodes it.
// capturedAt is a reading of the recorder's clock. Only the newest instance may call it.
func (i *Instance) RecordCapture(capturedAt time.Duration) {
	i.updateSession(func(s *Session, _ Stamp) { s.CapturesMs = append(s.CapturesMs, FloorMilliseconds(capturedAt)) })
}

// RecordDecode records that the frame captured at capturedAt, with epoch in its
// header, has been decoded. Call it before telling the product, and only at the
// newest instance.
func (i *Instance) RecordDecode(capturedAt time.Duration, nominalBytes int, epoch wire.Epoch) {
	i.updateSession(func(s *Session, stamp Stamp) {
		s.Decodes = append(s.Decodes, NewDecodedFrame(capturedAt, stamp.At, nominalBytes, epoch))
	})
}

// RecordFrame calls RecordDecode for frame, whose picture is from capturedAt, unless it is a thumbnail that is not shown.
func (i *Instance) RecordFrame(capturedAt time.Duration, frame wire.Frame) {
	if frame.Encoding == wire.EncodingThumbnail {
		if frame.Hidden {
			return
		}
		defer i.updateSession(func(s *Session, _ Stamp) { s.ThumbnailIndexes = append(s.ThumbnailIndexes, int32(len(s.Decodes)-1)) })
	}
	i.RecordDecode(capturedAt, len(frame.Payload)+frame.ElidedSize, frame.Epoch)
}

// RecordUnmeasuredDecode is RecordDecode at an instance that is not the newest.
func (i *Instance) RecordUnmeasuredDecode(capturedAt time.Duration, epoch wire.Epoch) {
	i.updateSession(func(s *Session, stamp Stamp) {
		s.UnmeasuredDecodes = append(s.UnmeasuredDecodes, NewDecodedFrame(capturedAt, stamp.At, 0, epoch))
	})
}

// RecordAction calls perform, which passes a user action to the product, and
// records the action unless perform fails with another error than ErrNotStored.
// id is 0 except for transfer actions.
func (i *Instance) RecordAction(kind scenario.Action, id wire.TransferID, perform func() error) error {
	var start time.Duration
	i.updateSession(func(_ *Session, stamp Stamp) { start, i.recorder.openTraffic = stamp.At, nil })
	err := perform()
	if err != nil && !errors.Is(err, ErrNotStored) {
		return err
	}
	i.updateSession(func(s *Session, stamp Stamp) {
		s.Actions = append(s.Actions, Action{stamp, stamp.At - start, kind, id, err != nil})
		i.recorder.openTraffic = nil
	})
	return err
}

// RecordStatus records the reported status if it has changed.
func (i *Instance) RecordStatus(status Status) {
	i.updateSession(func(s *Session, stamp Stamp) {
		if status != i.status {
			i.status = status
			s.Statuses = append(s.Statuses, StatusReport{stamp, status})
		}
	})
}

// RecordSettings records the reported settings if they are the first or have changed.
func (i *Instance) RecordSettings(settings Settings) {
	i.updateSession(func(s *Session, stamp Stamp) {
		if i.settings == nil || settings != *i.settings {
			i.settings = new(settings)
			s.Settings = append(s.Settings, SettingReport{stamp, settings})
		}
	})
}

// RecordOffer records that the product has accepted a file for sending.
func (i *Instance) RecordOffer(id wire.TransferID, size, nominalSize int64) {
	i.updateSession(func(s *Session, stamp Stamp) { s.Offers = append(s.Offers, Offer{stamp, id, size, nominalSize}) })
}

// RecordProgress records the sender's or receiver's report of a transfer if it has changed.
func (i *Instance) RecordProgress(progress Progress) {
	i.updateSession(func(s *Session, stamp Stamp) {
		if progress != i.transfers[progress.Transfer] {
			i.transfers[progress.Transfer] = progress
			s.Transfers = append(s.Transfers, TransferReport{stamp, progress})
		}
	})
}
