//go:build js && wasm

// Command wasm is the engine as a WebAssembly module. It sets the global function
// createGalewrightEngine; web/src/engine-module.ts declares the interface.
package main

import "syscall/js"

func main() {
	js.Global().Set("createGalewrightEngine", js.FuncOf(func(_ js.Value, arguments []js.Value) any {
		return startPromise(func() (any, error) {
			created, err := newPeer(arguments[0], arguments[1], arguments[2])
			if err != nil {
				return nil, err
			}
			runningPeer = created
			return exportMethods(
				created.listSessionMethods(), created.listSignalingMethods(), created.listRendezvousMethods(),
				created.listPathMethods(), created.listMediaMethods(), created.listTrackMethods(), created.listAudioDeviceMethods(),
				created.listRecordingMethods(),
			), nil
		})
	}))
	select {}
}
