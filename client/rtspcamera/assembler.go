package rtspcamera

import (
	"errors"
	"fmt"

	"github.com/bluenviron/gortsplib/v5/pkg/format/rtph264"
	"github.com/pion/rtp"
)

// maxFrameSize is the limit of client.EncodedFrame.
const maxFrameSize = 2 << 20

// unitAssembler collects the NAL units of each access unit. The depacketizer would refuse more than
// 50, which a camera exceeds if it sends one slice in each packet.
type unitAssembler struct {
	depacketizer *rtph264.Decoder
	handleUnits  func(timestamp uint32, units [][]byte)
	// hasStarted is false until the first usable packet, since a stream may begin inside a unit.
	hasStarted bool

	// The fields below describe the current access unit.
	timestamp uint32
	units     [][]byte
	size      int
	isDamaged bool
}

// addPacket returns an error if the packet's access unit is lost.
func (a *unitAssembler) addPacket(packet rtp.Packet) error {
	// Some cameras never set the marker.
	if packet.Timestamp != a.timestamp {
		a.flushUnits()
		a.timestamp = packet.Timestamp
	}
	if packet.Marker {
		defer a.flushUnits()
	}
	// With a marker, the depacketizer returns each unit as soon as it is complete.
	packet.Marker = true
	units, err := a.depacketizer.Decode(&packet)
	switch a.size += len(packet.Payload); {
	case a.isDamaged:
	case !a.hasStarted && errors.Is(err, rtph264.ErrNonStartingPacketAndNoPrevious):
		a.isDamaged = true
	case a.size > maxFrameSize:
		a.isDamaged = true
		return fmt.Errorf("a frame has over %d bytes; lower the camera's resolution or bitrate", maxFrameSize)
	case err != nil && !errors.Is(err, rtph264.ErrMorePacketsNeeded):
		a.isDamaged = true
		return fmt.Errorf("the camera has sent an unusable H.264 packet: %w", err)
	default:
		a.units, a.hasStarted = append(a.units, units...), true
	}
	return nil
}

func (a *unitAssembler) flushUnits() {
	if len(a.units) > 0 && !a.isDamaged {
		a.handleUnits(a.timestamp, a.units)
	}
	a.units, a.size, a.isDamaged = nil, 0, false
}
