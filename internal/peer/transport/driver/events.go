package driver

import (
	"github.com/galewright/galewright/internal/peer/transport"
	"github.com/galewright/galewright/internal/wire"
)

type eventKind uint8

const (
	eventDescription eventKind = iota
	eventConnected
	eventRouteChanged
	eventFailed
	eventDatagrams
	eventFrame
	eventArrival
	eventAudio
	eventKeyframeNeeded
)

// event is a deferred call of a [transport.Handler] method. It is a tagged union
// and not a closure, so that the events of each packet allocate nothing.
type event struct {
	kind          eventKind
	description   *transport.LocalDescription
	err           error
	datagramCount int
	frame         wire.Frame
	arrival       transport.VideoArrival
	audio         []byte
}

// eventQueue holds the events that wait for the lock to be released.
type eventQueue struct {
	events []event
	// datagrams holds the datagrams of all eventDatagrams, in order.
	datagrams []wire.Datagram
}

func (q *eventQueue) add(added event) { q.events = append(q.events, added) }

func (q *eventQueue) addDatagram(datagram wire.Datagram) {
	if len(q.events) == 0 || q.events[len(q.events)-1].kind != eventDatagrams {
		q.add(event{kind: eventDatagrams})
	}
	q.events[len(q.events)-1].datagramCount++
	q.datagrams = append(q.datagrams, datagram)
}

// FrameReceived implements [media.Sink].
func (q *eventQueue) FrameReceived(frame wire.Frame) { q.add(event{kind: eventFrame, frame: frame}) }

// VideoPacketsReceived implements [media.Sink].
func (q *eventQueue) VideoPacketsReceived(arrival transport.VideoArrival) {
	q.add(event{kind: eventArrival, arrival: arrival})
}

// dispatch calls handler for each event and empties the queue.
func (q *eventQueue) dispatch(handler transport.Handler) {
	datagrams := q.datagrams
	for index := range q.events {
		switch current := &q.events[index]; current.kind {
		case eventDescription:
			handler.DescriptionChanged(*current.description)
		case eventConnected:
			handler.PathConnected()
		case eventRouteChanged:
			handler.RouteChanged()
		case eventFailed:
			handler.PathFailed(current.err)
		case eventDatagrams:
			handler.DatagramsReceived(datagrams[:current.datagramCount])
			datagrams = datagrams[current.datagramCount:]
		case eventFrame:
			handler.FrameReceived(current.frame)
		case eventArrival:
			handler.VideoPacketsReceived(current.arrival)
		case eventAudio:
			handler.AudioReceived(current.audio)
		case eventKeyframeNeeded:
			handler.KeyframeNeeded()
		}
	}
	clear(q.events)
	clear(q.datagrams)
	q.events, q.datagrams = q.events[:0], q.datagrams[:0]
}
