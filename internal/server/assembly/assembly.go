// Package assembly turns the segments of a recording into a standard file for each track, and a manifest. The result
// depends only on the segments, so any node may run it, at any time and more than once. It holds no video for long, and uses no disk.
package assembly

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"maps"
	"slices"

	"github.com/galewright/galewright/internal/peer/recording"
	"github.com/galewright/galewright/internal/server/assembly/container"
	"github.com/galewright/galewright/internal/server/catalog"
	"github.com/galewright/galewright/internal/wire"
)

const (
	fieldRole   = "field"
	cameraLabel = "Camera"
	// maxMediaCount bounds the files of a recording. Those of the camera come first.
	maxMediaCount = 1024
)

// Store is the part of a [catalog.Catalog] that an assembly uses.
type Store interface {
	ListSegments(ctx context.Context, listing *catalog.RecordingListing) ([]*catalog.Segment, error)
	ReadSegment(ctx context.Context, segment *catalog.Segment) ([]byte, error)
	AddMedia(ctx context.Context, revision catalog.Revision, media *catalog.RecordingMedia, write func(io.Writer) error) error
}

// assembler is one run of Assemble.
type assembler struct {
	*index
	store      Store
	revision   catalog.Revision
	mediaCount int
}

// Assemble stores the media files of listing, and returns their manifest.
func Assemble(ctx context.Context, store Store, listing *catalog.RecordingListing) (*catalog.RecordingManifest, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	a := assembler{store: store, revision: listing.Revision}
	segments, err := store.ListSegments(ctx, listing)
	if err == nil {
		a.index, err = buildIndex(ctx, store, segments)
	}
	if err != nil {
		return nil, err
	}
	manifest := a.describeCall()
	if camera := (trackKey{id: wire.CameraTrack}); a.runs[camera] == nil {
		// The camera's files have the speech, also without a frame.
		a.runs[camera] = nil
	}
	for _, key := range slices.SortedFunc(maps.Keys(a.runs), func(a, b trackKey) int {
		return cmp.Or(cmp.Compare(a.id, b.id), cmp.Compare(a.publisher, b.publisher))
	}) {
		track, err := a.assembleTrack(ctx, key)
		if err != nil {
			return nil, err
		}
		manifest.Tracks = append(manifest.Tracks, track)
	}
	manifest.IsTruncated = a.isTruncated || a.events.chatSize > maxChatSize
	return manifest, nil
}

func (a *assembler) describeCall() *catalog.RecordingManifest {
	manifest := &catalog.RecordingManifest{
		CallID: a.revision.Call.ID, Revision: a.revision.Name, Participants: []catalog.RecordedParticipant{},
		Chat: a.events.chat,
	}
	slices.SortStableFunc(manifest.Chat, func(a, b catalog.ChatMessage) int { return a.At.Compare(b.At) })
	if bounds := a.events.measurePresence(func(recording.Participant) bool { return true }); bounds.start <= bounds.end {
		manifest.StartedAt, manifest.EndedAt = convertTime(bounds.start), convertTime(bounds.end)
	}
	for _, participant := range a.events.listParticipants() {
		present := convertSpan(participant.JoinedAtMs, participant.LeftAtMs)
		described := catalog.RecordedParticipant{
			ID: participant.ID, Name: participant.Name, Role: participant.Role,
			JoinedAt: convertTime(present.start), LeftAt: convertTime(present.end), Muted: []catalog.TimeRange{},
		}
		for _, mute := range a.events.mutes[participant.ID] {
			described.Muted = append(described.Muted, catalog.TimeRange{Start: convertTime(mute.start), End: convertTime(mute.end)})
		}
		manifest.Participants = append(manifest.Participants, described)
	}
	return manifest
}

func (a *assembler) assembleTrack(ctx context.Context, key trackKey) (catalog.RecordedTrack, error) {
	track := catalog.RecordedTrack{ID: uint32(key.id), Label: a.events.labels[key], Publisher: key.publisher, Media: []catalog.RecordingMedia{}}
	runs, name, isCamera := selectRuns(a.runs[key]), fmt.Sprintf("track-%s-%d", key.publisher, key.id), key.id == wire.CameraTrack
	bounds := a.events.measurePresence(func(participant recording.Participant) bool { return participant.Role == fieldRole })
	if len(runs) > 0 {
		if track.Publisher = runs[0].pieces[0].source.ParticipantID; !isCamera {
			bounds = span{runs[0].start, runs[len(runs)-1].end}
		}
	}
	if isCamera {
		track.Label, name = cameraLabel, "camera"
	}
	track.Intervals = classifyTime(runs, bounds, a.events.periods, a.events.listPauses(key))
	for _, plan := range planFiles(runs, a.events.periods, isCamera) {
		if a.mediaCount == maxMediaCount {
			a.isTruncated = true
		} else if file := newMediaFile(plan, a.speech); file != nil {
			a.mediaCount++
			media, err := a.storeMedia(ctx, file, fmt.Sprint(name, "-", len(track.Media)+1))
			if err != nil {
				return track, err
			}
			track.Media = append(track.Media, media)
		}
	}
	return track, nil
}

func (a *assembler) storeMedia(ctx context.Context, file *mediaFile, name string) (media catalog.RecordingMedia, err error) {
	var speakerNames []string
	for _, id := range file.speakers {
		speakerNames = append(speakerNames, a.events.participants[id].Name)
	}
	layout := container.Layout{AudioNames: listAudioNames(speakerNames), Duration: file.end - file.start}
	if layout.Keyframe, err = file.readKeyframe(ctx, a.store); err != nil {
		return media, err
	}
	format := container.SelectFormat(layout)
	writeFile, err := format.Prepare(layout, func(write func(container.Sample) error) error { return file.produceSamples(ctx, a.store, write) })
	if err != nil {
		return media, err
	}
	media = catalog.RecordingMedia{
		Name: name + format.Extension, MIMEType: format.MIMEType, StartedAt: convertTime(file.start), EndedAt: convertTime(file.end),
		Speakers: append([]string{}, file.speakers...),
	}
	err = a.store.AddMedia(ctx, a.revision, &media, writeFile)
	media.FrameCount = file.frameCount
	return media, err
}
