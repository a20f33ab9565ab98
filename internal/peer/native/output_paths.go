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
	// queued waits for flushAndUnlock; spare is the previous batch's storage.
	queued, spare callBatch
	// flushing is true while some goroutine is making calls.
	flushing bool
}

type callBatch struct {
	calls []pathCall
	// datagrams is the storage of the calls' datagrams.
	datagrams []wire.Datagram
	// arena holds their bytes in a session with a Config.Loop.
	arena datagramArena
}

// pathCall sends its datagrams, or else runs call, or else opens the path.
// Datagrams have no closure, so that queueing them allocates nothing.
type pathCall struct {
	handler   *pathHandler
	route     transport.RouteID
	datagrams []wire.Datagram
	call      func(transport.Path)
}

func (c *pathCall) perform() {
	switch path := c.handler.path; {
	case c.datagrams == nil && c.call == nil:
		c.handler.openPath()
	case path == nil:
	case c.datagrams != nil:
		path.SendDatagrams(c.route, c.datagrams)
	default:
		c.call(path)
	}
}

func (o *pathOutput) callLater(id wire.PathID, call func(transport.Path)) {
	o.enqueueCall(id, pathCall{call: call})
}

func (o *pathOutput) enqueueCall(id wire.PathID, call pathCall) {
	for _, call.handler = range o.open {
		if call.handler.id == id {
			o.queued.calls = append(o.queued.calls, call)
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
	for len(o.queued.calls) > 0 {
		batch := o.queued
		o.queued = o.spare
		mutex.Unlock()
		for index := range batch.calls {
			batch.calls[index].perform()
		}
		clear(batch.calls)
		clear(batch.datagrams)
		batch.arena.release()
		mutex.Lock()
		o.spare = callBatch{batch.calls[:0], batch.datagrams[:0], batch.arena}
	}
	o.flushing = false
}

// getDatagramAllocator returns the engine.Config.AllocateDatagram of the session.
func (o *pathOutput) getDatagramAllocator() func(size int) []byte {
	if o.session.config.Loop == nil {
		return nil
	}
	return o.queued.arena.allocate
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
	if start := len(o.queued.datagrams); len(datagrams) > 0 {
		o.queued.datagrams = append(o.queued.datagrams, datagrams...)
		o.enqueueCall(id, pathCall{route: route, datagrams: slices.Clip(o.queued.datagrams[start:])})
	}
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
