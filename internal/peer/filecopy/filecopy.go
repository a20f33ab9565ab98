// Package filecopy implements the send and receive commands: a peer without
// video that moves files through a session and prints their progress.
package filecopy

import (
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"time"

	"github.com/galewright/galewright/client"
)

var (
	// ErrInvalidInput means that repeating the call with the same input cannot succeed.
	ErrInvalidInput = errors.New("invalid input")
	// errInterrupted means that the context ended before every transfer had.
	errInterrupted = errors.New("interrupted; run the same command again to resume")
)

// Config configures [Send] and [Receive].
type Config struct {
	URLs []string
	// ReadToken is called again whenever a node refuses the token.
	ReadToken func() (string, error)
	// GetTLS is [client.Config.GetTLS].
	GetTLS func() *tls.Config
	// Directory holds received files and the state needed to resume.
	Directory string
	// Bucket, unless it is nil, holds them in place of Directory.
	Bucket client.Bucket
	// ConnectTimeout bounds the wait for the cluster's first answer; 0 does not. Later outages have no limit.
	ConnectTimeout time.Duration
	// UplinkCosts and AllowMeteredFiles are those of [client.Config].
	UplinkCosts       map[string]client.UplinkCost
	AllowMeteredFiles bool
	// ShowRoutes adds one line for each route to Progress.
	ShowRoutes bool
	// Results gets one line per finished transfer, and Progress the status line.
	Results, Progress io.Writer
}

// isCompleted reports whether the receiver has the file as it was at the end of transfer.
func isCompleted(transfer client.Progress) bool {
	return transfer.State == client.TransferCompleted && !transfer.SourceChanged
}

func isUnfinished(transfer client.Progress) bool { return !transfer.State.IsTerminal() }

// checkCompleted returns an error that names each transfer that has not completed.
func checkCompleted(transfers []client.Progress) error {
	var failures []error
	for _, transfer := range transfers {
		if transfer.SourceChanged {
			failures = append(failures, fmt.Errorf("%q changed while it was sent", transfer.File.GetPath()))
		} else if !isCompleted(transfer) {
			failures = append(failures, fmt.Errorf("the transfer of %q did not complete", transfer.File.GetPath()))
		}
	}
	return errors.Join(failures...)
}
