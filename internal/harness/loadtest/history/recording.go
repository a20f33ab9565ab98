package history

// Recording is what the generator finds of a call's recording after the run. Each list of pictures has the sorted
// capture times of those that can be decoded, in milliseconds.
type Recording struct {
	// StoredPicturesMs is from the segments in the storage, and BufferedPicturesMs from those on the technician's disk.
	StoredPicturesMs   []int32 `json:"stored_pictures_ms,omitempty"`
	BufferedPicturesMs []int32 `json:"buffered_pictures_ms,omitempty"`
	// SpeechMs has the capture times of the stored packets, by the number of their speaker.
	SpeechMs map[int][]int32 `json:"speech_ms,omitempty"`
}
