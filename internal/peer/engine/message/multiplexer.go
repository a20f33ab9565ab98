package message

import (
	"encoding/binary"
	"slices"
	"time"

	"github.com/galewright/galewright/internal/wire"
)

const (
	// tunnelKindFlag and tunnelIDFlag mark the records of the tunnel's stream.
	tunnelKindFlag = 1 << 7
	tunnelIDFlag   = 1 << 63
	// maxTunnelBufferSize holds the frame of the largest signaling message.
	maxTunnelBufferSize = wire.MaxServerMessageSize + wire.MaxClientMessageSize
	frameHeaderSize     = 4
)

// Multiplexer carries the application's messages and the frames of signaling tunnels in separate
// streams, so that an application that is behind never delays signaling. The zero value is usable.
type Multiplexer struct {
	Application Stream
	tunnel      Stream
	// unsent and received are parts of a byte stream in which each frame follows its size.
	unsent, received []byte
}

// SendFrame queues a copy of a tunnel's frame. It drops a frame that exceeds the buffer, which ends that tunnel.
func (m *Multiplexer) SendFrame(frame []byte) {
	if len(m.unsent)+len(frame) <= maxTunnelBufferSize {
		m.unsent = append(binary.BigEndian.AppendUint32(m.unsent, uint32(len(frame))), frame...)
		m.flushFrames()
	}
}

func (m *Multiplexer) flushFrames() {
	for chunk := range slices.Chunk(m.unsent, wire.MaxMessageSize) {
		if m.tunnel.Send(wire.Message{Payload: chunk}) != nil {
			return
		}
		m.unsent = m.unsent[len(chunk):]
	}
	m.unsent = nil
}

// HasFrameBacklog reports whether the other peer has yet to confirm a frame.
func (m *Multiplexer) HasFrameBacklog() bool { return m.tunnel.reliable.bufferedCount > 0 }

// TakeFrames returns the frames completed since the last call.
func (m *Multiplexer) TakeFrames() (frames [][]byte) {
	for _, chunk := range m.tunnel.TakeMessages() {
		m.tunnel.MarkConsumed()
		if len(m.received) < frameHeaderSize+maxTunnelBufferSize {
			m.received = append(m.received, chunk.Payload...)
		}
		for len(m.received) >= frameHeaderSize {
			end := frameHeaderSize + uint64(binary.BigEndian.Uint32(m.received))
			if end > uint64(len(m.received)) {
				break
			}
			frames, m.received = append(frames, m.received[frameHeaderSize:end]), m.received[end:]
		}
		if len(chunk.Payload) < wire.MaxMessageSize {
			// A short chunk ends with a frame, so a remainder follows a wrong size.
			m.received = nil
		}
	}
	return frames
}

// SetReceiptSupport is Stream.SetReceiptSupport for both streams.
func (m *Multiplexer) SetReceiptSupport(isSupported bool) {
	m.Application.SetReceiptSupport(isSupported)
	m.tunnel.SetReceiptSupport(isSupported)
}

// HandleNewEpoch is Stream.HandleNewEpoch for both streams.
func (m *Multiplexer) HandleNewEpoch() {
	m.Application.HandleNewEpoch()
	m.tunnel.HandleNewEpoch()
}

// Poll is Stream.Poll for both streams.
func (m *Multiplexer) Poll(now time.Duration) {
	m.Application.Poll(now)
	m.tunnel.Poll(now)
	m.flushFrames()
}

// HasRecord reports whether either stream has a record.
func (m *Multiplexer) HasRecord() bool { return m.tunnel.HasRecord() || m.Application.HasRecord() }

// TakeRecord returns the next record, the tunnel's first. HasRecord must be true.
func (m *Multiplexer) TakeRecord() Record {
	if !m.tunnel.HasRecord() {
		return m.Application.TakeRecord()
	}
	record := m.tunnel.TakeRecord()
	record.ID |= tunnelIDFlag
	record.Bytes[0] |= tunnelKindFlag
	return record
}

func (m *Multiplexer) selectStream(id uint64) *Stream {
	if id&tunnelIDFlag != 0 {
		return &m.tunnel
	}
	return &m.Application
}

// RecordAcknowledged is Stream.RecordAcknowledged for the stream of id.
func (m *Multiplexer) RecordAcknowledged(id uint64) {
	m.selectStream(id).RecordAcknowledged(id &^ tunnelIDFlag)
}

// RecordLost is Stream.RecordLost for the stream of id.
func (m *Multiplexer) RecordLost(id uint64) { m.selectStream(id).RecordLost(id &^ tunnelIDFlag) }

// RecordReceived is Stream.RecordReceived for the stream of record.
func (m *Multiplexer) RecordReceived(record []byte) error {
	if len(record) == 0 || record[0]&tunnelKindFlag == 0 {
		return m.Application.RecordReceived(record)
	}
	return m.tunnel.RecordReceived(append([]byte{record[0] &^ tunnelKindFlag}, record[1:]...))
}

// HandlePeerRestart is Stream.HandlePeerRestart for the application's stream. It discards the frames of tunnels.
func (m *Multiplexer) HandlePeerRestart() {
	m.Application.HandlePeerRestart()
	m.tunnel.HandlePeerRestart()
	// Record IDs are never reused.
	m.tunnel = Stream{
		reliable: reliableSender{firstIndex: m.tunnel.reliable.firstIndex},
		latest:   latestSender{version: m.tunnel.latest.version},
	}
	m.unsent, m.received = nil, nil
}
