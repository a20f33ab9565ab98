package recording

import (
	"encoding/binary"
	"fmt"

	"github.com/galewright/galewright/internal/wire"
)

// Topic is that of the reliable message with a [Status]. An SFU forwards no device's message with this topic.
const Topic = "galewright/recording"

// Status is what one SFU tells one device. It sends one to each new instance of a call that has ever recorded, one at each
// start and stop, and one to the technician after each stored segment. A device gets them from its standby SFU too.
type Status struct {
	// IsRecording counts if Sequence, which rises with each start and stop, is at least that of every earlier status.
	IsRecording bool
	Sequence    uint32
	// Instance and ClockOriginUs are those of [Source] for the receiver. ClockOriginUs is 0 until the SFU has had media from it.
	Instance      uint64
	ClockOriginUs int64
	// Stored has the newest intervals that are durable. They only ever grow, so the device keeps the union of all statuses.
	Stored []StoredInterval
	// SettledUs is the capture time before which this SFU will store no more video. What Stored lacks before it must be uploaded.
	SettledUs int64
}

// StoredInterval is a span of the receiver's capture times, inclusive at both ends. One of video begins with a keyframe, and has no gap.
type StoredInterval struct {
	// IsSpeech is true for the receiver's speech, and false for the main encoding of Track.
	IsSpeech bool
	Track    wire.TrackID
	StartUs  int64
	EndUs    int64
}

// A message has a header, and then each interval. It is not JSON, whose decoder adds 120 kB to the browser's engine.
const (
	statusHeaderSize   = 1 + 4 + 3*8
	storedIntervalSize = 1 + 4 + 2*8
)

// Encode returns the payload of the message: the fields in big-endian order, with Stored last and a byte for each boolean.
func (s Status) Encode() []byte {
	payload := appendFields(nil, s.IsRecording, s.Sequence, int64(s.Instance), s.ClockOriginUs, s.SettledUs)
	for _, stored := range s.Stored {
		payload = appendFields(payload, stored.IsSpeech, uint32(stored.Track), stored.StartUs, stored.EndUs)
	}
	return payload
}

func appendFields(payload []byte, isSet bool, number uint32, values ...int64) []byte {
	if payload = append(payload, 0); isSet {
		payload[len(payload)-1] = 1
	}
	payload = binary.BigEndian.AppendUint32(payload, number)
	for _, value := range values {
		payload = binary.BigEndian.AppendUint64(payload, uint64(value))
	}
	return payload
}

// ParseStatus reverses [Status.Encode].
func ParseStatus(payload []byte) (Status, error) {
	if len(payload) < statusHeaderSize || (len(payload)-statusHeaderSize)%storedIntervalSize != 0 {
		return Status{}, fmt.Errorf("recording: a status has %d bytes, expected %d and a multiple of %d",
			len(payload), statusHeaderSize, storedIntervalSize)
	}
	order := binary.BigEndian
	status := Status{
		IsRecording: payload[0] != 0, Sequence: order.Uint32(payload[1:]), Instance: order.Uint64(payload[5:]),
		ClockOriginUs: int64(order.Uint64(payload[13:])), SettledUs: int64(order.Uint64(payload[21:])),
	}
	for rest := payload[statusHeaderSize:]; len(rest) > 0; rest = rest[storedIntervalSize:] {
		status.Stored = append(status.Stored, StoredInterval{
			IsSpeech: rest[0] != 0, Track: wire.TrackID(order.Uint32(rest[1:])),
			StartUs: int64(order.Uint64(rest[5:])), EndUs: int64(order.Uint64(rest[13:])),
		})
	}
	return status, nil
}
