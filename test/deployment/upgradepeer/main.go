// Command upgradepeer is one peer of the upgrade test. It is built with this release and with
// the previous one, so it uses only what both have. Its argument is [options] in JSON.
//
// Both roles send audio and messages. The field peer also sends video, a small file each second, and one
// large file that stays half-finished until both restart with IsRestarted. Each output line is a [state].
package main

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"log"
	"net/netip"
	"os"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/galewright/galewright/client"
	models "github.com/galewright/galewright/internal/harness/loadtest/peer"
	"github.com/galewright/galewright/internal/harness/loadtest/scenario"
	"github.com/galewright/galewright/internal/platform/network"
)

const (
	largeFileName = "large"
	largeFileSize = 4 << 20
	smallFileSize = 100_000
	audioInterval = 20 * time.Millisecond
	stateInterval = 100 * time.Millisecond
)

var video = scenario.Video{FPS: 15, MinKbps: 250, MaxKbps: 300, KeyframeRatio: 6}

type options struct {
	URL, Token, Directory string
	// Datagrams from BlockedAddress, if that is set, are dropped, which leaves the call only relays.
	LocalAddress, BlockedAddress netip.Addr
	IsRestarted                  bool
}

type state struct {
	Status, Path                                         string
	FrameCount, AudioCount, MessageCount, CompletedCount int
	LargeSavedBytes                                      uint64
	IsLargeCompleted                                     bool
	// Faults lists each failed transfer, misordered message, and status other than healthy after the first healthy one.
	Faults []string
	// LongestFrameGap also counts from the first healthy status.
	LongestFrameGap time.Duration
}

type peer struct {
	client.Decoder
	network.Host
	options options
	session atomic.Pointer[client.Session]
	// isLargeOffered is false while the SDK computes the large file's digest.
	isLargeOffered atomic.Bool

	mutex          sync.Mutex // protects the fields below
	state          state
	wasHealthy     bool
	decodedAt      time.Time
	previousNumber int
}

func main() {
	p := &peer{Decoder: models.NewDecoder()}
	exitOnError(json.Unmarshal([]byte(os.Args[1]), &p.options))
	p.Interfaces = []netip.Addr{p.options.LocalAddress}
	session, err := client.Connect(context.Background(), client.Config{
		URLs: []string{p.options.URL}, Token: client.StaticToken(p.options.Token),
		Store: client.NewDirectoryStore(p.options.Directory), Network: p, Decoder: p, OpenSource: p.openSource,
		Video: client.VideoConfig{MaxBitrate: client.Bitrate(video.MaxKbps * 1000)},
		Events: client.Events{
			StatusChanged: p.recordStatus, TransferProgressed: p.recordProgress, MessageReceived: p.recordMessage,
			AudioReceived: func([]byte) { p.updateState(func() { p.state.AudioCount++ }) },
		},
	})
	exitOnError(err)
	p.session.Store(session)
	if session.GetRole() == client.Field {
		go sendVideo(session)
		go p.sendFiles(session)
	}
	go sendAudio(session)
	number := 0
	for range time.Tick(stateInterval) {
		if session.GetStatus().Status == client.Healthy {
			number++
			exitOnError(session.SendMessage(client.Message{Topic: "count", Payload: fmt.Append(nil, number)}))
		}
		p.updateState(func() { exitOnError(json.NewEncoder(os.Stdout).Encode(p.state)) })
	}
}

func exitOnError(err error) {
	if err != nil {
		log.Fatal(err)
	}
}

func sendVideo(session *client.Session) {
	encodeFrame := models.NewEncoder(video)
	for range time.Tick(time.Second / time.Duration(video.FPS)) {
		if plan, isPlanned := session.PlanCapturedFrame(client.Capture{Time: time.Now()}); isPlanned {
			session.SendFrame(plan, encodeFrame(plan))
		}
	}
}

func sendAudio(session *client.Session) {
	for range time.Tick(audioInterval) {
		// The first byte says that this is one Opus frame of 20 ms.
		session.SendAudio(append([]byte{0x08}, make([]byte, 40)...), audioInterval)
	}
}

func (p *peer) sendFiles(session *client.Session) {
	if !p.options.IsRestarted {
		_, err := session.SendSource(client.Source{Name: largeFileName, Locator: largeFileName, Size: largeFileSize})
		exitOnError(err)
		p.isLargeOffered.Store(true)
	}
	for now := range time.Tick(time.Second) {
		name := fmt.Sprint("small-", now.UnixNano())
		_, err := session.SendSource(client.Source{Name: name, Locator: name, Size: smallFileSize})
		exitOnError(err)
	}
}

func (p *peer) openSource(locator string) (io.ReaderAt, error) {
	if strings.HasPrefix(locator, "small") {
		return models.NewContent(locator, smallFileSize), nil
	}
	return halfReadableSource{models.NewContent(locator, largeFileSize), &p.isLargeOffered}, nil
}

// halfReadableSource cannot finish, however late its receiver pauses it.
type halfReadableSource struct {
	io.ReaderAt
	isLimited *atomic.Bool
}

func (s halfReadableSource) ReadAt(buffer []byte, offset int64) (int, error) {
	if s.isLimited.Load() && offset >= largeFileSize/2 {
		return 0, errors.New("the second half is withheld")
	}
	return s.ReaderAt.ReadAt(buffer, offset)
}

func (p *peer) ListenUDP(local netip.Addr, receive network.Receiver) (network.Socket, error) {
	return p.Host.ListenUDP(local, func(packet []byte, source netip.AddrPort) {
		if source.Addr() != p.options.BlockedAddress {
			receive(packet, source)
		}
	})
}
