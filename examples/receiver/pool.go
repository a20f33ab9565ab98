package main

import (
	"context"
	"errors"
	"log"
	"os"
	"path/filepath"
	"sync"
	"time"
)

const (
	// pendingDirectoryName holds one empty file for each session that may have files to receive.
	pendingDirectoryName = ".pending"
	// retryInterval follows a receiver that could not start.
	retryInterval = 5 * time.Second
)

// receiverPool runs at most one receiver for each session.
type receiverPool struct {
	adminURL, apiKey, outputDirectory string
	urls                              []string
	idleTimeout                       time.Duration

	receivers sync.WaitGroup
	// mutex protects offers and the pending directory.
	mutex sync.Mutex
	// offers has a channel for each running receiver. It holds a value after an offer that the receiver has not noticed.
	offers map[string]chan struct{}
}

// resumeReceivers starts the receivers that were running when this program last stopped.
func (p *receiverPool) resumeReceivers(ctx context.Context) error {
	p.offers = map[string]chan struct{}{}
	directory := filepath.Join(p.outputDirectory, pendingDirectoryName)
	if err := os.MkdirAll(directory, 0o700); err != nil {
		return err
	}
	entries, err := os.ReadDir(directory)
	for _, entry := range entries {
		err = errors.Join(err, p.startReceiver(ctx, entry.Name()))
	}
	return err
}

func (p *receiverPool) getPendingPath(sessionID string) string {
	return filepath.Join(p.outputDirectory, pendingDirectoryName, sessionID)
}

// startReceiver is idempotent, because a webhook can arrive twice.
func (p *receiverPool) startReceiver(ctx context.Context, sessionID string) error {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if offers := p.offers[sessionID]; offers != nil {
		if len(offers) == 0 {
			offers <- struct{}{}
		}
		return nil
	}
	if err := os.WriteFile(p.getPendingPath(sessionID), nil, 0o600); err != nil {
		return err
	}
	offers := make(chan struct{}, 1)
	p.offers[sessionID] = offers
	p.receivers.Go(func() { p.runReceiver(ctx, sessionID, offers) })
	return nil
}

func (p *receiverPool) runReceiver(ctx context.Context, sessionID string, offers chan struct{}) {
	for ctx.Err() == nil {
		err := p.receiveFiles(ctx, sessionID, offers)
		if (err == nil || errors.Is(err, errSessionNotFound)) && p.removeIfIdle(sessionID) {
			return
		}
		if err != nil {
			log.Printf("%s: %v", sessionID, err)
			select {
			case <-time.After(retryInterval):
			case <-ctx.Done():
			}
		}
	}
}

// removeIfIdle keeps the receiver of a session whose next offer arrived while it was disconnecting.
func (p *receiverPool) removeIfIdle(sessionID string) bool {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	select {
	case <-p.offers[sessionID]:
		return false
	default:
		delete(p.offers, sessionID)
		_ = os.Remove(p.getPendingPath(sessionID)) // A leftover file costs one needless connection.
		return true
	}
}
