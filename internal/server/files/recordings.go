package files

import (
	"context"
	"errors"
	"io/fs"
	"net/http"
	"slices"
	"strconv"

	"github.com/galewright/galewright/internal/server/admin/api"
	"github.com/galewright/galewright/internal/server/catalog"
)

// SelectRecordingHandler takes an authenticated GET or DELETE request with the path values "id" and, optionally, "revision" and "name".
func (s *Service) SelectRecordingHandler(request *http.Request) http.Handler {
	switch {
	case request.Method == http.MethodDelete:
		return s.newCallHandler(findCallOfPath, s.deleteRecording)
	case request.PathValue("name") == "":
		return s.newCallHandler(findCallOfPath, s.readManifest)
	default:
		return s.newCallHandler(findCallOfPath, downloadMedia)
	}
}

// canGrow reports whether an SFU or a device may add to the recording of the newest call with id.
func (s *Service) canGrow(ctx context.Context, id string) (bool, error) {
	call, err := s.cluster.FindCall(ctx, id)
	return call.CanRecordingGrow(), err
}

func (s *Service) readManifest(ctx context.Context, writer http.ResponseWriter, request *http.Request, stored *catalog.Catalog, call catalog.CallKey) (err error) {
	if text := request.URL.Query().Get("created_at_ms"); text != "" {
		if call.CreatedAtMs, err = strconv.ParseInt(text, 10, 64); err != nil {
			return api.NewError(api.CodeInvalidArgument, "created_at_ms is %.40q, expected a Unix time in milliseconds", text)
		}
	}
	manifest, err := s.loadManifest(ctx, stored, call)
	switch {
	case errors.Is(err, fs.ErrNotExist):
		return api.NewError(api.CodeNotFound, "the storage has no recording of the call %q", call.ID)
	case errors.Is(err, errAssembling):
		writer.WriteHeader(http.StatusAccepted)
		return nil
	case err != nil:
		return err
	}
	revision, _ := catalog.ParseRevision(call.ID, manifest.Revision)
	files, err := stored.ListFiles(ctx, revision.Call)
	if err != nil {
		return err
	}
	response := *manifest
	if response.Files, err = stored.ReadEntries(ctx, files); err == nil {
		slices.SortFunc(response.Files, catalog.CompareAge)
		api.WriteJSON(writer, http.StatusOK, response)
	}
	return err
}

// loadManifest returns that of the present segments. While they keep coming, it accepts an assembly that began before the request.
func (s *Service) loadManifest(ctx context.Context, stored *catalog.Catalog, call catalog.CallKey) (*catalog.RecordingManifest, error) {
	waitCtx, cancel := context.WithTimeout(ctx, assemblyWaitTime)
	defer cancel()
	listing, err := stored.ListRecording(ctx, call)
	if err != nil {
		return nil, err
	}
	for {
		manifest, err := stored.ReadManifest(ctx, listing.Revision)
		if !errors.Is(err, fs.ErrNotExist) {
			return manifest, err
		}
		if manifest, err = s.assemblies.waitForAssembly(waitCtx, stored, listing); err != nil || manifest.Revision == listing.Revision.Name {
			return manifest, err
		}
		if canGrow, err := s.canGrow(ctx, call.ID); err != nil || canGrow {
			return manifest, err
		}
	}
}

func (s *Service) deleteRecording(ctx context.Context, writer http.ResponseWriter, _ *http.Request, stored *catalog.Catalog, call catalog.CallKey) error {
	if canGrow, err := s.canGrow(ctx, call.ID); err != nil {
		return err
	} else if canGrow {
		return api.NewError(api.CodeConflict, "the call %q has not ended, or a participant still uploads; end it, or remove them", call.ID)
	}
	count, err := stored.DeleteRecordings(ctx, call.ID)
	if err == nil {
		api.WriteJSON(writer, http.StatusOK, api.FileDeletion{DeletedCount: count})
	}
	return err
}

func downloadMedia(_ context.Context, writer http.ResponseWriter, request *http.Request, stored *catalog.Catalog, call catalog.CallKey) error {
	revision, isValid := catalog.ParseRevision(call.ID, request.PathValue("revision"))
	if !isValid {
		return api.NewError(api.CodeInvalidArgument, "the revision is %.60q, expected that of a manifest", request.PathValue("revision"))
	}
	entry, content, err := stored.OpenMedia(request.Context(), revision, request.PathValue("name"))
	if errors.Is(err, fs.ErrNotExist) {
		return api.NewError(api.CodeNotFound, "the revision %s has no file %.140q; read the manifest again", revision.Name, request.PathValue("name"))
	} else if err == nil {
		serveContent(writer, request, entry, entry.MIMEType, content)
	}
	return err
}
