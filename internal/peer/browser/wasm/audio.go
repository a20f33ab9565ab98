//go:build js && wasm

package main

func (p *peer) listAudioDeviceMethods() methodTable {
	return methodTable{
		"setAudioDevices": func(c call) {
			if c.arguments[0].Truthy() {
				p.engine.ExpectAudio(c.now)
			}
			p.engine.SetSpeakerStalled(c.arguments[1].Truthy())
		},
		"getMinRoundTrip": func(call) any { return p.engine.GetMinRoundTrip().Milliseconds() },
	}
}
