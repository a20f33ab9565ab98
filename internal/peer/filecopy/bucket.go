package filecopy

import (
	"context"
	"errors"
	"fmt"
	"io/fs"

	"github.com/galewright/galewright/client"
	"github.com/galewright/galewright/internal/peer/storage/objectstore"
	"github.com/galewright/galewright/internal/wire"
)

func openObjectStore(ctx context.Context, config Config) (client.Store, error) {
	store, err := client.NewObjectStore(ctx, config.Bucket)
	if errors.Is(err, fs.ErrPermission) || errors.Is(err, client.ErrUnsuitableBucket) {
		return nil, fmt.Errorf("%w: %w", ErrInvalidInput, err)
	}
	return store, err
}

// checkArrivalInBucket turns the completion of an incoming file into a failure unless bucket has the file.
func checkArrivalInBucket(bucket client.Bucket, sessionID string, progress client.Progress) client.Progress {
	file := progress.File
	info := &wire.FileInfo{Directory: file.Directory, Name: file.Name, Size: file.Size, Digest: file.Digest}
	isPublished, err := objectstore.IsPublished(context.Background(), bucket, sessionID, wire.TransferID(progress.ID), info)
	if err != nil {
		progress.State, progress.Failure = client.TransferFailed, fmt.Sprintf("the file was received, but may not be in this bucket: %v", err)
	} else if !isPublished {
		progress.State, progress.Failure = client.TransferFailed, "the file was received into another bucket or directory"
	}
	return progress
}
