package sfu

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/galewright/galewright/internal/peer/storage/directorybucket"
	"github.com/galewright/galewright/internal/peer/storage/objectstore"
	"github.com/galewright/galewright/internal/peer/storage/store"
	"github.com/galewright/galewright/internal/server/catalog"
)

// faultyBucket passes the error of each creation through convert.
type faultyBucket struct {
	objectstore.Bucket
	convert func(error) error
}

func (b faultyBucket) CreateObject(ctx context.Context, key string, content io.Reader, size int64, digest [sha256.Size]byte) error {
	return b.convert(b.Bucket.CreateObject(ctx, key, content, size, digest))
}

func openBucket(t *testing.T) objectstore.Bucket {
	bucket, err := directorybucket.Open(t.TempDir())
	require.NoError(t, err)
	return bucket
}

func TestStartRefusesOnlyABucketThatCanNeverWork(t *testing.T) {
	for _, creationErr := range []error{nil, fs.ErrPermission} {
		bucket := faultyBucket{openBucket(t), func(error) error { return creationErr }}
		require.ErrorIs(t, New(Config{Bucket: bucket}, nil, 1).startStorage(), ErrInvalidConfig)
	}
	server := New(Config{Bucket: faultyBucket{openBucket(t), func(error) error { return errors.New("unreachable") }}}, nil, 1)
	defer server.Close()
	require.NoError(t, server.startStorage())
	server.storage.handleNodeIdentity("node", "any", 1)
	require.NoError(t, server.GetRefusal())
	require.Error(t, server.storage.checkAccess())
}

func TestMostSignalingNodesDecideWhetherTheStorageIsTheirs(t *testing.T) {
	bucket := openBucket(t)
	own, err := catalog.New(bucket).LoadIdentity(t.Context())
	require.NoError(t, err)
	for _, test := range []struct {
		nodeIDs                []string
		isConfirmed, isRefused bool
	}{
		{[]string{own, "", ""}, false, false},
		{[]string{"other", "", own}, false, false},
		{[]string{"other", own, own}, true, false},
		{[]string{own, "other", catalog.NoStorageID}, false, true},
	} {
		server := New(Config{Bucket: bucket}, nil, 1)
		require.NoError(t, server.startStorage())
		for index, id := range test.nodeIDs {
			server.storage.handleNodeIdentity(fmt.Sprint(index), id, len(test.nodeIDs))
		}
		require.Equal(t, test.isConfirmed, server.BuildReport().StorageId == own, test.nodeIDs)
		require.Equal(t, test.isRefused, errors.Is(server.GetRefusal(), ErrInvalidConfig), test.nodeIDs)
	}
}

func TestSFUWithoutStorageFailsNoUploadBeforeTheSignalingNodesAgree(t *testing.T) {
	for nodeID, expected := range map[string]error{"": store.ErrUnreadable, "other": store.ErrUnreadable, catalog.NoStorageID: store.ErrDenied} {
		server := New(Config{}, nil, 1)
		server.storage.handleNodeIdentity("node", nodeID, 1)
		_, _, err := (&leg{call: &call{server: server}}).buildStore().OpenFile(1, 7, nil)
		require.ErrorIs(t, err, expected, "the node's storage is %q", nodeID)
	}
}
