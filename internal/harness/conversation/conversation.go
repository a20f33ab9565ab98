// Package conversation models a talking user and a player of speech, for peers on real or virtual time.
// A packet's payload describes its word, so the listener needs no other channel.
package conversation

import (
	"encoding/binary"
	"math/rand/v2"
	"time"
)

const (
	wordDuration = 300 * time.Millisecond
	// A sentence has minWordCount to maxWordCount words.
	minWordCount, maxWordCount = 6, 10
	// A player whose backlog exceeds maxSteadyBacklog plays at catchUpSpeed, and shortens pauses to minPause.
	maxSteadyBacklog = 100 * time.Millisecond
	catchUpSpeed     = 1.25
	minPause         = 120 * time.Millisecond
	// headerSize is that of an encoded Packet.
	headerSize = 10
)

// pauses holds the equally likely lengths of the silence after a sentence.
var pauses = []time.Duration{
	400 * time.Millisecond, 600 * time.Millisecond, 800 * time.Millisecond, 1200 * time.Millisecond, 2 * time.Second,
}

// Format describes the encoder, which also encodes silence.
type Format struct {
	Kbps           float64
	PacketDuration time.Duration
}

// DefaultFormat is that of the browser SDK.
var DefaultFormat = Format{Kbps: 24, PacketDuration: 20 * time.Millisecond}

func (f Format) countPackets(duration time.Duration) int {
	return int((duration + f.PacketDuration - 1) / f.PacketDuration)
}

// Packet is the content of one audio packet.
type Packet struct {
	// CapturedAt is the true time of the first sample.
	CapturedAt time.Duration
	// Index is the packet's position among the Count packets of its word. Count is 0 for silence.
	Index, Count uint8
}

// ParsePacket decodes a payload from Talker.TakePacket.
func ParsePacket(payload []byte) Packet {
	return Packet{time.Duration(binary.BigEndian.Uint64(payload)), payload[8], payload[9]}
}

// Talker speaks sentences, with pauses between them.
type Talker struct {
	format Format
	random *rand.Rand
	// voicedCount packets of the sentence remain, and then silentCount of its pause.
	voicedCount, silentCount int
	// isInterrupted is true if a packet of the current word was muted.
	isInterrupted bool
}

// NewTalker returns a Talker at the start of a sentence.
func NewTalker(format Format, random *rand.Rand) *Talker {
	return &Talker{format: format, random: random}
}

// TakePacket returns the payload that starts at capturedAt. endsWord is true for the last packet of a word without a mute.
func (t *Talker) TakePacket(capturedAt time.Duration, isMuted bool) (payload []byte, endsWord bool) {
	count := t.format.countPackets(wordDuration)
	if t.voicedCount+t.silentCount == 0 {
		t.voicedCount = count * (minWordCount + t.random.IntN(maxWordCount-minWordCount+1))
		t.silentCount = t.format.countPackets(pauses[t.random.IntN(len(pauses))])
	}
	payload = make([]byte, max(int(t.format.Kbps*1000/8*t.format.PacketDuration.Seconds()), headerSize))
	binary.BigEndian.PutUint64(payload, uint64(capturedAt))
	if t.voicedCount == 0 {
		t.silentCount--
		return payload, false
	}
	t.voicedCount--
	index := count - 1 - t.voicedCount%count
	payload[8], payload[9] = byte(index), byte(count)
	t.isInterrupted = t.isInterrupted && index > 0 || isMuted
	return payload, index == count-1 && !t.isInterrupted
}

// Player plays every packet in the order of its arrival, and catches up as the browser SDK does.
type Player struct {
	Format Format
	// previous is the newest voiced packet, whose playout ends at endsAt.
	previous Packet
	endsAt   time.Duration
	// intactCount is the number of consecutive packets that have arrived from the start of the current word.
	intactCount uint8
}

// PlayPacket returns when packet is heard. endsWord is true if it completes a word of which no packet is missing.
func (p *Player) PlayPacket(now time.Duration, packet Packet) (heardAt time.Duration, endsWord bool) {
	if packet.Count == 0 {
		return max(now, p.endsAt), false
	}
	pause := packet.CapturedAt - p.previous.CapturedAt - p.Format.PacketDuration
	// After a gap, the packets may belong to another word.
	if packet.Index == 0 || pause >= p.Format.PacketDuration/2 {
		p.intactCount = 0
	}
	if packet.Index == p.intactCount {
		p.intactCount++
	}
	heardAt = max(now, p.endsAt+min(max(pause, 0), minPause))
	p.previous, p.endsAt = packet, heardAt+p.Format.PacketDuration
	if heardAt-now > maxSteadyBacklog {
		p.endsAt = heardAt + time.Duration(float64(p.Format.PacketDuration)/catchUpSpeed)
	}
	return heardAt, packet.Index == packet.Count-1 && p.intactCount == packet.Count
}

// GetBacklog returns the duration of the audio that waits at now.
func (p *Player) GetBacklog(now time.Duration) time.Duration { return max(p.endsAt-now, 0) }
