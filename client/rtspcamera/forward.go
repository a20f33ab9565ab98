// Package rtspcamera forwards the H.264 stream of an RTSP camera to a session, without encoding it again.
package rtspcamera

import (
	"context"
	"errors"
	"time"

	"github.com/bluenviron/gortsplib/v5/pkg/base"

	"github.com/galewright/galewright/client"
)

const (
	reconnectInterval = time.Second
	// frameTimeout ends a stream that has only reports or metadata. It equals the library's timeout for a silent one.
	frameTimeout = 10 * time.Second
)

// ErrInvalidURL omits the URL, which may hold a password.
var ErrInvalidURL = errors.New("rtspcamera: invalid URL, expected rtsp://USER:PASSWORD@CAMERA/STREAM")

// Forward passes the frames of the camera at cameraURL to session, a field peer with client.CodecH264, until ctx or the
// session ends. It connects again whenever the stream fails, and both users see the cause in their status meanwhile.
// Its only error is ErrInvalidURL.
func Forward(ctx context.Context, session *client.Session, cameraURL string) error {
	return ForwardTrack(ctx, session.GetCamera(), cameraURL)
}

// ForwardTrack is Forward for a track that was published with client.CodecH264.
func ForwardTrack(ctx context.Context, track *client.LocalTrack, cameraURL string) error {
	url, err := base.ParseURL(cameraURL)
	if err != nil {
		return ErrInvalidURL
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	go func() {
		select {
		case <-track.Done():
			cancel()
		case <-ctx.Done():
		}
	}()
	for {
		err := readCamera(ctx, url, frameTimeout, track)
		if ctx.Err() != nil {
			return nil
		}
		if track.ReportCameraError(err); !errors.Is(err, errClockStalled) {
			select {
			case <-ctx.Done():
			case <-time.After(reconnectInterval):
			}
		}
	}
}
