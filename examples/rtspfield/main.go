// Rtspfield is a field unit that forwards the H.264 streams of up to four RTSP cameras without encoding them again.
// Set the cameras to bitrates that the link carries together, with a keyframe every 1 or 2 s and no B-frames.
//
//	export GALEWRIGHT_URL=ws://ADDRESS GALEWRIGHT_TOKEN=FIELD_TOKEN   # printed by galewright dev
//	go run ./examples/rtspfield rtsp://USER:PASSWORD@CAMERA/STREAM [rtsp://SECOND_CAMERA/STREAM ...]
//
// Open the expert link to see the pictures.
package main

import (
	"context"
	"fmt"
	"log"
	"log/slog"
	"os"
	"os/signal"
	"path/filepath"

	"github.com/galewright/galewright/client"
	"github.com/galewright/galewright/client/rtspcamera"
)

func main() {
	if len(os.Args) < 2 {
		log.Fatal("usage: GALEWRIGHT_URL=... GALEWRIGHT_TOKEN=... rtspfield RTSP_URL...")
	}
	cacheDirectory, err := os.UserCacheDir()
	if err != nil {
		log.Fatal(err)
	}
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt)
	err = forwardCameras(ctx, os.Args[1:], client.Config{
		URLs:   []string{os.Getenv("GALEWRIGHT_URL")},
		Token:  client.StaticToken(os.Getenv("GALEWRIGHT_TOKEN")),
		Store:  client.NewDirectoryStore(filepath.Join(cacheDirectory, "rtspfield")),
		Logger: slog.Default(),
		// Nobody is there to resume the video if the cache directory is cleared.
		UnattendedChoices: &client.MediaChoices{},
	})
	stop()
	if err != nil {
		log.Fatal(err)
	}
}

// forwardCameras runs until ctx or the session ends.
func forwardCameras(ctx context.Context, cameraURLs []string, config client.Config) error {
	config.Video.Codec = client.CodecH264
	session, err := client.Connect(ctx, config)
	if err != nil {
		return err
	}
	defer session.Close()
	tracks := []*client.LocalTrack{session.GetCamera()}
	for len(tracks) < len(cameraURLs) {
		track, err := session.PublishTrack(client.TrackConfig{Label: fmt.Sprint("Camera ", len(tracks)+1), Video: config.Video})
		if err != nil {
			return err
		}
		tracks = append(tracks, track)
	}
	results := make(chan error, len(tracks))
	for index, track := range tracks {
		go func() { results <- rtspcamera.ForwardTrack(ctx, track, cameraURLs[index]) }()
	}
	// The first result is an invalid URL or the end of the session. Close then stops the other cameras.
	return <-results
}
