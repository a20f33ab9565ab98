package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"iter"
	"os"
	"os/exec"
	"slices"
	"strings"
	"time"
)

// The format of a picture: planar YUV 4:2:0.
const (
	width, height = 640, 360
	pictureSize   = width * height * 3 / 2
	frameRate     = 15
)

type picture struct {
	pixels     []byte
	capturedAt time.Time
}

func newFFmpeg(ctx context.Context, options ...[]string) *exec.Cmd {
	arguments := slices.Concat([]string{"-nostdin", "-v", "error"}, slices.Concat(options...))
	command := exec.CommandContext(ctx, "ffmpeg", arguments...)
	command.Stderr = os.Stderr
	return command
}

func listPictureOptions() []string {
	return strings.Fields(fmt.Sprintf("-f rawvideo -pix_fmt yuv420p -s %dx%d -r %d", width, height, frameRate))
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
			err = readPictures(newFFmpeg(ctx, inputOptions, listPictureOptions(), []string{"pipe:1"}), pictures)
		}()
		for captured := range pictures {
			if !yield(captured, nil) {
				return
			}
		}
		yield(picture{}, fmt.Errorf("read the camera: %w", err))
	}
}

func readPictures(command *exec.Cmd, pictures chan<- picture) error {
	output, err := command.StdoutPipe()
	if err != nil {
		return err
	}
	if err := command.Start(); err != nil {
		return err
	}
	for {
		pixels := make([]byte, pictureSize)
		if _, err := io.ReadFull(output, pixels); err != nil {
			return errors.Join(err, command.Wait())
		}
		select {
		case pictures <- picture{pixels, time.Now()}:
		default:
		}
	}
}
