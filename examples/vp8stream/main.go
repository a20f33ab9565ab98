// Vp8stream streams a VP8 file from a field peer to an expert over WebRTC, cuts
// the field peer's link for 3 s, and saves what the expert receives.
//
//	ffmpeg -f lavfi -i testsrc2=duration=10:size=640x360:rate=15 -c:v libvpx -b:v 600k -g 15 input.ivf
//	go run ./examples/vp8stream input.ivf output.ivf
//	ffplay output.ivf
//
// This file is what an application writes, and uses only the client package.
// testbed.go starts the local cluster and the shaped link.
package main

import (
	"context"
	"errors"
	"io"
	"log"
	"os"
	"os/signal"
	"time"

	"github.com/galewright/galewright/client"
)

const (
	// flapDelay is the time from the first frame to the outage.
	flapDelay    = 2 * time.Second
	flapDuration = 3 * time.Second
	// flushDelay lets the last frames arrive. It is shorter than the gap that counts as a stall.
	flushDelay = 500 * time.Millisecond
)

func main() {
	runNodeIfSelected()
	if len(os.Args) != 3 {
		log.Fatal("usage: vp8stream INPUT.ivf OUTPUT.ivf")
	}
	log.SetFlags(log.Lmicroseconds)
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt)
	err := streamFile(ctx, os.Args[1], os.Args[2], log.Default())
	stop()
	if err != nil {
		log.Fatal(err)
	}
}

func streamFile(ctx context.Context, inputPath, outputPath string, logger *log.Logger) error {
	source, err := readSource(inputPath)
	if err != nil {
		return err
	}
	bed, err := startTestbed(ctx)
	if err != nil {
		return err
	}
	defer bed.close()

	recorded := &recorder{}
	expertConfig := bed.newPeerConfig(client.Expert)
	expertConfig.Decoder = recorded
	expertConfig.Events.StatusChanged = func(status client.Status) { logger.Printf("expert: %s (%s)", status.Status, status.Reason) }
	expert, err := client.Connect(ctx, expertConfig)
	if err != nil {
		return err
	}
	defer expert.Close()

	fieldConfig := bed.newPeerConfig(client.Field)
	fieldConfig.Video.FrameRate = source.frameRate
	field, err := client.Connect(ctx, fieldConfig)
	if err != nil {
		return err
	}
	defer field.Close()

	if err := sendFrames(ctx, field, source, func() { bed.scheduleFlap(logger) }); err != nil {
		return err
	}
	time.Sleep(flushDelay)
	return os.WriteFile(outputPath, recorded.encodeIVF(source.header), 0o644)
}

// sendFrames is the capture loop of a field peer. It has no recovery logic: the
// session decides when to skip a frame and when it needs a keyframe.
func sendFrames(ctx context.Context, field *client.Session, source *source, firstFrameSent func()) error {
	for ticks := time.Tick(time.Second / time.Duration(source.frameRate)); ctx.Err() == nil; <-ticks {
		plan, encode := field.PlanCapturedFrame(client.Capture{Time: time.Now()})
		if !encode {
			continue
		}
		// A live encoder would also apply plan.Bitrate.
		frame, err := source.readFrame(plan.Keyframe)
		if errors.Is(err, io.EOF) {
			return nil
		} else if err != nil {
			return err
		}
		if field.SendFrame(plan, frame) && plan.Number == 0 {
			firstFrameSent()
		}
	}
	return ctx.Err()
}
