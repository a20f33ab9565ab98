//go:build js && wasm

package main

import (
	"encoding/binary"
	"strings"
	"syscall/js"
	"time"

	"github.com/galewright/galewright/internal/peer/browser/filestore"
	device "github.com/galewright/galewright/internal/peer/call"
	"github.com/galewright/galewright/internal/peer/engine"
	"github.com/galewright/galewright/internal/peer/storage/transferio"
	"github.com/galewright/galewright/internal/wire"
)

// peer passes JavaScript's events to the engine, and implements engine.Output.
type peer struct {
	engine   *device.Device
	host     js.Value
	files    filestore.Store
	executor *transferio.Executor
	// links is the host's LinkSet.
	links js.Value
	// importActions holds the user's actions on each file that is still being copied.
	importActions map[string][]*wire.Action
	// heldOffers lists the outgoing transfers that no write of the state has contained yet.
	heldOffers []wire.TransferID
}

func newPeer(config, host, storage js.Value) (*peer, error) {
	p := &peer{host: host, links: host.Get("links"), importActions: map[string][]*wire.Action{}}
	p.files = newFileStore(host, storage)
	sources, err := p.files.ListSources()
	if err != nil {
		return nil, err
	}
	if p.engine, err = device.New(getTime(), p.importConfig(config), p); err != nil {
		return nil, err
	}
	p.engine.AnnounceFeatures(wire.FeatureThumbnail | wire.FeatureSpeakers)
	p.executor = transferio.NewExecutor(p.files, p.openSource)
	for _, id := range sources {
		if p.engine.FindOutgoingFile(id) == nil {
			go p.removeSource(id)
		}
	}
	return p, nil
}

func (p *peer) importConfig(config js.Value) engine.Config {
	return engine.Config{
		Role:             wire.Role(wire.Role_value[strings.ToUpper(config.Get("role").String())]),
		NodeURLs:         importStrings(config.Get("urls")),
		FirstNodeURL:     config.Get("firstUrl").String(),
		Token:            config.Get("token").String(),
		State:            importBytes(config.Get("state")),
		MayLackChoices:   config.Get("mayLackChoices").Bool(),
		MaxAudioDelay:    importMilliseconds(config.Get("maxAudioDelay")),
		GetPossibleSleep: getPossibleSleep,
		ClockOriginMs:    time.Now().Add(-getTime()).UnixMilli(),
		FetchNodeURLs:    func() { p.callPage("fetchUrls") },
		Rendezvous:       p,
		Instance: &wire.Instance{
			Id:      binary.LittleEndian.Uint64(importBytes(config.Get("instanceId"))),
			StoreId: config.Get("storeId").String(), IsStoreUnknown: config.Get("storeId").String() == "", IsBrowser: true,
			SwitchesLegs: true,
			StartCount:   uint64(config.Get("startCount").Int()), RendezvousSecret: importBytes(config.Get("rendezvousSecret")),
		},
		Video: importVideoConfig(config.Get("video")), TracksChanged: p.reportTracks,
	}
}

func (p *peer) listSessionMethods() methodTable {
	return methodTable{
		"close":         func(c call) { p.engine.Close(c.now) },
		"storeReplaced": func(c call) { p.engine.StoreReplaced(c.now) },
		"storeCleared":  func(call) { p.engine.StoreCleared() },
		"openStore":     p.openStore,
		"applyAction": func(c call) any {
			return startPromise(func() (any, error) {
				return nil, p.applyAction(c.arguments[0].String(), c.arguments[1].Truthy(), c.arguments[2].String())
			})
		},
		"sendFile":      p.sendFile,
		"getStatistics": p.getStatistics,
		"sendMessage": func(c call) any {
			return exportError(p.engine.SendMessage(c.now, wire.Message{
				Topic: c.arguments[0].String(), Payload: importBytes(c.arguments[1]),
				LatestValue: c.arguments[2].Truthy(),
			}))
		},
		"markMessageConsumed":    func(call) { p.engine.MarkMessageConsumed() },
		"setMeteredFilesAllowed": func(c call) { p.engine.SetMeteredFilesAllowed(c.arguments[0].Truthy()) },
		"setUplinkCost": func(c call) any {
			cost, err := wire.ParseUplinkCost(c.arguments[1].String())
			if err == nil {
				p.engine.SetUplinkCost(c.now, c.arguments[0].String(), cost)
			}
			return exportError(err)
		},
	}
}

func (p *peer) applyAction(setting string, value bool, transferID string) error {
	id, err := parseTransferID(transferID)
	if err != nil {
		return err
	}
	engineMutex.Lock()
	defer engineMutex.Unlock()
	action := &wire.Action{
		Setting: wire.Setting(wire.Setting_value[strings.ToUpper(setting)]), Value: value, Transfer: uint64(id),
	}
	if actions, isImporting := p.importActions[transferID]; isImporting {
		p.importActions[transferID] = append(actions, action)
		return nil
	}
	return p.engine.ApplyAction(getTime(), action)
}
