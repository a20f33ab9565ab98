package driver

import (
	"github.com/galewright/galewright/internal/peer/transport"
	"github.com/galewright/galewright/internal/wire"
)

// event is a deferred call of a [transport.Handler] method. Datagrams have
// no closure, so that the events of each packet allocate nothing.
type event struct {
	call          func(transport.Handler)
	route         transport.RouteID
	datagramCount int
}

// eventQueue holds the events that wait for the lock to be released.
type eventQueue struct {
	events []event
	// datagrams holds the datagrams of all events, in order.
	datagrams []wire.Datagram
}

func (q *eventQueue) addCall(call func(transport.Handler)) {
	q.events = append(q.events, event{call: call})
}

func (q *eventQueue) addDatagram(route transport.RouteID, datagram wire.Datagram) {
	if len(q.events) == 0 || q.events[len(q.events)-1].route != route {
		q.events = append(q.events, event{route: route})
	}
	q.events[len(q.events)-1].datagramCount++
	q.datagrams = append(q.datagrams, datagram)
}

// dispatch calls handler for each event and empties the queue.
func (q *eventQueue) dispatch(handler transport.Handler) {
	datagrams := q.datagrams
	for _, current := range q.events {
		if current.call != nil {
			current.call(handler)
			continue
		}
		handler.DatagramsReceived(current.route, datagrams[:current.datagramCount])
		datagrams = datagrams[current.datagramCount:]
	}
	clear(q.events)
	clear(q.datagrams)
	q.events, q.datagrams = q.events[:0], q.datagrams[:0]
}
