package filecopy

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/galewright/galewright/client"
	"github.com/galewright/galewright/internal/wire/token"
)

// pollInterval bounds the delay between the last event and the return of Send or Receive.
const pollInterval = 50 * time.Millisecond

// peer is a running session with what it has reported.
type peer struct {
	*client.Session
	config    Config
	startedAt time.Time
	store     *observedStore
	// firstGrant is closed when registered becomes true, and isLoaded is true once the registry's transfers have followed.
	firstGrant chan struct{}
	isLoaded   atomic.Bool
	// outgoingOutcomeCount rises with each outcome of an outgoing transfer.
	outgoingOutcomeCount atomic.Int64
	// stateOnlyPath names a delivered file that the next run can recognize only by the saved state, or is empty.
	stateOnlyPath string

	// mutex protects the fields below.
	mutex     sync.Mutex
	display   *display
	status    client.Status
	transfers map[client.TransferID]client.Progress
	// wasActive holds the transfers that the registry has reported as active.
	wasActive map[client.TransferID]bool
	// wasUnfinished also holds those that this run has offered, or has found unfinished in its store.
	wasUnfinished map[client.TransferID]bool
	// registered is true once the registry has answered.
	registered bool
	// unauthorizedAt is when status got the reason ReasonUnauthorized, if it has that.
	unauthorizedAt time.Time
	// previousToken is the last result of Config.ReadToken.
	previousToken string
	tokenErr      error
}

func newPeer(config Config) *peer {
	return &peer{
		config: config, startedAt: time.Now(), store: &observedStore{Store: client.NewDirectoryStore(config.Directory)},
		firstGrant: make(chan struct{}),
		wasActive:  map[client.TransferID]bool{}, wasUnfinished: map[client.TransferID]bool{},
		display: newDisplay(config.Results, config.Progress), transfers: map[client.TransferID]client.Progress{},
	}
}

func connectPeer(ctx context.Context, config Config) (*peer, error) {
	p := newPeer(config)
	var err error
	if config.Bucket != nil {
		if p.store.Store, err = openObjectStore(ctx, config); err != nil {
			return nil, err
		}
	}
	p.Session, err = client.Connect(ctx, client.Config{
		URLs: config.URLs, Token: p.readToken, Store: p.store,
		Video: client.VideoConfig{Disabled: true}, GetTLS: config.GetTLS, UnattendedChoices: &client.MediaChoices{},
		UplinkCosts: config.UplinkCosts, AllowMeteredFiles: config.AllowMeteredFiles,
		Events: client.Events{
			StatusChanged: callLocked(p, p.statusChangedLocked),
			GrantAdopted:  callLocked(p, p.grantAdoptedLocked),
			TransferProgressed: func(progress client.Progress) {
				callLocked(p, p.transferProgressedLocked)(p.checkArrival(progress))
			},
		},
	})
	if err != nil {
		return nil, fmt.Errorf("%w: %w", ErrInvalidInput, err)
	}
	go p.trackLoading()
	return p, nil
}

func callLocked[Event any](p *peer, handle func(Event)) func(Event) {
	return func(event Event) {
		p.mutex.Lock()
		defer p.mutex.Unlock()
		handle(event)
	}
}

func (p *peer) statusChangedLocked(status client.Status) {
	if p.status.Reason != client.ReasonUnauthorized {
		p.unauthorizedAt = time.Now()
	}
	p.status = status
}

// transferProgressedLocked leaves outgoing results to Send, which repeats a transfer that failed in an earlier run.
// A new cancellation is printed at once, because the next run takes it as known to the user.
func (p *peer) transferProgressedLocked(progress client.Progress) {
	if progress.State == client.TransferCancelled && p.store.wasUnreleased(progress.ID) {
		p.wasUnfinished[progress.ID] = true
	}
	isDue := !progress.Outgoing || progress.State == client.TransferCancelled && p.wasUnfinished[progress.ID]
	if isDue && progress.State.IsTerminal() && !p.transfers[progress.ID].State.IsTerminal() {
		p.display.printResult(progress)
	}
	p.transfers[progress.ID] = progress
	if isUnfinished(progress) {
		p.wasUnfinished[progress.ID] = true
	} else if progress.Outgoing {
		p.outgoingOutcomeCount.Add(1)
	}
	if progress.State == client.TransferActive {
		p.wasActive[progress.ID] = true
	}
}

// readToken ends the run if a token has been refused as expired and there is no newer one.
func (p *peer) readToken(context.Context) (string, error) {
	current, err := p.config.ReadToken()
	if err != nil {
		return "", err
	}
	claims, err := token.ParseUnverified(current)
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if err == nil && current == p.previousToken && time.Now().After(claims.ExpiresAt) {
		p.tokenErr = fmt.Errorf("%w: the token expired at %s; transfers resume with a new one",
			ErrInvalidInput, claims.ExpiresAt.Format(time.RFC3339))
	}
	p.previousToken = current
	return current, err
}

// waitForEarlierTransfers returns once the registry's transfers have been reported, which follow the first grant.
func (p *peer) waitForEarlierTransfers(ctx context.Context) error {
	return p.waitUntil(ctx, func() bool { return p.isLoaded.Load() && p.GetStatus().Status != client.Ended })
}

func (p *peer) grantAdoptedLocked(*client.Grant) {
	if !p.registered {
		p.registered = true
		close(p.firstGrant)
	}
}

// trackLoading sets isLoaded. It returns at the latest when the session is closed.
func (p *peer) trackLoading() {
	select {
	case <-p.firstGrant:
		p.WaitForTransferEvents()
		p.isLoaded.Store(true)
	case <-p.Done():
	}
}

// waitUntil prints progress until isDoneLocked returns true or the run cannot continue.
func (p *peer) waitUntil(ctx context.Context, isDoneLocked func() bool) error {
	for ticks := time.Tick(pollInterval); ; {
		if done, err := p.pollState(isDoneLocked); done || err != nil {
			return err
		}
		select {
		case <-ctx.Done():
			return errInterrupted
		case <-ticks:
		}
	}
}

func (p *peer) pollState(isDoneLocked func() bool) (done bool, err error) {
	statistics, stopped := p.GetStatistics(), p.hasStopped()
	p.mutex.Lock()
	defer p.mutex.Unlock()
	switch timeout := p.config.ConnectTimeout; {
	case isDoneLocked():
		return true, nil
	case stopped, p.status.Reason == client.ReasonUnauthorized && timeout > 0 && time.Since(p.unauthorizedAt) > timeout:
		return false, explainEnd(p.status)
	case !p.registered && timeout > 0 && time.Since(p.startedAt) > timeout:
		return false, fmt.Errorf(
			"the cluster did not answer within %s (%s)%s", timeout, formatEnum(p.status.Reason), formatDetail(p.status))
	}
	if p.config.ShowRoutes {
		p.display.printRoutes(time.Now(), statistics.Routes)
	}
	goodput := statistics.SendGoodput + statistics.ReceiveGoodput
	p.display.printStatus(time.Now(), p.status, maps.Values(p.transfers), goodput)
	return false, p.tokenErr
}

// hasStopped is true once every event has been delivered. The final status may precede the last progress.
func (p *peer) hasStopped() bool {
	select {
	case <-p.Done():
		return true
	default:
		return false
	}
}

func explainEnd(status client.Status) error {
	switch status.Reason {
	case client.ReasonUnauthorized:
		return fmt.Errorf("%w: the cluster refused the connection: %s", ErrInvalidInput, status.Detail)
	case client.ReasonReplaced:
		return errors.New("another program has opened the session in the same role (each side needs its own token), " +
			"or the directory .galewright was deleted")
	default:
		return fmt.Errorf("the session has ended: %s", formatEnum(status.Reason))
	}
}

func (p *peer) hasEndedNormallyLocked() bool {
	return p.hasStopped() && (p.status.Reason == client.ReasonUserLeft || p.status.Reason == client.ReasonOperatorEnded)
}

func (p *peer) listTransfers() []client.Progress {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return slices.Collect(maps.Values(p.transfers))
}

// runPeer connects, calls run and prints the totals.
func runPeer(ctx context.Context, config Config, run func(*peer) error) error {
	warnOfAbsentUplinks(config)
	p, err := connectPeer(ctx, config)
	if err != nil {
		return err
	}
	err = run(p)
	if closeErr := p.Close(); closeErr != nil && p.stateOnlyPath != "" {
		err = errors.Join(err, fmt.Errorf("%q has arrived, but sending it again in this session may deliver a second copy: %w",
			p.stateOnlyPath, closeErr))
	} else if closeErr != nil {
		// The registry answers the next run.
		p.display.eraseStatus()
		fmt.Fprintln(config.Progress, "warning:", closeErr)
	}
	statistics := p.GetStatistics()
	p.display.printTotal(statistics.AcknowledgedBytes+statistics.ReceivedBytes, time.Since(p.startedAt))
	return err
}
