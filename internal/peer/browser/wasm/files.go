//go:build js && wasm

package main

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"strconv"
	"strings"
	"syscall/js"

	"github.com/galewright/galewright/internal/peer/browser/filestore"
	"github.com/galewright/galewright/internal/peer/engine"
	"github.com/galewright/galewright/internal/peer/engine/transfer"
	"github.com/galewright/galewright/internal/wire"
)

func newFileStore(host, storage js.Value) filestore.Store {
	return filestore.Store{Directory: directory{host, storage}, FormatDescription: func(info *wire.FileInfo) []byte {
		return []byte(js.Global().Get("JSON").Call("stringify", exportFileInfo(info)).String())
	}}
}

// exportFileInfo returns a FileDescription of web/src/storage/types.ts.
func exportFileInfo(info *wire.FileInfo) map[string]any {
	return map[string]any{
		"name": info.GetName(), "directory": info.GetDirectory(), "originalName": info.GetOriginalName(),
		"size": info.GetSize(), "mimeType": info.GetMimeType(), "metadata": string(info.GetMetadata()),
	}
}

func parseTransferID(text string) (wire.TransferID, error) {
	id, err := strconv.ParseUint(text, 10, 64)
	if err != nil {
		return 0, fmt.Errorf("galewright: transfer ID %q is not a decimal number", text)
	}
	return wire.TransferID(id), nil
}

// openSource fails the transfer of a missing copy at once, because cleared browser storage does not return.
func (p *peer) openSource(id wire.TransferID) (io.ReaderAt, error) {
	engineMutex.Lock()
	// Only the upload of a recording has a locator.
	name := cmp.Or(p.engine.FindOutgoingFile(id).GetSource(), filestore.GetSourceName(id))
	engineMutex.Unlock()
	source, err := p.files.OpenSource(name)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, transfer.ErrSourceMissing
	}
	return source, err
}

// removeSource ignores errors, because the next instance tries again.
func (p *peer) removeSource(id wire.TransferID) { _ = p.files.RemoveSource(id) }

// openStore implements Engine.openStore of web/src/engine-module.ts.
func (p *peer) openStore(c call) any {
	record := c.arguments[0]
	return exportError(p.engine.OpenStore(c.now, engine.OpenedStore{
		ID: record.Get("storeId").String(), StartCount: uint64(record.Get("startCount").Int()), State: importBytes(record.Get("state")),
	}))
}

// sendFile implements Engine.sendFile of web/src/engine-module.ts.
func (p *peer) sendFile(c call) any {
	transferID := c.arguments[0].String()
	// The page repeats an import that lacked space, so a failure keeps the entry.
	if _, isRepeated := p.importActions[transferID]; !isRepeated {
		p.importActions[transferID] = nil
	}
	return startPromise(func() (any, error) {
		return nil, p.importAndOffer(transferID, c.arguments[1], c.arguments[2])
	})
}

// importAndOffer expects every member of options to be set.
func (p *peer) importAndOffer(transferID string, file, options js.Value) error {
	info, infoErr := wire.NewFileInfo(wire.FileDescription{
		Name: file.Get("name").String(), Directory: options.Get("directory").String(),
		MIMEType: options.Get("mimeType").String(), Metadata: []byte(options.Get("metadata").String()),
	}, uint64(file.Get("size").Int()))
	id, err := parseTransferID(transferID)
	if err = errors.Join(err, infoErr); err != nil {
		return err
	}
	if info.Digest, err = p.files.Directory.(directory).importBlob(filestore.GetSourceName(id), file); err != nil {
		return fmt.Errorf("copy %q to browser storage: %w", info.Name, err)
	}
	engineMutex.Lock()
	isNew := p.engine.FindOutgoingFile(id) == nil
	err = p.engine.SendFile(getTime(), &wire.OutgoingFile{Id: uint64(id), File: info, Urgent: options.Get("urgent").Truthy()})
	if err == nil && isNew {
		// After a crash, the page reports an import that the state lacks as failed, so it must not have been offered.
		p.engine.SetOfferHeld(id, true)
		p.heldOffers = append(p.heldOffers, id)
	}
	if err == nil {
		for _, action := range p.importActions[transferID] {
			err = errors.Join(err, p.engine.ApplyAction(getTime(), action))
		}
	}
	delete(p.importActions, transferID)
	engineMutex.Unlock()
	if err != nil {
		p.removeSource(id)
	}
	return err
}

// releaseOffersAfterWrite follows the start of a write of the state, which contains every transfer in heldOffers.
func (p *peer) releaseOffersAfterWrite() {
	ids := p.heldOffers
	if len(ids) == 0 {
		return
	}
	p.heldOffers = nil
	write := p.host.Call("waitForState")
	p.host.Call("trackOperation", startPromise(func() (any, error) {
		_, _ = awaitPromise(write) // As in the Go SDK, a transfer also starts if the write fails.
		engineMutex.Lock()
		defer engineMutex.Unlock()
		for _, id := range ids {
			p.engine.SetOfferHeld(id, false)
		}
		return nil, nil
	}))
}

func (p *peer) TransferProgressed(progress transfer.Progress) {
	if progress.State.IsTerminal() && !progress.Outgoing {
		p.host.Call("trackOperation", startPromise(func() (any, error) {
			// Without a description the file is still listed, under its transfer ID.
			_ = p.files.AddMissingDescription(progress.ID, progress.File)
			return nil, nil
		}))
	}
	state, committed := strings.CutPrefix(exportEnum(progress.State), "transfer_")
	if !committed {
		state = "offered"
	}
	exported := exportFileInfo(progress.File)
	exported["id"], exported["outgoing"] = progress.ID.String(), progress.Outgoing
	exported["state"], exported["savedBytes"], exported["failure"] = state, progress.SavedBytes, progress.Failure
	p.host.Call("reportTransfer", exported)
}
