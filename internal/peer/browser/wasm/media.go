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
var codecNames = []string{wire.CodecVP8: "vp8", wire.CodecH264: "h264", wire.CodecAV1: "av1"}

func importCodec(name js.Value) wire.Codec {
	return wire.Codec(slices.Index(codecNames, name.String()))
}

func exportFrameHeader(header wire.FrameHeader) map[string]any {
	return map[string]any{
		"epoch": uint64(header.Epoch), "number": header.Number, "capturedAt": header.CapturedAt.Microseconds(),
		"keyframe": header.Keyframe, "codec": codecNames[min(header.Codec, wire.CodecAV1)],
		"repeated": header.Repeated, "thumbnail": header.Encoding == wire.EncodingThumbnail, "hidden": header.Hidden,
		"track": uint32(header.Track),
	}
}

func importStreamID(trackID, isThumbnail js.Value) (id wire.StreamID) {
	if id.Track = importTrackID(trackID); isThumbnail.Bool() {
		id.Encoding = wire.EncodingThumbnail
	}
	return id
}

func (p *peer) exportPlan(plan engine.FramePlan, isPlanned bool) any {
	if !isPlanned {
		return nil
	}
	exported := exportFrameHeader(plan.FrameHeader)
	exported["bitrate"] = int64(plan.Bitrate)
	exported["keepsColorSpace"] = p.engine.GetRemoteFeatures().Has(wire.FeatureColorSpace)
	exported["allowsAv1"] = p.engine.GetRemoteFeatures().Has(wire.FeatureAV1)
	return exported
}

func importFrameHeader(header js.Value) wire.FrameHeader {
	return wire.FrameHeader{
		StreamID: importStreamID(header.Get("track"), header.Get("thumbnail")),
		Epoch:    wire.Epoch(header.Get("epoch").Int()), Number: uint32(header.Get("number").Int()),
		CapturedAt: time.Duration(header.Get("capturedAt").Int()) * time.Microsecond,
		Keyframe:   header.Get("keyframe").Bool(), Codec: importCodec(header.Get("codec")),
		Repeated: header.Get("repeated").Bool(), Hidden: header.Get("hidden").Bool(),
	}
}

func (p *peer) listMediaMethods() methodTable {
	// JavaScript passes ages, because its clock may stand still while the device sleeps.
	getCaptureTime := func(c call) time.Duration { return c.now - importMilliseconds(c.arguments[0]) }
	return methodTable{
		"frameCaptured": func(c call) any {
			capture := engine.Capture{Track: importTrackID(c.arguments[2]), At: getCaptureTime(c), Fingerprint: uint64(c.arguments[1].Int())}
			return p.exportPlan(p.engine.HandleCapture(c.now, capture))
		},
		"planThumbnail": func(c call) any { return p.exportPlan(p.engine.PlanThumbnail(c.now, importTrackID(c.arguments[0]))) },
		"frameEncoded": func(c call) {
			header := importFrameHeader(c.arguments[0])
			p.engine.HandleEncodedFrame(c.now, wire.Frame{FrameHeader: header, Payload: importBytes(c.arguments[1])})
		},
		"frameDecoded": func(c call) {
			p.engine.HandleDecodedFrame(c.now, c.getPath(), importFrameHeader(c.arguments[1]))
		},
		"decodeFailed":       func(c call) { p.engine.HandleDecodeFailure(c.now, importStreamID(c.arguments[1], c.arguments[0])) },
		"setPlayerStalled":   func(c call) { p.engine.SetPlayerStalled(importTrackID(c.arguments[1]), c.arguments[0].Truthy()) },
		"announceColorSpace": func(call) { p.engine.AnnounceFeatures(wire.FeatureColorSpace) },
		"announceAv1":        func(call) { p.engine.AnnounceFeatures(wire.FeatureAV1) },
		"setStillContent":    func(c call) { p.engine.SetStillContent(importTrackID(c.arguments[1]), c.arguments[0].Truthy()) },
		"setInBackground":    func(c call) { p.engine.SetInBackground(c.now, c.arguments[0].Truthy()) },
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
	p.host.Get("audio").Call("playAudio", packet.CapturedAt.Microseconds(), exportBytes(packet.Payload), packet.Speaker)
}
