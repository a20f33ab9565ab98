package main

import (
	"bufio"
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"strings"

	"github.com/galewright/galewright/client"
)

const (
	// Far below minBitrate, x264 makes a flat grey picture of this size.
	minBitrate = 250_000
	// The encoder restarts when the planned bitrate leaves this range around its own.
	minBitrateRatio, maxBitrateRatio = 0.85, 1.3
	// maxPendingPlanCount exceeds the number of pictures that ffmpeg buffers.
	maxPendingPlanCount = 16
	// idrPrefix is the start code and the header of a slice of a keyframe.
	idrPrefix = "\x00\x00\x01\x65"
)

// encoder runs x264 in ffmpeg. That program accepts no new settings, so a keyframe or another
// bitrate starts a new process. With an encoder library or a hardware encoder, each is one call.
type encoder struct {
	frameEncoded func(client.FramePlan, client.EncodedFrame) bool

	// The fields below belong to the running process. input is nil before the first.
	bitrate client.Bitrate
	input   io.WriteCloser
	plans   chan client.FramePlan
	exited  chan struct{}
}

func (e *encoder) encodePicture(plan client.FramePlan, pixels []byte) error {
	ratio := float64(plan.Bitrate) / float64(e.bitrate)
	if e.input == nil || plan.Keyframe || ratio < minBitrateRatio || ratio > maxBitrateRatio {
		e.stopProcess()
		// The buffer size limits a keyframe to a quarter of a second at the bitrate.
		options := fmt.Sprintf("-x264-params keyint=infinite:scenecut=0 -b:v %d -maxrate %[1]d -bufsize %d", plan.Bitrate, plan.Bitrate/4)
		if err := e.startProcess(options); err != nil {
			return err
		}
		e.bitrate = plan.Bitrate
	}
	return e.writePicture(plan, pixels)
}

// encodeThumbnail makes every frame a coarse keyframe, so that no plan needs a new process.
func (e *encoder) encodeThumbnail(plan client.FramePlan, pixels []byte) error {
	if e.input == nil {
		// The filter removes the unit in which x264 lists its settings, which is as large as a thumbnail.
		options := fmt.Sprintf("-s %dx%d -g 1 -qp 46 -bsf:v filter_units=remove_types=6", client.ThumbnailWidth, client.ThumbnailHeight)
		if err := e.startProcess(options); err != nil {
			return err
		}
	}
	return e.writePicture(plan, pixels)
}

// encodeForRecording makes a keyframe in each second by itself, so that no plan needs a new process.
func (e *encoder) encodeForRecording(plan client.FramePlan, pixels []byte) error {
	if e.input == nil {
		if err := e.startProcess(fmt.Sprintf("-g %d -b:v %d -maxrate %[2]d -bufsize %[2]d", frameRate, plan.Bitrate)); err != nil {
			return err
		}
	}
	return e.writePicture(plan, pixels)
}

func (e *encoder) writePicture(plan client.FramePlan, pixels []byte) error {
	e.plans <- plan
	_, err := e.input.Write(pixels)
	return err
}

func (e *encoder) startProcess(codecOptions string) error {
	options := fmt.Sprintf("-f rawvideo -r %d -probesize 32 -i pipe:0 -map 0 -threads 1 -c:v libx264 -preset veryfast -tune zerolatency "+
		"-profile:v baseline %s", frameRate, codecOptions)
	command := newFFmpeg(context.Background(), listPictureOptions(), strings.Fields(options), listOutputOptions("h264"))
	input, inputErr := command.StdinPipe()
	output, outputErr := command.StdoutPipe()
	if err := errors.Join(inputErr, outputErr); err != nil {
		return err
	}
	if err := command.Start(); err != nil {
		return err
	}
	e.input = input
	e.plans, e.exited = make(chan client.FramePlan, maxPendingPlanCount), make(chan struct{})
	go func() {
		defer close(e.exited)
		e.forwardFrames(bufio.NewReader(output))
		_ = command.Wait() // After a failure, ffmpeg has printed the cause and the next write fails.
	}()
	return nil
}

// stopProcess returns when the last frame has been forwarded, so that frames stay in order.
func (e *encoder) stopProcess() {
	if e.input != nil {
		e.input.Close()
		<-e.exited
	}
}

func (e *encoder) forwardFrames(output *bufio.Reader) {
	for {
		payload, _, err := readFrame(output)
		if err != nil {
			return
		}
		keyframe := bytes.Contains(payload, []byte(idrPrefix))
		e.frameEncoded(<-e.plans, client.EncodedFrame{Payload: payload, Keyframe: keyframe})
	}
}
