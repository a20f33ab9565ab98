package demo

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/netip"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"github.com/galewright/galewright/client"
	models "github.com/galewright/galewright/internal/harness/loadtest/peer"
	"github.com/galewright/galewright/internal/harness/loadtest/scenario"
	"github.com/galewright/galewright/internal/harness/localcluster"
	"github.com/galewright/galewright/internal/platform/network"
	"github.com/galewright/galewright/internal/server/admin/api"
)

const (
	// groupCallTimeout ends a group call that hangs, also on a machine that is fully loaded.
	groupCallTimeout = 90 * time.Second
	// requiredFrameCount is two seconds of video. It is more than can be in flight when an SFU dies.
	requiredFrameCount = 30
)

var groupVideo = scenario.Video{FPS: 15, MinKbps: 250, MaxKbps: 1500, KeyframeRatio: 4}

// participant is one device of the group call.
type participant struct {
	client.Decoder
	name    string
	session *client.Session

	// mutex protects the fields below, which describe the pictures since the last call of takeLongestGap.
	mutex      sync.Mutex
	frameCount int
	decodedAt  time.Time
	longestGap time.Duration
}

func (p *participant) Decode(frame client.Frame) error {
	if err := p.Decoder.Decode(frame); err != nil {
		return err
	}
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.frameCount, p.longestGap, p.decodedAt = p.frameCount+1, max(p.longestGap, time.Since(p.decodedAt)), time.Now()
	return nil
}

func (p *participant) takeLongestGap() (gap time.Duration) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	gap, p.longestGap, p.frameCount = p.longestGap, 0, 0
	return gap
}

func (p *participant) lacksVideo() bool {
	isHealthy := p.session.GetStatus().Status == client.Healthy
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return !isHealthy || p.frameCount < requiredFrameCount
}

func (p *participant) sendVideo(ctx context.Context) {
	encodeFrame, encodeThumbnail := models.NewEncoder(groupVideo), models.NewEncoder(groupVideo)
	ticks := time.Tick(time.Second / time.Duration(groupVideo.FPS))
	for fingerprint := uint64(1); ctx.Err() == nil; fingerprint++ {
		if plan, isPlanned := p.session.PlanCapturedFrame(client.Capture{Time: <-ticks, Fingerprint: fingerprint}); isPlanned {
			p.session.SendFrame(plan, encodeFrame(plan))
		}
		if plan, isPlanned := p.session.PlanThumbnail(); isPlanned {
			p.session.SendFrame(plan, encodeThumbnail(plan))
		}
	}
}

func waitForVideo(ctx context.Context, viewers []*participant) error {
	for slices.ContainsFunc(viewers, (*participant).lacksVideo) {
		select {
		case <-ctx.Done():
			return fmt.Errorf("an expert has no healthy video: %w", ctx.Err())
		case <-time.After(50 * time.Millisecond):
		}
	}
	return nil
}

// runGroupCall kills the SFU of a call between a technician and three experts, on a cluster of its own.
func runGroupCall(ctx context.Context, output io.Writer) error {
	ctx, cancel := context.WithTimeout(ctx, groupCallTimeout)
	defer cancel()
	directory, err := os.MkdirTemp("", "galewright-demo-")
	if err != nil {
		return err
	}
	defer os.RemoveAll(directory)
	cluster, err := localcluster.Start(ctx, localcluster.Config{SignalingCount: 1, RelayCount: 1, SFUCount: 2, DataDirectory: directory})
	if err != nil {
		return err
	}
	defer cluster.Close()
	operator, err := cluster.NewAPIClient()
	if err != nil {
		return err
	}
	created, err := operator.CreateCall(ctx, api.CreateCallRequest{Topology: "sfu", Participants: []api.NewParticipant{
		{Name: "Ana", Role: "field"}, {Name: "Ben", Role: "expert"}, {Name: "Chloe", Role: "expert"}, {Name: "Dev", Role: "expert"},
	}})
	if err != nil {
		return err
	}
	var participants []*participant
	for _, invited := range created.Call.Participants {
		p := &participant{Decoder: models.NewDecoder(), name: invited.Name}
		if p.session, err = client.Connect(ctx, client.Config{
			URLs: created.URLs, Token: client.StaticToken(created.Tokens[invited.ID].Token), Decoder: p,
			Store:   client.NewDirectoryStore(filepath.Join(directory, invited.ID)),
			Network: &network.Host{Interfaces: []netip.Addr{netip.AddrFrom4([4]byte{127, 0, 0, 1})}},
		}); err != nil {
			return err
		}
		defer p.session.Close()
		participants = append(participants, p)
	}
	go participants[0].sendVideo(ctx)
	return killSFU(ctx, output, cluster, operator, created.Call.ID, participants[1:])
}

func killSFU(ctx context.Context, output io.Writer, cluster *localcluster.Cluster, operator *api.Client, callID string, viewers []*participant) error {
	videoErr := waitForVideo(ctx, viewers)
	call, err := api.RequestCall[api.CallRecord](ctx, operator, http.MethodGet, callID, "", nil)
	if err := errors.Join(videoErr, err); err != nil {
		return err
	}
	for _, viewer := range viewers {
		viewer.takeLongestGap()
	}
	fmt.Fprintf(output, "A technician and three experts share a call on loopback. Its server, %s, is killed.\n", call.SFU)
	index := slices.IndexFunc(cluster.SFUs, func(node *localcluster.Node) bool { return node.Name == call.SFU })
	if err := errors.Join(cluster.SFUs[index].Kill(ctx), waitForVideo(ctx, viewers)); err != nil {
		return err
	}
	for _, viewer := range viewers {
		fmt.Fprintf(output, "  %-5s  is healthy on the other SFU, after a gap of %.2f s\n", viewer.name, viewer.takeLongestGap().Seconds())
	}
	_, err = fmt.Fprintln(output)
	return err
}
