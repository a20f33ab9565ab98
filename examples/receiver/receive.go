package main

import (
	"context"
	"errors"
	"fmt"
	"log"
	"path/filepath"
	"sync/atomic"
	"time"

	"github.com/galewright/galewright/client"
)

// receiveFiles is the session's expert until the session ends, or it has had no unfinished transfer for idleTimeout.
// A receiver that wasInterrupted connects even after the end, because it may have a verified file to publish.
func (p *receiverPool) receiveFiles(ctx context.Context, sessionID string, offers <-chan struct{}, wasInterrupted bool) error {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	// Only the callback uses unfinished.
	unfinished := map[client.TransferID]bool{}
	var hasUnfinished, hasProgressed, hasGrant atomic.Bool
	session, err := client.Connect(ctx, client.Config{
		URLs: p.urls, Dialer: p.dialer,
		Token: func(ctx context.Context) (string, error) {
			if !wasInterrupted && !hasGrant.Load() {
				if err := p.checkSession(ctx, sessionID); err != nil {
					cancel(err)
					return "", err
				}
			}
			return p.fetchToken(ctx, sessionID)
		},
		Store: client.NewDirectoryStore(filepath.Join(p.outputDirectory, sessionID)),
		Video: client.VideoConfig{Disabled: true},
		Events: client.Events{TransferProgressed: func(progress client.Progress) {
			if unfinished[progress.ID] = true; progress.State.IsTerminal() {
				delete(unfinished, progress.ID)
				log.Printf("%s: %s is %s %s", sessionID, progress.File.GetPath(), progress.State, progress.Failure)
			}
			hasUnfinished.Store(len(unfinished) > 0)
			hasProgressed.Store(true)
		}, GrantAdopted: func(*client.Grant) { hasGrant.Store(true) }},
	})
	if err != nil {
		return err
	}
	// An offer is always reported again to a new instance, so no report means that no node has answered yet.
	// A report without a grant comes from the store.
	for isActive, hasReport := true, false; isActive; {
		select {
		case <-time.After(p.idleTimeout):
			isRecent := hasProgressed.Swap(false)
			hasReport = hasReport || isRecent
			isActive = isRecent || !hasReport || !hasGrant.Load() || hasUnfinished.Load()
		case <-session.Done():
			if status := session.GetStatus(); status.Reason == client.ReasonUnauthorized {
				return errors.Join(fmt.Errorf("the cluster refused the token: %s", status.Detail), session.Close())
			}
			// The session has ended, or another expert receives its files.
			discardOffer(offers)
			isActive = false
		case <-ctx.Done():
			return errors.Join(context.Cause(ctx), session.Close())
		}
	}
	return session.Close()
}
