//go:build js && wasm

package main

import "github.com/galewright/galewright/internal/peer/engine/dataplane"

func (p *peer) getStatistics(c call) any {
	statistics := p.engine.GetStatistics(c.now)
	return map[string]any{
		"estimate": int64(statistics.Estimate), "lossRatio": statistics.LossRatio,
		"sendGoodput": int64(statistics.SendGoodput), "receiveGoodput": int64(statistics.ReceiveGoodput),
		"acknowledgedBytes": statistics.AcknowledgedBytes, "receivedBytes": statistics.ReceivedBytes,
		"frameRate": statistics.FrameRate, "frameAge": exportMilliseconds(statistics.FrameAge),
		"roundTrip": exportMilliseconds(statistics.RoundTrip), "routes": exportList(statistics.Routes, p.exportRoute),
	}
}

func (p *peer) exportRoute(route dataplane.RouteStatistics) map[string]any {
	return map[string]any{
		"path": exportEnum(route.PathKind), "uplink": route.Uplink, "cost": route.Cost.String(),
		"protocol": string(route.Protocol), "state": string(route.State),
		"carrier": p.links.Call("getCarrier", uint32(route.Route)), "detail": "",
		"roundTrip": exportMilliseconds(route.RoundTrip), "lossRatio": route.LossRatio, "mtu": route.MTU,
		"estimate": int64(route.Estimate), "sentBytes": route.SentBytes, "receivedBytes": route.ReceivedBytes,
	}
}
