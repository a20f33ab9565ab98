package gateway

import (
	"github.com/galewright/galewright/internal/server/signaling/nodewire"
	"github.com/galewright/galewright/internal/wire"
)

// countParts adds each part of a peer's message to the statistics.
func (g *Gateway) countParts(message *wire.ClientMessage) {
	if message.Hello != nil {
		g.countPart("hello", message.Hello.SizeVT())
	}
	if message.Report != nil {
		g.countPart("report", message.Report.SizeVT())
	}
	if message.Signal != nil {
		g.countPart("signal", message.Signal.SizeVT())
	}
	for _, request := range message.Requests {
		g.countPart(getRequestKind(request), request.SizeVT())
	}
}

func (g *Gateway) countPart(kind string, size int) {
	traffic := g.stats.ReceivedParts[kind]
	if traffic == nil {
		traffic = new(nodewire.Traffic)
		g.stats.ReceivedParts[kind] = traffic
	}
	traffic.Count++
	traffic.Bytes += uint64(size)
}

func getRequestKind(request *wire.Request) string {
	switch request.GetOperation().(type) {
	case *wire.Request_BeginAttempt, *wire.Request_CompleteAttempt:
		return "attempt"
	case *wire.Request_AddPath, *wire.Request_DropPath:
		return "path"
	case *wire.Request_SetIntent:
		return "intent"
	case *wire.Request_RecordFreezes:
		return "freeze"
	case *wire.Request_ChangeTransfers:
		if nodewire.IsDeferrable(request, false) {
			return "save"
		}
		return "transfer"
	case *wire.Request_ConfirmTransfers:
		return "transfer"
	default:
		return "unknown"
	}
}
