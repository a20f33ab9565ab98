package callpage

import (
	"net/http"
	"net/http/httptest"
	"testing"
	"testing/fstest"

	"github.com/stretchr/testify/require"
)

func requestAsset(t *testing.T, name string, header http.Header) *httptest.ResponseRecorder {
	request, response := httptest.NewRequestWithContext(t.Context(), http.MethodGet, name, nil), httptest.NewRecorder()
	request.Header = header
	newAssetHandler(fstest.MapFS{
		"engine.wasm.br": {Data: []byte("br")}, "engine.wasm.gz": {Data: []byte("gzip")}, "index.js": {Data: []byte("plain")},
	}).ServeHTTP(response, request)
	return response
}

func TestAssetHasTheSmallestAcceptedCoding(t *testing.T) {
	for _, test := range []struct{ name, accepted, expected string }{
		{"/engine.wasm", "gzip, deflate, br, zstd", "br"},
		{"/engine.wasm", "gzip, br;q=0.0", "gzip"},
		{"/engine.wasm", "", "gzip"},
		{"/index.js", "br, GZIP;q=0.5", "gzip"},
		{"/index.js", "", ""},
	} {
		response := requestAsset(t, test.name, http.Header{"Accept-Encoding": {test.accepted}})
		require.Equal(t, test.expected, response.Header().Get("Content-Encoding"), test)
	}
	require.Equal(t, http.StatusNotFound, requestAsset(t, "/missing.js", http.Header{}).Code)
}

func TestUnchangedAssetIsNotSentAgain(t *testing.T) {
	header := http.Header{"Accept-Encoding": {"br"}}
	header.Set("If-None-Match", requestAsset(t, "/engine.wasm", header).Header().Get("ETag"))
	require.Equal(t, http.StatusNotModified, requestAsset(t, "/engine.wasm", header).Code)
	header.Set("Accept-Encoding", "gzip")
	require.Equal(t, "gzip", requestAsset(t, "/engine.wasm", header).Body.String())
}

func TestRangeOfTheModuleIsUncompressed(t *testing.T) {
	request, response := httptest.NewRequestWithContext(t.Context(), http.MethodGet, "/engine.wasm", nil), httptest.NewRecorder()
	request.Header = http.Header{"Accept-Encoding": {"identity"}, "Range": {"bytes=1-3"}}
	NewHandler().ServeHTTP(response, request)
	require.Equal(t, http.StatusPartialContent, response.Code)
	require.Equal(t, "asm", response.Body.String())
}
