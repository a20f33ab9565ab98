// Rtspfield is a field unit that forwards the H.264 stream of an RTSP camera without encoding it again.
// Set the camera to a bitrate that the link carries, with a keyframe every 1 or 2 s and no B-frames.
//
//	export GALEWRIGHT_URL=ws://ADDRESS GALEWRIGHT_TOKEN=FIELD_TOKEN   # printed by galewright dev
//	go run ./examples/rtspfield rtsp://USER:PASSWORD@CAMERA/STREAM
//
// Open the expert link to see the picture.
package main

import (
	"context"
	"log"
	"log/slog"
	"os"
	"os/signal"
	"path/filepath"
	"time"

	"github.com/bluenviron/gortsplib/v5/pkg/base"

	"github.com/galewright/galewright/client"
)

const (
	reconnectInterval = time.Second
	// frameTimeout ends a stream that has only reports or metadata. It equals the library's timeout for a silent one.
	frameTimeout = 10 * time.Second
)

func main() {
	if len(os.Args) != 2 {
		log.Fatal("usage: GALEWRIGHT_URL=... GALEWRIGHT_TOKEN=... rtspfield RTSP_URL")
	}
	cameraURL, err := base.ParseURL(os.Args[1])
	if err != nil {
		log.Fatal("the argument is not an RTSP URL, such as rtsp://USER:PASSWORD@CAMERA/STREAM")
	}
	cacheDirectory, err := os.UserCacheDir()
	if err != nil {
		log.Fatal(err)
	}
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt)
	err = forwardCamera(ctx, cameraURL, client.Config{
		URLs:   []string{os.Getenv("GALEWRIGHT_URL")},
		Token:  client.StaticToken(os.Getenv("GALEWRIGHT_TOKEN")),
		Store:  client.NewDirectoryStore(filepath.Join(cacheDirectory, "rtspfield")),
		Logger: slog.Default(),
	})
	stop()
	if err != nil {
		log.Fatal(err)
	}
}

// forwardCamera runs until ctx or the session ends. It connects to the camera again whenever its stream fails.
func forwardCamera(ctx context.Context, cameraURL *base.URL, config client.Config) error {
	config.Video.Codec = client.CodecH264
	session, err := client.Connect(ctx, config)
	if err != nil {
		return err
	}
	defer session.Close()

	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	go func() {
		<-session.Done()
		cancel()
	}()
	for {
		err := readCamera(ctx, cameraURL, frameTimeout, func(capturedAt time.Time, frame client.EncodedFrame) {
			session.ForwardFrame(capturedAt, frame)
		})
		if ctx.Err() == nil {
			slog.Warn("the camera's stream failed", "error", err)
		}
		select {
		case <-ctx.Done():
			return nil
		case <-time.After(reconnectInterval):
		}
	}
}
