package packet

import "github.com/galewright/galewright/internal/wire"

// StreamIDSize is the size of an encoded StreamID.
const StreamIDSize = 1

// StreamID names a chain of frames within one direction of a session.
type StreamID struct {
	Track    wire.TrackIndex
	Encoding wire.Encoding
}

// AppendStreamID appends the encoded id to buffer.
func AppendStreamID(buffer []byte, id StreamID) []byte {
	return AppendNumbers(buffer, uint64(id.Track)*wire.EncodingCount+uint64(id.Encoding))
}

// ParseStreamID splits the body of a KindStreamFragment or KindStreamParity into its stream and the record of package video.
func ParseStreamID(body []byte) (id StreamID, rest []byte, err error) {
	reader := Reader{Rest: body}
	value := reader.ReadBounded(uint64(wire.MaxTrackIndex+1)*wire.EncodingCount - 1)
	id = StreamID{Track: wire.TrackIndex(value / wire.EncodingCount), Encoding: wire.Encoding(value % wire.EncodingCount)}
	return id, reader.Rest, reader.GetError("stream ID")
}

// TrackStatus is the video part of a Status, for a track other than the camera.
type TrackStatus struct {
	Track         wire.TrackIndex
	NextFragment  uint64
	NeedsKeyframe bool
}

// AppendTo appends the encoded status to buffer, which ends with a Status or another TrackStatus.
func (s TrackStatus) AppendTo(buffer []byte) []byte {
	flaggedTrack := uint64(s.Track) << 1
	if s.NeedsKeyframe {
		flaggedTrack |= 1
	}
	return AppendNumbers(buffer, flaggedTrack, s.NextFragment)
}

// ParseTrackStatus splits off the first status of Status.Tracks.
func ParseTrackStatus(encoded []byte) (status TrackStatus, rest []byte, err error) {
	reader := Reader{Rest: encoded}
	flaggedTrack := reader.ReadBounded(uint64(wire.MaxTrackIndex)<<1 | 1)
	status = TrackStatus{Track: wire.TrackIndex(flaggedTrack >> 1), NeedsKeyframe: flaggedTrack&1 != 0, NextFragment: reader.ReadNumber()}
	return status, reader.Rest, reader.GetError("track status")
}
