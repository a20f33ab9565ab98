//go:build js && wasm

package main

import (
	"syscall/js"

	"github.com/galewright/galewright/internal/peer/engine"
	"github.com/galewright/galewright/internal/peer/engine/track"
	"github.com/galewright/galewright/internal/wire"
)

func importTrackID(id js.Value) wire.TrackID { return wire.TrackID(id.Int()) }

func importVideoConfig(video js.Value) engine.VideoConfig {
	return engine.VideoConfig{
		Disabled: video.Get("disabled").Truthy(), FrameRate: video.Get("frameRate").Int(),
		MinBitrate:   wire.Bitrate(video.Get("minBitrate").Int()),
		MaxBitrate:   wire.Bitrate(video.Get("maxBitrate").Int()),
		Codec:        importCodec(video.Get("codec")),
		StillContent: video.Get("stillContent").Truthy(), PreferSharpness: video.Get("preferSharpness").Truthy(),
		CameraLatency: importMilliseconds(video.Get("cameraLatency")),
	}
}

func (p *peer) listTrackMethods() methodTable {
	return methodTable{
		"publishTrack": func(c call) any {
			description := track.Description{Label: c.arguments[0].String(), IsScreen: c.arguments[1].Truthy()}
			id, err := p.engine.PublishTrack(c.now, description, importVideoConfig(c.arguments[2]))
			if err != nil {
				return exportError(err)
			}
			return uint32(id)
		},
		"unpublishTrack": func(c call) { p.engine.UnpublishTrack(c.now, importTrackID(c.arguments[0])) },
		"subscribeTrack": func(c call) {
			p.engine.SubscribeTrack(c.now, importTrackID(c.arguments[0]), track.Subscription{DecodesThumbnail: true})
		},
		"unsubscribeTrack": func(c call) { p.engine.UnsubscribeTrack(c.now, importTrackID(c.arguments[0])) },
		"setMainTrack":     func(c call) { p.engine.SetMainTrack(importTrackID(c.arguments[0])) },
	}
}

func (p *peer) reportTracks(statuses []track.Status) {
	p.callPage("tracksChanged", exportList(statuses, func(status track.Status) map[string]any {
		return map[string]any{
			"id": uint32(status.ID), "label": status.Label, "publisher": status.Publisher, "isScreen": status.IsScreen,
			"isLocal": status.IsLocal, "isSubscribed": status.IsSubscribed, "isMain": status.IsMain,
			"status": exportEnum(status.Status), "reason": exportEnum(status.Reason), "detail": status.Detail,
			"captureUnverified": status.CaptureUnverified, "thumbnail": status.Thumbnail,
		}
	}))
}
