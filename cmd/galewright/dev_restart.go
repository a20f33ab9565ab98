//go:build !noharness

package main

import (
	"context"
	"errors"
	"log"
	"time"

	"github.com/galewright/galewright/internal/harness/localcluster"
)

const (
	// exitPollInterval bounds the time until a user is told that a node has exited.
	exitPollInterval = 250 * time.Millisecond
	// defaultRestartDelay leaves time to look at a failure in the console and in a call.
	defaultRestartDelay = 30 * time.Second
)

// restartAfterExits starts node again, delay after each exit of its process, until ctx ends.
func restartAfterExits(ctx context.Context, node *localcluster.Node, delay time.Duration, output *log.Logger) {
	for waitForDelay(ctx, exitPollInterval) {
		exit := node.CheckProcess(ctx)
		if exit == nil || ctx.Err() != nil {
			continue
		}
		if output.Printf("%v. It restarts in %v.", exit, delay); !waitForDelay(ctx, delay) {
			return
		}
		if err := errors.Join(node.Kill(ctx), node.Restart(ctx)); err != nil {
			output.Print("restart failed: ", err)
		} else if stats, err := node.GetStats(ctx); err == nil {
			output.Printf("%s: restarted as process %d", node.Name, stats.ProcessID)
		}
	}
}

// waitForDelay returns false if ctx ends first.
func waitForDelay(ctx context.Context, delay time.Duration) bool {
	select {
	case <-ctx.Done():
		return false
	case <-time.After(delay):
		return true
	}
}
