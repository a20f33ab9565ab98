// Package catalogtest stores files as an SFU does, for the tests of their readers.
package catalogtest

import (
	"context"
	"crypto/sha256"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/galewright/galewright/internal/peer/recording"
	"github.com/galewright/galewright/internal/peer/storage/objectstore"
	"github.com/galewright/galewright/internal/peer/storage/store"
	"github.com/galewright/galewright/internal/server/catalog"
	"github.com/galewright/galewright/internal/wire"
)

// SessionID is that of the one sender.
const SessionID = "survey.ana.leg"

// NewUploads returns the receiver of the assignment with rank. Like one of release 978e3fca, it redacts no segment.
func NewUploads(bucket objectstore.Bucket, call catalog.CallKey, rank uint64) *catalog.Uploads {
	return catalog.New(bucket).NewUploads(catalog.UploadConfig{
		Call: call, SessionID: SessionID, Sender: catalog.Sender{ID: "ana", Name: "Ana", Role: "field"}, Rank: rank,
		CheckAccess:   func() error { return nil },
		RedactSegment: func(_ context.Context, _ *catalog.Segment, content []byte) ([]byte, error) { return content, nil },
	})
}

// DescribeFile returns the offer of content.
func DescribeFile(content string) *wire.FileInfo {
	digest := sha256.Sum256([]byte(content))
	return &wire.FileInfo{Name: "scan ü.html", MimeType: "text/html", Size: uint64(len(content)), Digest: digest[:], ChunkSize: wire.ChunkSize}
}

// WriteFile makes all chunks of content durable.
func WriteFile(t testing.TB, uploads *catalog.Uploads, id wire.TransferID, content string) store.File {
	return writeDescribedFile(t, uploads, id, DescribeFile(content), content)
}

// StoreSegment publishes a segment of the recording as the transfer id, and releases its chunks.
func StoreSegment(t testing.TB, bucket objectstore.Bucket, call catalog.CallKey, id wire.TransferID, segment []byte) {
	uploads, info := NewUploads(bucket, call, 1), DescribeFile(string(segment))
	info.MimeType = recording.MIMEType
	_, err := writeDescribedFile(t, uploads, id, info, string(segment)).Publish(1)
	require.NoError(t, err)
	require.NoError(t, uploads.RemoveFile(id))
}

func writeDescribedFile(t testing.TB, uploads *catalog.Uploads, id wire.TransferID, info *wire.FileInfo, content string) store.File {
	file, _, err := uploads.OpenFile(1, id, info)
	require.NoError(t, err)
	for index, chunk := range slices.Collect(slices.Chunk([]byte(content), wire.ChunkSize)) {
		require.NoError(t, file.WriteChunk(1, uint32(index), chunk, sha256.Sum256(chunk)))
	}
	_, err = file.Sync()
	require.NoError(t, err)
	return file
}

// StoreFile publishes content as the transfer id.
func StoreFile(t testing.TB, bucket objectstore.Bucket, call catalog.CallKey, id wire.TransferID, content string) catalog.FileKey {
	_, err := WriteFile(t, NewUploads(bucket, call, 1), id, content).Publish(1)
	require.NoError(t, err)
	return catalog.FileKey{Call: call, ID: catalog.DeriveFileID(SessionID, id)}
}
