package main

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"iter"
	"slices"
	"strings"
	"time"

	"golang.org/x/time/rate"
)

// The format of a picture: planar YUV 4:2:0.
const (
	width, height = 640, 360
	frameRate     = 15
)

type picture struct {
	pixels     []byte
	capturedAt time.Time
}

// capturePictures yields the camera's pictures. Like a camera driver, it drops those that the caller is too slow for.
func capturePictures(ctx context.Context, inputOptions []string) iter.Seq2[picture, error] {
	return func(yield func(picture, error) bool) {
		ctx, cancel := context.WithCancel(ctx)
		defer cancel()
		pictures := make(chan picture, 1)
		var err error
		go func() {
			defer close(pictures)
			err = readPictures(ctx, inputOptions, pictures)
		}()
		for captured := range pictures {
			if !yield(captured, nil) {
				return
			}
		}
		yield(picture{}, fmt.Errorf("read the camera: %w", err))
	}
}

// readPictures dates each picture by when ffmpeg read it from the camera. After the queues of its
// decoder, a picture from the end of a pause would appear to follow the resume, and be sent.
func readPictures(ctx context.Context, inputOptions []string, pictures chan<- picture) error {
	// These options pace a file or a test pattern by its own timestamps.
	isCamera := !slices.Contains(inputOptions, "-re") && !slices.Contains(inputOptions, "-readrate")
	if isCamera {
		inputOptions = append(strings.Fields("-copyts -use_wallclock_as_timestamps 1"), inputOptions...)
	}
	timing := strings.Fields("-map 0:v:0 -fps_mode passthrough -enc_time_base 1:1000000")
	command := newFFmpeg(ctx, inputOptions, timing, listPictureOptions(), listOutputOptions("rawvideo"))
	output, err := command.StdoutPipe()
	if err != nil {
		return err
	}
	if err := command.Start(); err != nil {
		return err
	}
	reader, limiter := bufio.NewReader(output), rate.NewLimiter(frameRate, 2)
	for {
		pixels, timestamp, err := readFrame(reader)
		if err != nil {
			return errors.Join(err, command.Wait())
		}
		capturedAt := time.Now()
		if isCamera {
			// ffmpeg may round a timestamp to the camera's frame interval.
			capturedAt = capturedAt.Add(-max(capturedAt.Sub(time.UnixMicro(timestamp)), 0) - time.Second/frameRate/2)
		}
		if limiter.Allow() {
			select {
			case pictures <- picture{pixels, capturedAt}:
			default:
			}
		}
	}
}
