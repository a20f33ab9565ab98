package main

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"math"
	"os"
	"sync"

	"github.com/pion/webrtc/v4/pkg/media/ivfreader"

	"github.com/galewright/galewright/client"
)

// source stands in for a camera and its encoder.
type source struct {
	reader    *ivfreader.IVFReader
	header    *ivfreader.IVFFileHeader
	frameRate int
}

// readSource expects one frame per unit of the file's time base, as ffmpeg writes it.
func readSource(path string) (*source, error) {
	content, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	reader, header, err := ivfreader.NewWith(bytes.NewReader(content))
	if err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	if header.FourCC != "VP80" {
		return nil, fmt.Errorf("%s: codec %q, expected VP80", path, header.FourCC)
	}
	frameRate := math.Round(float64(header.TimebaseDenominator) / float64(header.TimebaseNumerator))
	return &source{reader, header, max(1, int(frameRate))}, nil
}

// readFrame returns the next frame. A file cannot encode a keyframe on request, so it skips to the next one.
func (s *source) readFrame(keyframeNeeded bool) (client.EncodedFrame, error) {
	for {
		payload, _, err := s.reader.ParseNextFrame()
		if err != nil {
			return client.EncodedFrame{}, err
		}
		// The lowest bit of a VP8 frame is 0 in a keyframe (RFC 6386, section 9.1).
		if isKeyframe := len(payload) > 0 && payload[0]&1 == 0; isKeyframe || !keyframeNeeded {
			return client.EncodedFrame{Payload: payload, Keyframe: isKeyframe}, nil
		}
	}
}

// recorder stands in for a decoder and its display.
type recorder struct {
	// mutex protects frames.
	mutex  sync.Mutex
	frames []client.Frame
}

func (r *recorder) Decode(frame client.Frame) error {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.frames = append(r.frames, frame)
	return nil
}

// Reset has no state to discard.
func (r *recorder) Reset() {}

// encodeIVF stamps each frame with its capture time in milliseconds, so a player shows the freeze.
func (r *recorder) encodeIVF(format *ivfreader.IVFFileHeader) []byte {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	order := binary.LittleEndian
	encoded := []byte("DKIF\x00\x00\x20\x00VP80") // Signature, version 0, header size 32, codec.
	encoded = order.AppendUint16(order.AppendUint16(encoded, format.Width), format.Height)
	encoded = order.AppendUint32(order.AppendUint32(encoded, 1000), 1)
	encoded = order.AppendUint64(encoded, uint64(len(r.frames)))
	for _, frame := range r.frames {
		encoded = order.AppendUint32(encoded, uint32(len(frame.Payload)))
		encoded = order.AppendUint64(encoded, uint64((frame.CapturedAt - r.frames[0].CapturedAt).Milliseconds()))
		encoded = append(encoded, frame.Payload...)
	}
	return encoded
}
