package main

import (
	"context"
	"errors"
	"io/fs"
	"log"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"github.com/galewright/galewright/client"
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
	// dialer is that of client.Config.
	dialer client.Dialer

	receivers sync.WaitGroup
	// mutex protects offers and the pending directory.
	mutex sync.Mutex
	// offers has a channel for each running receiver. It holds a value after an offer that followed its connection's start.
	offers map[string]chan struct{}
}

// resumeReceivers starts the receivers that were running when this program last stopped.
func (p *receiverPool) resumeReceivers(ctx context.Context) error {
	p.offers = map[string]chan struct{}{}
	err := createDirectory(p.outputDirectory)
	if err == nil {
		// filepath.Join would remove a ".." that follows a symbolic link.
		p.outputDirectory, err = filepath.EvalSymlinks(p.outputDirectory)
	}
	if err != nil {
		return err
	}
	directory := filepath.Join(p.outputDirectory, pendingDirectoryName)
	if err := createDirectory(directory); err != nil {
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
	_, markerErr := os.Stat(p.getPendingPath(sessionID))
	wasInterrupted := markerErr == nil && holdsTransfer(filepath.Join(p.outputDirectory, sessionID))
	if err := createMarker(p.getPendingPath(sessionID)); err != nil {
		return err
	}
	offers := make(chan struct{}, 1)
	p.offers[sessionID] = offers
	p.receivers.Go(func() { p.runReceiver(ctx, sessionID, offers, wasInterrupted) })
	return nil
}

// holdsTransfer reports whether a directory store has a partial file or the record of a publication.
// Any other store may never have joined its session, and would then create it again.
func holdsTransfer(directory string) bool {
	paths, _ := fs.Glob(os.DirFS(directory), ".galewright/*/*/*") // The pattern is valid.
	return slices.ContainsFunc(paths, func(path string) bool {
		return slices.Contains([]string{".part", ".pending", ".name"}, filepath.Ext(path))
	})
}

func (p *receiverPool) runReceiver(ctx context.Context, sessionID string, offers chan struct{}, wasInterrupted bool) {
	for ctx.Err() == nil {
		// A new connection learns of all earlier offers.
		discardOffer(offers)
		err := p.receiveFiles(ctx, sessionID, offers, wasInterrupted)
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

func discardOffer(offers <-chan struct{}) {
	select {
	case <-offers:
	default:
	}
}

// removeIfIdle keeps a receiver if an offer arrived during its last connection, which may have been without signaling.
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
