// H264field is a field unit that encodes a live camera to H.264, at the bitrate and with the
// keyframes, thumbnails and frames for a recording that the session asks for.
// Its arguments are ffmpeg's options for the camera. It needs ffmpeg 5.1 or later.
//
//	export GALEWRIGHT_URL=ws://ADDRESS GALEWRIGHT_TOKEN=FIELD_TOKEN   # printed by galewright dev
//	go run ./examples/h264field -f v4l2 -i /dev/video0
//	go run ./examples/h264field -re -f lavfi -i testsrc2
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

	"github.com/galewright/galewright/client"
)

func main() {
	if len(os.Args) < 2 {
		log.Fatal("usage: GALEWRIGHT_URL=... GALEWRIGHT_TOKEN=... h264field FFMPEG_INPUT_OPTION...")
	}
	cacheDirectory, err := os.UserCacheDir()
	if err != nil {
		log.Fatal(err)
	}
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt)
	err = streamCamera(ctx, os.Args[1:], client.Config{
		URLs:   []string{os.Getenv("GALEWRIGHT_URL")},
		Token:  client.StaticToken(os.Getenv("GALEWRIGHT_TOKEN")),
		Store:  client.NewDirectoryStore(filepath.Join(cacheDirectory, "h264field")),
		Logger: slog.Default(),
		// Nobody is there to resume the video if the cache directory is cleared.
		UnattendedChoices: &client.MediaChoices{},
	})
	stop()
	if err != nil {
		log.Fatal(err)
	}
}

// streamCamera runs until ctx or the session ends. It has no recovery logic.
func streamCamera(ctx context.Context, inputOptions []string, config client.Config) error {
	config.Video.Codec = client.CodecH264
	config.Video.FrameRate = frameRate
	// This encoder has one picture size, so a narrow link must lower the frame rate instead of the size.
	config.Video.MinBitrate = max(config.Video.MinBitrate, minBitrate)
	session, err := client.Connect(ctx, config)
	if err != nil {
		return err
	}
	defer session.Close()

	videoEncoder, thumbnailEncoder := &encoder{frameEncoded: session.SendFrame}, &encoder{frameEncoded: session.SendFrame}
	defer videoEncoder.stopProcess()
	defer thumbnailEncoder.stopProcess()
	recordingEncoder := &encoder{frameEncoded: session.SendFrame}
	defer recordingEncoder.stopProcess()
	for picture, err := range capturePictures(ctx, inputOptions) {
		if ctx.Err() != nil || session.GetStatus().Status == client.Ended {
			break
		} else if err != nil {
			return err
		}
		capture := client.Capture{Time: picture.capturedAt, Fingerprint: client.ComputeFingerprint(picture.pixels)}
		if plan, encode := session.PlanCapturedFrame(capture); encode {
			if err := videoEncoder.encodePicture(plan, picture.pixels); err != nil {
				return err
			}
		}
		if plan, encode := session.PlanThumbnail(); encode {
			if err := thumbnailEncoder.encodeThumbnail(plan, picture.pixels); err != nil {
				return err
			}
		}
		if plan, encode := session.PlanRecordingFrame(); encode {
			if err := recordingEncoder.encodeForRecording(plan, picture.pixels); err != nil {
				return err
			}
		}
	}
	return nil
}
