package filecopy

import (
	"bytes"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"

	"github.com/galewright/galewright/client"
	"github.com/galewright/galewright/internal/wire"
)

// Send returns nil once the other peer has saved and verified every file. It
// resumes or skips a file that an earlier run sent in the same session. With
// endSession, it then ends the session for both peers, also if a transfer failed.
func Send(ctx context.Context, config Config, paths []string, endSession bool) error {
	if len(paths) > wire.MaxUnfinishedTransferCount {
		return fmt.Errorf("%w: %d files, limit %d", ErrInvalidInput, len(paths), wire.MaxUnfinishedTransferCount)
	}
	for _, path := range paths {
		if err := validateSource(path); err != nil {
			return fmt.Errorf("%w: %w", ErrInvalidInput, err)
		}
	}
	return runPeer(ctx, config, func(p *peer) error {
		ids, err := p.offerFiles(ctx, paths)
		if err != nil {
			return err
		}
		err = p.waitUntil(ctx, func() bool {
			return !slices.ContainsFunc(ids, func(id client.TransferID) bool { return !p.transfers[id].State.IsTerminal() })
		})
		if err != nil {
			return err
		}
		if endSession {
			err = p.endSession(ctx)
		}
		return errors.Join(checkCompleted(p.listTransfers(), func(transfer client.Progress) bool { return slices.Contains(ids, transfer.ID) }), err)
	})
}

func validateSource(path string) error {
	info, err := os.Stat(path)
	if err != nil {
		return err
	}
	if !info.Mode().IsRegular() {
		return fmt.Errorf("%q is not a regular file", path)
	}
	if err := wire.ValidateFile(info.Name(), uint64(info.Size())); err != nil {
		return fmt.Errorf("%q: %w", path, err)
	}
	source, err := os.Open(path)
	if err != nil {
		return err
	}
	return source.Close()
}

func (p *peer) offerFiles(ctx context.Context, paths []string) ([]client.TransferID, error) {
	// A path connects only after the registry has reported the earlier transfers.
	if err := p.waitUntil(ctx, func() bool { return p.status.Path != wire.PathKind_NO_PATH_KIND }); err != nil {
		return nil, err
	}
	earlierByName := map[string][]client.Progress{}
	for _, transfer := range p.listTransfers() {
		if transfer.Outgoing && (isCompleted(transfer) || isUnfinished(transfer)) {
			earlierByName[transfer.File.Name] = append(earlierByName[transfer.File.Name], transfer)
		}
	}
	var ids []client.TransferID
	var candidates []client.Progress
	for _, path := range paths {
		if ctx.Err() != nil {
			return nil, errInterrupted
		}
		earlier := earlierByName[filepath.Base(path)]
		id, err := p.offerFile(path, earlier)
		if err != nil {
			return nil, err
		}
		ids, candidates = append(ids, id), append(candidates, earlier...)
	}
	for _, transfer := range candidates {
		// Its source has changed, so it could only fail, after sending every byte.
		if isUnfinished(transfer) && !slices.Contains(ids, transfer.ID) {
			if err := p.CancelTransfer(transfer.ID); err != nil {
				return nil, err
			}
		}
	}
	return ids, nil
}

// offerFile returns the transfer in earlier that has the file's content, or starts one.
func (p *peer) offerFile(path string, earlier []client.Progress) (client.TransferID, error) {
	if len(earlier) > 0 {
		digest, err := computeDigest(path)
		if err != nil {
			return 0, err
		}
		for _, transfer := range earlier {
			if bytes.Equal(transfer.File.Digest, digest) {
				return transfer.ID, nil
			}
		}
	}
	return p.SendFile(path)
}

func computeDigest(path string) ([]byte, error) {
	source, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer source.Close()
	hash := sha256.New()
	_, err = io.Copy(hash, source)
	return hash.Sum(nil), err
}

// endSession returns once the registry has recorded the end.
func (p *peer) endSession(ctx context.Context) error {
	if err := p.Leave(); err != nil && !errors.Is(err, client.ErrEnded) {
		return err
	}
	select {
	case <-p.Done():
		return nil
	case <-ctx.Done():
		return errInterrupted
	}
}
