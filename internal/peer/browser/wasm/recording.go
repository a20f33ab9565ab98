//go:build js && wasm

package main

import (
	"syscall/js"

	"github.com/galewright/galewright/internal/peer/engine/dataplane"
	"github.com/galewright/galewright/internal/wire"
)

// recordingBuffer implements backfill.Output with RecordingCommands of web/src/engine-api/recording.ts.
type recordingBuffer struct{ commands js.Value }

func (b recordingBuffer) WriteChunk(name string, data []byte) {
	b.commands.Call("writeChunk", name, exportBytes(data))
}

func (b recordingBuffer) DeleteChunk(name string) { b.commands.Call("deleteChunk", name) }

func (b recordingBuffer) StartUpload(locator string, _ int64) {
	b.commands.Call("startUpload", locator)
}

func (p *peer) listRecordingMethods() methodTable {
	return methodTable{
		"openRecordingBuffer": func(c call) {
			p.engine.OpenRecordingBuffer(c.now, importStrings(c.arguments[0]), int64(c.arguments[1].Int()), recordingBuffer{p.host.Get("recording")})
		},
		"setRecordingUplinks": func(c call) {
			p.engine.SetRecordingUplinks(dataplane.RecordingUplinks{IsRestricted: true, Names: importStrings(c.arguments[0]), IncludesMetered: c.arguments[1].Truthy()})
		},
		"planRecordingFrame": func(c call) any {
			return p.exportPlan(p.engine.PlanRecordingFrame(c.now, importTrackID(c.arguments[0])))
		},
		"recordingFrameEncoded": func(c call) {
			p.engine.HandleRecordingFrame(c.now, wire.Frame{FrameHeader: importFrameHeader(c.arguments[0]), Payload: importBytes(c.arguments[1])})
		},
		"offerRecording": func(c call) {
			var digest []byte
			if c.arguments[1].Length() > 0 {
				digest = importBytes(c.arguments[1])
			}
			p.engine.OfferRecording(c.now, c.arguments[0].String(), digest)
		},
	}
}
