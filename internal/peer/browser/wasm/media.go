//go:build js && wasm

package main

import (
	"slices"
	"syscall/js"
	"time"

	"github.com/galewright/galewright/internal/peer/engine"
	"github.com/galewright/galewright/internal/wire"
)

// codecNames holds the values of VideoCodec in web/src/types.ts.
var codecNames = []string{wire.CodecVP8: "vp8", wire.CodecH264: "h264"}

func importCodec(name js.Value) wire.Codec {
	return wire.Codec(slices.Index(codecNames, name.String()))
}

func exportFrameHeader(header wire.FrameHeader) map[string]any {
	return map[string]any{
		"epoch": uint64(header.Epoch), "number": header.Number, "capturedAt": header.CapturedAt.Microseconds(),
		"keyframe": header.Keyframe, "codec": codecNames[min(header.Codec, wire.CodecH264)],
		"repeated": header.Repeated,
	}
}

func importFrameHeader(header js.Value) wire.FrameHeader {
	return wire.FrameHeader{
		Epoch: wire.Epoch(header.Get("epoch").Int()), Number: uint32(header.Get("number").Int()),
		CapturedAt: time.Duration(header.Get("capturedAt").Int()) * time.Microsecond,
		Keyframe:   header.Get("keyframe").Bool(), Codec: importCodec(header.Get("codec")),
		Repeated: header.Get("repeated").Bool(),
	}
}

func (p *peer) listMediaMethods() methodTable {
	// JavaScript passes ages, because its clock may stand still while the device sleeps.
	getCaptureTime := func(c call) time.Duration { return c.now - importMilliseconds(c.arguments[0]) }
	return methodTable{
		"frameCaptured": func(c call) any {
			capture := engine.Capture{At: getCaptureTime(c), Fingerprint: uint64(c.arguments[1].Int())}
			plan, isPlanned := p.engine.HandleCapture(c.now, capture)
			if !isPlanned {
				return nil
			}
			exported := exportFrameHeader(plan.FrameHeader)
			exported["bitrate"] = int64(plan.Bitrate)
			exported["keepsColorSpace"] = p.engine.GetRemoteFeatures().Has(wire.FeatureColorSpace)
			return exported
		},
		"frameEncoded": func(c call) {
			header := importFrameHeader(c.arguments[0])
			p.engine.HandleEncodedFrame(c.now, wire.Frame{FrameHeader: header, Payload: importBytes(c.arguments[1])})
		},
		"frameDecoded": func(c call) {
			p.engine.HandleDecodedFrame(c.now, c.getPath(), importFrameHeader(c.arguments[1]))
		},
		"decodeFailed":       func(c call) { p.engine.HandleDecodeFailure(c.now) },
		"setPlayerStalled":   func(c call) { p.engine.SetPlayerStalled(c.arguments[0].Truthy()) },
		"announceColorSpace": func(call) { p.engine.AnnounceFeatures(wire.FeatureColorSpace) },
		"setStillContent":    func(c call) { p.engine.SetStillContent(c.arguments[0].Truthy()) },
		"getEstimate":        func(c call) any { return int64(p.engine.GetStatistics(c.now).Estimate) },
		"sendAudio": func(c call) {
			packet := wire.AudioPacket{CapturedAt: getCaptureTime(c), Payload: importBytes(c.arguments[1])}
			p.engine.SendAudio(c.now, packet, packet.CapturedAt)
		},
		"reportPlayout": func(c call) {
			p.engine.ReportPlayout(c.now, importMilliseconds(c.arguments[0]), importMilliseconds(c.arguments[1]))
		},
	}
}

func (p *peer) DecodeFrame(path wire.PathID, frame wire.Frame) {
	header := exportFrameHeader(frame.FrameHeader)
	freshMs := p.engine.GetRemainingFreshness(frame.FrameHeader).Milliseconds()
	p.host.Get("video").Call("decodeFrame", uint32(path), header, exportBytes(frame.Payload), freshMs)
}

func (p *peer) ResetDecoder() { p.host.Get("video").Call("resetDecoder") }

func (p *peer) PlayAudio(packet wire.AudioPacket) {
	p.host.Get("audio").Call("playAudio", packet.CapturedAt.Microseconds(), exportBytes(packet.Payload))
}
