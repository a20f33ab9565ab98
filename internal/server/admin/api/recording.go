package api

import (
	"context"
	"encoding/json"
	"net/http"
	"os"
	"path/filepath"

	"github.com/galewright/galewright/internal/server/catalog"
)

// RecordingManifest describes a call's recording.
type RecordingManifest = catalog.RecordingManifest

// ReadRecording waits for the assembly of a call's recording.
func (c *Client) ReadRecording(ctx context.Context, callID string) (RecordingManifest, error) {
	for {
		// The node holds each request for some seconds before it answers 202, which has no body.
		if manifest, err := RequestCall[RecordingManifest](ctx, c, http.MethodGet, callID, "/recording", nil); err != nil || manifest.Revision != "" {
			return manifest, err
		}
	}
}

// SaveRecording downloads the media and the manifest of a call's recording into a directory named after its revision, below directory.
func (c *Client) SaveRecording(ctx context.Context, callID, directory string) ([]SavedFile, error) {
	manifest, err := c.ReadRecording(ctx, callID)
	if err != nil {
		return nil, err
	}
	if _, isValid := catalog.ParseRevision(callID, manifest.Revision); !isValid {
		return nil, NewError(CodeUnavailable, "the manifest has the invalid revision %.60q", manifest.Revision)
	}
	directory = filepath.Join(directory, callID+"-"+manifest.Revision)
	if err := os.MkdirAll(directory, 0o777); err != nil {
		return nil, err
	}
	root, err := os.OpenRoot(directory)
	if err != nil {
		return nil, err
	}
	defer root.Close()
	var saved []SavedFile
	for _, track := range manifest.Tracks {
		for _, media := range track.Media {
			if file := (download{media.Path, media.Size, media.SHA256}); !hasContent(root, media.Name, file) {
				if err := c.downloadAtomically(ctx, file, root, media.Name); err != nil {
					return nil, err
				}
			}
			saved = append(saved, SavedFile{media.Name, filepath.Join(directory, media.Name)})
		}
	}
	const manifestName = "manifest.json"
	encoded, _ := json.MarshalIndent(manifest, "", "  ") // It has just been decoded.
	return append(saved, SavedFile{manifestName, filepath.Join(directory, manifestName)}), root.WriteFile(manifestName, append(encoded, '\n'), 0o666)
}
