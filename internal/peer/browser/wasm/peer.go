//go:build js && wasm

package main

import (
	"strings"
	"syscall/js"
	"time"

	"github.com/galewright/galewright/internal/peer/browser/filestore"
	"github.com/galewright/galewright/internal/peer/browser/framegate"
	"github.com/galewright/galewright/internal/peer/engine"
	"github.com/galewright/galewright/internal/peer/engine/channel"
	"github.com/galewright/galewright/internal/peer/storage/transferio"
	"github.com/galewright/galewright/internal/peer/transport"
	"github.com/galewright/galewright/internal/platform/clock"
	"github.com/galewright/galewright/internal/wire"
)

// peer passes JavaScript's events to the engine, and implements engine.Output.
type peer struct {
	engine   *engine.Engine
	host     js.Value
	files    filestore.Store
	executor *transferio.Executor
	sender   framegate.Sender
	arrivals framegate.ArrivalEstimator
	// audioPath is the last value given to the host.
	audioPath wire.PathID
}

func newPeer(config, host, storage js.Value) (*peer, error) {
	p := &peer{host: host}
	p.files = newFileStore(host, storage)
	sources, err := p.files.ListSources()
	if err != nil {
		return nil, err
	}
	if p.engine, err = engine.New(getTime(), importConfig(config), p); err != nil {
		return nil, err
	}
	p.executor = transferio.NewExecutor(p.files, p.files.OpenSource)
	p.sender = framegate.Sender{Planner: p.engine, ConfigureEncoder: p.configureEncoder}
	for _, id := range sources {
		if _, unfinished := p.engine.FindSource(id); !unfinished {
			go p.removeSource(id)
		}
	}
	return p, nil
}

func importConfig(config js.Value) engine.Config {
	video := config.Get("video")
	return engine.Config{
		Role:     wire.Role(wire.Role_value[strings.ToUpper(config.Get("role").String())]),
		NodeURLs: importStrings(config.Get("urls")),
		Token:    config.Get("token").String(),
		State:    importBytes(config.Get("state")),
		Instance: &wire.Instance{Id: wire.GenerateID(), StoreId: config.Get("storeId").String(), StartCount: uint64(config.Get("startCount").Int())},
		Video: engine.VideoConfig{
			Disabled: video.Get("disabled").Bool(), FrameRate: video.Get("frameRate").Int(),
			MinBitrate: wire.Bitrate(video.Get("minBitrate").Int()), MaxBitrate: wire.Bitrate(video.Get("maxBitrate").Int()),
		},
		ReadWallClock: time.Now,
	}
}

func (p *peer) listSessionMethods() methodTable {
	return methodTable{
		"advance":       p.advanceEngine,
		"close":         func(c call) { p.engine.Close(c.now) },
		"storeReplaced": func(c call) { p.engine.StoreReplaced(c.now) },
		"applyAction": func(c call) any {
			return startPromise(func() (any, error) {
				return nil, p.applyAction(c.arguments[0].String(), c.arguments[1].Truthy(), c.arguments[2].String())
			})
		},
		"sendFile": p.sendFile,
		"getStatistics": func(c call) any {
			statistics := p.engine.GetStatistics(c.now)
			return map[string]any{
				"estimate": int64(statistics.Estimate), "sendGoodput": int64(statistics.SendGoodput), "receiveGoodput": int64(statistics.ReceiveGoodput),
				"acknowledgedBytes": statistics.AcknowledgedBytes, "receivedBytes": statistics.ReceivedBytes,
			}
		},
	}
}

// advanceEngine returns the milliseconds until the next call, or nil once the engine has stopped.
func (p *peer) advanceEngine(c call) any {
	deadline := p.engine.Advance(c.now)
	if path := p.engine.GetAudioPath(); path != p.audioPath {
		p.audioPath = path
		p.callPage("selectAudioPath", uint32(path))
	}
	if deadline == clock.Never {
		return nil
	}
	return float64(deadline-c.now) / float64(time.Millisecond)
}

func (p *peer) applyAction(setting string, value bool, transferID string) error {
	id, err := filestore.ParseID(transferID)
	if err != nil {
		return err
	}
	engineMutex.Lock()
	defer engineMutex.Unlock()
	return p.engine.ApplyAction(getTime(), &wire.Action{
		Setting: wire.Setting(wire.Setting_value[strings.ToUpper(setting)]), Value: value, Transfer: uint64(id),
	})
}

func (p *peer) listNetworkMethods() methodTable {
	getSocket := func(c call) channel.SocketID { return channel.SocketID(c.arguments[0].Int()) }
	return methodTable{
		"tokenFetched": func(c call) { p.engine.TokenFetched(c.arguments[0].String()) },
		"socketOpened": func(c call) { p.engine.SocketOpened(c.now, getSocket(c)) },
		"socketClosed": func(c call) { p.engine.SocketClosed(c.now, getSocket(c)) },
		"messageReceived": func(c call) {
			if message := new(wire.ServerMessage); message.UnmarshalVT(importBytes(c.arguments[1])) == nil {
				p.engine.MessageReceived(c.now, getSocket(c), message)
				return
			}
			p.CloseSocket(getSocket(c))
			p.engine.SocketClosed(c.now, getSocket(c))
		},
		"descriptionChanged": func(c call) {
			p.engine.DescriptionChanged(c.getPath(), transport.LocalDescription{
				Payload: []byte(c.arguments[1].String()), ICEUfrag: c.arguments[2].String(), ICEPassword: c.arguments[3].String(),
			})
		},
		"pathConnected":    func(c call) { p.engine.PathConnected(c.now, c.getPath()) },
		"pathFailed":       func(c call) { p.engine.PathFailed(c.now, c.getPath()) },
		"routeChanged":     func(c call) { p.engine.RouteChanged(c.now, c.getPath()) },
		"datagramReceived": func(c call) { p.engine.DatagramReceived(c.now, c.getPath(), importBytes(c.arguments[1])) },
	}
}

func (p *peer) listMediaMethods() methodTable {
	return methodTable{
		// A browser's encoder stops on a dead link, so the camera is observed separately.
		"cameraDelivered": func(c call) { p.engine.FrameCaptured(c.now) },
		"acceptsAudio":    func(c call) any { return p.engine.AcceptsAudio(c.getPath()) },
		"frameEncoded": func(c call) any {
			header, admitted := p.sender.AdmitFrame(c.now, c.getPath(), c.arguments[1].Bool(), c.arguments[2].Int())
			if !admitted {
				return nil
			}
			return exportBytes(wire.AppendFrameHeader(nil, header))
		},
		"frameArrived": func(c call) {
			if header, valid := parseHeader(c); valid {
				if arrival, inOrder := p.arrivals.EstimateArrival(c.getPath(), header, c.arguments[2].Int()); inOrder {
					p.engine.VideoPacketsReceived(c.now, c.getPath(), arrival)
				}
			}
		},
		"acceptFrame": func(c call) any {
			header, valid := parseHeader(c)
			return valid && p.engine.FrameReceived(c.now, c.getPath(), header)
		},
		"frameDecoded": func(c call) {
			if header, valid := parseHeader(c); valid {
				p.engine.FrameDecoded(c.now, c.getPath(), header)
			}
		},
	}
}

// parseHeader reads the second argument of a method that concerns a received frame.
func parseHeader(c call) (wire.FrameHeader, bool) {
	frame, err := wire.ParseFrame(importBytes(c.arguments[1]))
	return frame.FrameHeader, err == nil
}
