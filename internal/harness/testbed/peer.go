//go:build linux

package main

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"log"
	"os"
	"strconv"
	"time"

	"github.com/galewright/galewright/client"
)

const (
	frameInterval      = time.Second / 15
	statisticsInterval = 100 * time.Millisecond
	audioInterval      = 20 * time.Millisecond
)

var (
	// vp8StartCode follows the 3-byte tag of a keyframe (RFC 6386 section 9.1).
	vp8StartCode = []byte{0x9d, 0x01, 0x2a}
	errNotVP8    = errors.New("the frame's VP8 tag contradicts its header")
)

type peerOptions struct {
	URLs                       []string
	Token, Directory, ClipFile string
	// IsH264 is the codec of the clip, which is otherwise VP8.
	IsH264 bool
}

// clip is encoded media that the peer sends in a loop. Only the first video frame is a keyframe.
type clip struct{ Video, Audio [][]byte }

// tagChecker is a decoder that checks only the start of each frame.
type tagChecker struct {
	// eventName is that of the event that each frame prints.
	eventName string
}

func (tagChecker) Reset() {}

func (c tagChecker) Decode(frame client.Frame) error {
	payload := frame.Payload
	if len(payload) < 3 || frame.Keyframe != (payload[0]&1 == 0) ||
		frame.Keyframe && !bytes.HasPrefix(payload[3:], vp8StartCode) {
		return errNotVP8
	}
	printEvent(c.eventName, strconv.Itoa(len(payload)))
	return nil
}

// startPeer joins a call. Each command is the path of a file to send.
func startPeer(argument string) error {
	var options peerOptions
	var media clip
	if err := json.Unmarshal([]byte(argument), &options); err != nil {
		return err
	}
	encoded, err := os.ReadFile(options.ClipFile)
	if err = errors.Join(err, json.Unmarshal(encoded, &media)); err != nil {
		return err
	}
	var video client.VideoConfig
	if options.IsH264 {
		video.Codec = client.CodecH264
	}
	session, err := client.Connect(context.Background(), client.Config{
		URLs: options.URLs, Token: client.StaticToken(options.Token),
		Store:   client.NewDirectoryStore(options.Directory),
		Decoder: tagChecker{"frame"}, Video: video,
		Events: client.Events{
			StatusChanged: func(status client.Status) {
				printEvent("status", status.Status.String()+" "+status.Path.String())
			},
			TransferProgressed: func(progress client.Progress) {
				printEvent(progress.File.Name, progress.State.String())
			},
			AudioReceived:   func([]byte) { printEvent("audio", "") },
			MessageReceived: func(message client.Message) { printEvent("message from "+message.Sender, string(message.Payload)) },
		},
	})
	if err != nil {
		return err
	}
	go sendVideo(session, media.Video)
	go sendAudio(session, media.Audio)
	handleCommand = func(path string) {
		if _, err := session.SendFile(path); err != nil {
			log.Fatal(err)
		}
	}
	go printReceivedBytes(session)
	go subscribeTracks(session)
	return nil
}

// subscribeTracks receives every further remote track. Each frame prints an event with the track's label.
func subscribeTracks(session *client.Session) {
	subscribedIDs := map[client.TrackID]bool{client.CameraTrack: true}
	for range time.Tick(statisticsInterval) {
		for _, track := range session.ListTracks() {
			if !subscribedIDs[track.ID] {
				subscribedIDs[track.ID] = session.SubscribeTrack(track.ID, tagChecker{"frame of " + track.Label}, nil) == nil
			}
		}
	}
}

func printReceivedBytes(session *client.Session) {
	for range time.Tick(statisticsInterval) {
		printEvent("receivedBytes", strconv.FormatUint(session.GetStatistics().ReceivedBytes, 10))
	}
}

func sendVideo(session *client.Session, frames [][]byte) {
	index := 0
	for range time.Tick(frameInterval) {
		if plan, planned := session.PlanCapturedFrame(client.Capture{Time: time.Now()}); planned {
			if plan.Keyframe {
				index = 0
			}
			session.SendFrame(plan, client.EncodedFrame{Payload: bytes.Clone(frames[index]), Keyframe: index == 0})
			index = (index + 1) % len(frames)
		}
	}
}

func sendAudio(session *client.Session, packets [][]byte) {
	index := 0
	for range time.Tick(audioInterval) {
		session.SendAudio(bytes.Clone(packets[index]), audioInterval)
		index = (index + 1) % len(packets)
	}
}
