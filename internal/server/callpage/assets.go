package callpage

import (
	"bytes"
	"cmp"
	"compress/gzip"
	"crypto/sha256"
	"fmt"
	"io"
	"io/fs"
	"mime"
	"net/http"
	"path"
	"strings"
	"sync"
	"time"
)

// representation is one encoding of an asset.
type representation struct {
	// coding is the Content-Encoding, or empty.
	coding, entityTag string
	content           []byte
}

// codingSuffixes lists the codings from the smallest to the most widely accepted.
var codingSuffixes = []struct{ coding, suffix string }{{"br", ".br"}, {"gzip", ".gz"}, {"", ""}}

// assetHandler serves each asset in the smallest coding that the client accepts, with an entity tag, so that
// a reload on a slow link downloads nothing again. The keys are the URL paths.
type assetHandler map[string]func() []representation

func newAssetHandler(assets fs.FS) assetHandler {
	handler := assetHandler{}
	entries, _ := fs.ReadDir(assets, ".") // The assets are in memory.
	for _, entry := range entries {
		name := strings.TrimSuffix(strings.TrimSuffix(entry.Name(), ".br"), ".gz")
		handler["/"+name] = sync.OnceValue(func() []representation { return loadRepresentations(assets, name) })
	}
	return handler
}

// loadRepresentations reads the files that the build has made of name, and derives a missing gzip or identity coding.
func loadRepresentations(assets fs.FS, name string) []representation {
	var representations []representation
	for _, candidate := range codingSuffixes {
		content, err := fs.ReadFile(assets, name+candidate.suffix)
		if err != nil && candidate.coding == "gzip" {
			content, err = compressFile(assets, name)
		} else if err != nil && candidate.coding == "" {
			// A browser requests a range only without a coding.
			content, err = decompressFile(assets, name+".gz")
		}
		if err == nil {
			digest := sha256.Sum256(content)
			representations = append(representations, representation{candidate.coding, fmt.Sprintf(`"%x"`, digest[:12]), content})
		}
	}
	return representations
}

func compressFile(assets fs.FS, name string) ([]byte, error) {
	content, err := fs.ReadFile(assets, name)
	if err != nil {
		return nil, err
	}
	var compressed bytes.Buffer
	// The level is valid, and a bytes.Buffer accepts every write.
	writer, _ := gzip.NewWriterLevel(&compressed, gzip.BestCompression)
	_, _ = writer.Write(content)
	err = writer.Close()
	return compressed.Bytes(), err
}

func decompressFile(assets fs.FS, name string) ([]byte, error) {
	content, err := fs.ReadFile(assets, name)
	if err != nil {
		return nil, err
	}
	reader, err := gzip.NewReader(bytes.NewReader(content))
	if err != nil {
		return nil, err
	}
	return io.ReadAll(reader)
}

func acceptsCoding(request *http.Request, coding string) bool {
	for element := range strings.SplitSeq(request.Header.Get("Accept-Encoding"), ",") {
		if name, weight, hasWeight := strings.Cut(element, ";"); strings.EqualFold(strings.TrimSpace(name), coding) {
			return !hasWeight || strings.ContainsAny(weight, "123456789")
		}
	}
	return false
}

func (h assetHandler) ServeHTTP(response http.ResponseWriter, request *http.Request) {
	name := request.URL.Path
	if name == "/" {
		name = "/index.html"
	}
	load := h[name]
	if load == nil {
		http.NotFound(response, request)
		return
	}
	representations := load()
	selected := representations[len(representations)-1]
	for _, candidate := range representations {
		if candidate.coding != "" && acceptsCoding(request, candidate.coding) {
			selected = candidate
			break
		}
	}
	header := response.Header()
	if selected.coding != "" {
		header.Set("Content-Encoding", selected.coding)
	}
	header.Set("Content-Type", cmp.Or(mime.TypeByExtension(path.Ext(name)), "text/plain; charset=utf-8"))
	header.Set("ETag", selected.entityTag)
	header.Set("Vary", "Accept-Encoding")
	http.ServeContent(response, request, name, time.Time{}, bytes.NewReader(selected.content))
}
