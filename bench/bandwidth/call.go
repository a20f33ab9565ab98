package main

import (
	"crypto/rand"
	"fmt"
	"io"
	"path/filepath"
	"sync"
	"sync/atomic"
	"time"

	"github.com/galewright/galewright/client"
	models "github.com/galewright/galewright/internal/harness/loadtest/peer"
	"github.com/galewright/galewright/internal/harness/loadtest/scenario"
	"github.com/galewright/galewright/internal/wire/token"
)

// call is a flow through the client package, with real disks and a real registry.
type call struct {
	id            string
	field, expert *client.Session
	// fileSize is the size of every file of the call.
	fileSize, savedSize, completedSize atomic.Int64
	// prefersRelay follows the field peer's grant.
	prefersRelay atomic.Bool
	// reported belongs to the field peer's event goroutine.
	reported map[client.TransferID]client.Progress
	video    delayRecorder
}

func (b *testbed) connectCall(hasVideo bool) (c *call, err error) {
	c = &call{id: rand.Text(), reported: map[client.TransferID]client.Progress{}}
	c.video.Decoder = models.NewDecoder()
	fieldNetwork, expertNetwork := b.addPeers()
	video := client.VideoConfig{Disabled: !hasVideo}
	c.expert, err = b.connectPeer(
		c.id,
		token.RoleExpert,
		client.Config{Network: expertNetwork, Video: video, Decoder: &c.video},
	)
	if err != nil {
		return nil, err
	}
	if c.field, err = b.connectPeer(c.id, token.RoleField, client.Config{
		Network: fieldNetwork, Video: video,
		Events:     client.Events{TransferProgressed: c.transferProgressed, GrantAdopted: c.grantAdopted},
		OpenSource: func(name string) (io.ReaderAt, error) { return models.NewContent(name, c.fileSize.Load()), nil },
	}); err != nil {
		return nil, err
	}
	if hasVideo {
		go c.captureFrames(b.plan.Scenario.Video)
	}
	return c, b.waitUntil("the call is healthy on a direct path", func() bool {
		status := c.field.GetStatus()
		return status.Status == client.Healthy && status.Path == client.PathDirect
	})
}

func (b *testbed) connectPeer(sessionID string, role token.Role, config client.Config) (*client.Session, error) {
	keys, err := token.NewKeySet(b.cluster.GetTokenKey())
	if err != nil {
		return nil, err
	}
	peerToken, err := keys.Issue(sessionID, role, time.Now(), caseTimeout)
	if err != nil {
		return nil, err
	}
	config.URLs, config.Token = b.cluster.ListURLs(), client.StaticToken(peerToken)
	config.Store = client.NewDirectoryStore(filepath.Join(b.directory, sessionID, string(role)))
	session, err := client.Connect(b.ctx, config)
	if err == nil {
		b.cleanups = append(b.cleanups, session.Close)
	}
	return session, err
}

func (c *call) transferProgressed(progress client.Progress) {
	previous := c.reported[progress.ID]
	c.reported[progress.ID] = progress
	c.savedSize.Add(int64(progress.SavedBytes) - int64(previous.SavedBytes))
	if progress.State == client.TransferCompleted && previous.State != progress.State {
		c.completedSize.Add(int64(progress.File.Size))
	}
}

func (c *call) grantAdopted(grant *client.Grant) {
	for _, path := range grant.Paths {
		if path.ID == grant.ActivePath {
			c.prefersRelay.Store(path.Kind == client.PathRelay)
		}
	}
}

func (c *call) sendFiles(count int, size int64) error {
	c.fileSize.Store(size)
	for index := range count {
		name := fmt.Sprint(c.id, "-", index)
		if _, err := c.field.SendSource(client.Source{Name: name, Locator: name, Size: size}); err != nil {
			return err
		}
	}
	return nil
}

func (c *call) getReceivedSize() int64  { return int64(c.expert.GetStatistics().ReceivedBytes) }
func (c *call) getSavedSize() int64     { return c.savedSize.Load() }
func (c *call) getCompletedSize() int64 { return c.completedSize.Load() }

func (c *call) captureFrames(video scenario.Video) {
	encodeFrame := models.NewEncoder(video)
	for ticks := time.Tick(time.Duration(float64(time.Second) / video.FPS)); ; {
		select {
		case <-c.field.Done():
			return
		case <-ticks:
		}
		if plan, encode := c.field.PlanCapturedFrame(client.Capture{Time: time.Now()}); encode {
			c.video.captureTimes.Store(plan.Number, time.Now())
			c.field.SendFrame(plan, encodeFrame(plan))
		}
	}
}

// delayRecorder is a decoder that records the time from capture to decoding.
type delayRecorder struct {
	client.Decoder
	// captureTimes maps frame numbers to instants.
	captureTimes sync.Map
	// mutex protects delays.
	mutex  sync.Mutex
	delays []time.Duration
}

func (r *delayRecorder) Decode(frame client.Frame) error {
	err := r.Decoder.Decode(frame)
	if capturedAt, found := r.captureTimes.LoadAndDelete(frame.Number); found && err == nil {
		r.mutex.Lock()
		defer r.mutex.Unlock()
		r.delays = append(r.delays, time.Since(capturedAt.(time.Time)))
	}
	return err
}

func (r *delayRecorder) takeDelays() (delays []time.Duration) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	delays, r.delays = r.delays, nil
	return delays
}
