package main

import (
	"bufio"
	"context"
	"fmt"
	"io"
	"os"
	"os/exec"
	"slices"
	"strings"
)

func newFFmpeg(ctx context.Context, options ...[]string) *exec.Cmd {
	arguments := slices.Concat([]string{"-nostdin", "-v", "error"}, slices.Concat(options...))
	command := exec.CommandContext(ctx, "ffmpeg", arguments...)
	command.Stderr = os.Stderr
	return command
}

func listPictureOptions() []string {
	return strings.Fields(fmt.Sprintf("-c:v rawvideo -pix_fmt yuv420p -s %dx%d", width, height))
}

// listOutputOptions makes ffmpeg write a line that has each frame's timestamp and size, and then the frame.
func listOutputOptions(format string) []string {
	return []string{"-f", "tee", "[f=framecrc:flush_packets=1]pipe:1|[f=" + format + ":flush_packets=1]pipe:1"}
}

// readFrame reads the output of listOutputOptions.
func readFrame(output *bufio.Reader) (payload []byte, timestamp int64, err error) {
	for {
		line, err := output.ReadString('\n')
		if err != nil {
			return nil, 0, err
		}
		var ignored, size int64
		if _, err := fmt.Sscanf(line, "%d, %d, %d, %d, %d", &ignored, &ignored, &timestamp, &ignored, &size); err != nil {
			continue // a header line
		}
		payload = make([]byte, size)
		_, err = io.ReadFull(output, payload)
		return payload, timestamp, err
	}
}
