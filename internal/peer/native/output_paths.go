package native

import (
	"slices"

	"github.com/galewright/galewright/internal/peer/transport"
	"github.com/galewright/galewright/internal/wire"
)

// pathOutput drives the transport. A transport may call its handler from inside
// any method, so calls are queued and made in order without the session's mutex.
type pathOutput struct {
	session *Session
	open    []*pathHandler
	// calls wait for flushAndUnlock; spare is the previous batch's storage.
	calls, spare []pathCall
	// flushing is true while some goroutine is making calls.
	flushing bool
}

type pathCall struct {
	handler *pathHandler
	// call is nil for the call that opens the path.
	call func(transport.Path)
}

func (o *pathOutput) callLater(id wire.PathID, call func(transport.Path)) {
	for _, handler := range o.open {
		if handler.id == id {
			o.calls = append(o.calls, pathCall{handler, call})
		}
	}
}

func (o *pathOutput) flushAndUnlock() {
	mutex := &o.session.mutex
	defer mutex.Unlock()
	if o.flushing {
		return
	}
	o.flushing = true
	for len(o.calls) > 0 {
		batch := o.calls
		o.calls = o.spare
		mutex.Unlock()
		for _, queued := range batch {
			queued.handler.perform(queued.call)
		}
		clear(batch)
		mutex.Lock()
		o.spare = batch[:0]
	}
	o.flushing = false
}

func (o *pathOutput) OpenPath(config *wire.PathConfig) {
	id := wire.PathID(config.Id)
	o.open = append(o.open, &pathHandler{session: o.session, id: id, config: config})
	o.callLater(id, nil)
}

func (o *pathOutput) ClosePath(id wire.PathID) {
	o.callLater(id, transport.Path.Close)
	o.open = slices.DeleteFunc(o.open, func(handler *pathHandler) bool { return handler.id == id })
}

func (o *pathOutput) SetRemoteDescription(id wire.PathID, payload []byte) {
	o.callLater(id, func(path transport.Path) { path.SetRemoteDescription(payload) })
}

func (o *pathOutput) SendDatagrams(id wire.PathID, route transport.RouteID, datagrams []wire.Datagram) {
	datagrams = slices.Clone(datagrams)
	o.callLater(id, func(path transport.Path) { path.SendDatagrams(route, datagrams) })
}

func (o *pathOutput) CheckRoute(id wire.PathID, route transport.RouteID) {
	o.callLater(id, func(path transport.Path) { path.CheckRoute(route) })
}

func (o *pathOutput) RequestStreams(id wire.PathID, uplink string) {
	o.callLater(id, func(path transport.Path) {
		if opener, isOpener := path.(transport.StreamOpener); isOpener {
			opener.RequestStreams(uplink)
		}
	})
}
