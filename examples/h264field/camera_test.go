package main

import (
	"os/exec"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/galewright/galewright/internal/harness/testsupport"
)

func encodeColor(t *testing.T, color string) []byte {
	options := "-v error -f lavfi -i color=" + color + " -frames 1 -c:v libx264 -tune zerolatency -f h264 -"
	encoded, err := exec.CommandContext(t.Context(), "ffmpeg", strings.Fields(options)...).Output()
	require.NoError(t, err)
	return encoded
}

// The session drops the pictures of a pause by their capture times.
func TestCaptureTimeExcludesTheDelayOfDecoding(t *testing.T) {
	listCameraOptions(t)
	white, black, listener := encodeColor(t, "white"), encodeColor(t, "black"), testsupport.Listen(t)
	changeTimes := make(chan time.Time, 1)
	go func() {
		camera, err := listener.Accept()
		for index, frame := 0, white; err == nil; index++ {
			time.Sleep(time.Second / frameRate)
			if index == frameRate {
				// No scheduling delay keeps the last white picture in the socket for so long.
				time.Sleep(time.Second)
				frame = black
				changeTimes <- time.Now()
			}
			_, err = camera.Write(frame)
		}
	}()
	var lastWhiteAt time.Time
	for picture, err := range capturePictures(t.Context(), strings.Fields("-probesize 32 -f h264 -i tcp://"+listener.Addr().String())) {
		require.NoError(t, err)
		if picture.pixels[0] < 128 {
			break
		}
		lastWhiteAt = picture.capturedAt
	}
	changedAt := <-changeTimes
	require.WithinRange(t, lastWhiteAt, changedAt.Add(-5*time.Second), changedAt)
}
