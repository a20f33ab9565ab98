package video

import "time"

// thumbnailSource holds what a Source knows about the pictures of its thumbnails.
type thumbnailSource struct {
	// candidateAt is the capture time of the newest picture if its fingerprint is new, and otherwise 0.
	candidateAt time.Duration
	// sentAt is the capture time of the newest thumbnail that was sent.
	sentAt     time.Duration
	nextNumber uint32
}

// GetThumbnailPicture returns the capture time of the newest picture, and whether it may become a thumbnail. Only
// a fingerprint proves that no other encoding has carried the picture. Still content is of no use without its detail.
func (s *Source) GetThumbnailPicture() (capturedAt time.Duration, isEligible bool) {
	return s.thumbnail.candidateAt, s.thumbnail.candidateAt != 0 && !s.stillContent
}

// RecordSentThumbnail returns the number of the thumbnail of the picture from capturedAt.
// One that isCopy accompanies a frame of the main encoding, and adds nothing to the frame rate.
func (s *Source) RecordSentThumbnail(now, capturedAt time.Duration, isCopy bool) uint32 {
	s.thumbnail.sentAt = capturedAt.Truncate(time.Microsecond)
	s.thumbnail.nextNumber++
	if !isCopy {
		s.sent.addFrame(now)
	}
	return s.thumbnail.nextNumber - 1
}

// repeatsThumbnail reports whether the newest encoded frame, from capturedAt, is a later copy of a thumbnail's picture.
func (s *Source) repeatsThumbnail(capturedAt time.Duration) bool {
	return s.thumbnail.sentAt != 0 && s.encoded.capturedAt == s.thumbnail.sentAt &&
		capturedAt.Truncate(time.Microsecond) > s.thumbnail.sentAt
}
