package media

import (
	"encoding/binary"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// Each byte of script drops, delays, duplicates or passes one packet.
func FuzzDeliveredFramesAreIntactAndDecodable(f *testing.F) {
	f.Add([]byte{9, 0, 9, 1, 2, 9, 9})
	f.Add([]byte{0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 9, 9, 9, 1})
	f.Fuzz(func(t *testing.T, script []byte) {
		script = append(script, 9)
		buildFrame := func(number uint32) (packetCount int, keyframe bool) { return 1 + int(number%5), number%25 == 0 }
		stream := newFixture()
		var delayed []Packet
		step := 0
		for number := range uint32(60) {
			packetCount, keyframe := buildFrame(number)
			packets := append(stream.sendFrame(newFrame(number, packetCount, keyframe)), delayed...)
			delayed = nil
			for _, packet := range packets {
				action := script[step%len(script)] % 8
				step++
				if action == 1 || action == 2 {
					delayed = append(delayed, packet)
				}
				if action > 1 {
					stream.sender.FeedbackReceived(stream.now, stream.receivePackets(packet))
				}
			}
		}
		for index, frame := range stream.frames {
			packetCount, keyframe := buildFrame(frame.Number)
			require.Equal(t, newFrame(frame.Number, packetCount, keyframe), frame)
			require.True(t, keyframe || index > 0 && frame.Number == stream.frames[index-1].Number+1)
			require.True(t, index == 0 || frame.Number > stream.frames[index-1].Number)
		}
	})
}

func FuzzReceiverStaysBoundedOnArbitraryPackets(f *testing.F) {
	f.Add([]byte("\x00\x01\x01\x00aaaaaaaaaaaaaaaaaaaaa\xe1\x00\x00\x04\x10\x00\x01\x02\x01aaaaaaaaaaaaaaaaaa"))
	f.Fuzz(func(t *testing.T, encoded []byte) {
		stream := newFixture()
		for record := range slices.Chunk(encoded, 26) {
			if len(record) < 4 {
				return
			}
			stream.now += time.Duration(record[3]) * 10 * time.Millisecond
			feedback := stream.receivePackets(Packet{
				Sequence: binary.BigEndian.Uint16(record), Payload: record[4:],
				First: record[2]&1 != 0, Last: record[2]&2 != 0, Parity: record[2]&4 != 0,
			})
			require.LessOrEqual(t, len(feedback.Missing), MaxRequestCount)
			require.LessOrEqual(t, len(stream.receiver.slots), maxWindowSize+MaxRequestCount+1)
			require.Greater(t, stream.receiver.GetDeadline(), stream.now)
		}
	})
}
