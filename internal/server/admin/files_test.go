package admin_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/galewright/galewright/internal/harness/catalogtest"
	"github.com/galewright/galewright/internal/harness/testsupport"
	"github.com/galewright/galewright/internal/peer/storage/objectstore"
	"github.com/galewright/galewright/internal/server/admin/api"
	"github.com/galewright/galewright/internal/server/catalog"
)

func checkFiles(t *testing.T, client *validatingClient, bucket objectstore.Bucket) {
	const root = "/v1/calls/earlier/files"
	testsupport.WaitUntil(t, "the node has read its storage", func() bool { return sendRequest(t, "GET", client.url+root, apiKey, "").status == 200 })
	require.Empty(t, callOperation[api.FilePage](client, "GET "+root, "", 200).Files)
	path := root + "/" + catalogtest.StoreFile(t, bucket, catalog.CallKey{ID: "earlier", CreatedAtMs: 1}, 1, "123").ID.String()
	catalogtest.StoreFile(t, bucket, catalog.CallKey{ID: "earlier", CreatedAtMs: 2}, 2, "a later call with the ID")
	require.Len(t, callOperation[api.FilePage](client, "GET "+root, "", 200).Files, 2)
	require.Equal(t, 123, callOperation[int](client, "GET "+path, "", 200))
	require.Equal(t, 401, sendRequest(t, "GET", client.url+path, "", "").status)
	require.Equal(t, 403, sendRequest(t, "DELETE", client.url+path, readOnlyKey, "").status)
	callOperation[api.Error](client, "GET "+root+"/7", "", 400)
	require.Equal(t, 1, callOperation[api.FileDeletion](client, "DELETE "+path, "", 200).DeletedCount)
	callOperation[api.Error](client, "GET "+path, "", 404)
	require.Equal(t, 1, callOperation[api.FileDeletion](client, "DELETE "+root, "", 200).DeletedCount)
}
