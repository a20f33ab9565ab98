package wire

// Features is a set of extensions of the protocol between peers. A peer announces its set in
// every Control, and uses an extension only after the other peer has announced it.
type Features uint32

// Each feature keeps its bit in all releases.
const (
	// FeatureSpeechRepair is the numbered speech stream.
	FeatureSpeechRepair Features = 1 << 0
	// FeatureColorSpace is announced by an expert whose decoder applies the color space that a frame names.
	FeatureColorSpace Features = 1 << 1
	// FeatureMessageReceipts is the receipt for reliable messages that the application has consumed.
	FeatureMessageReceipts Features = 1 << 2
	// FeatureBlindSending is video without acknowledgements on a long route, and the deferred wait that admits it.
	FeatureBlindSending Features = 1 << 3
	// FeatureIntentReceipts is the receipt for an intent in a heartbeat, and the parts of a large intent.
	FeatureIntentReceipts Features = 1 << 4
	// FeaturePeerMessages is the PeerMessage in the stream of tunnel frames.
	FeaturePeerMessages Features = 1 << 5
	// FeatureThumbnail is announced by a receiver of video that has a decoder for EncodingThumbnail of CameraTrack.
	FeatureThumbnail Features = 1 << 8
	// FeatureAV1 is announced by a receiver of video that decodes CodecAV1.
	FeatureAV1 Features = 1 << 9
	// FeatureTracks is the TrackReport, and the records of the tracks that it has negotiated.
	FeatureTracks Features = 1 << 10
	// FeaturePrefetch is announced by a peer whose status ignores the provisional transfers of an SFU.
	FeaturePrefetch Features = 1 << 11
	// FeatureGroupCalls is the sender of a message, the list of participants, and the faults of other legs.
	FeatureGroupCalls Features = 1 << 12
	// FeatureSFU is announced by an SFU, which can read what passes through it.
	FeatureSFU Features = 1 << 13
	// FeatureSpeakers is announced by a device that plays several speakers at once. An SFU then numbers each packet's speaker.
	FeatureSpeakers Features = 1 << 14
)

// SupportedFeatures is the set of this release.
const SupportedFeatures = FeatureBlindSending | FeatureIntentReceipts | FeatureMessageReceipts | FeatureSpeechRepair |
	FeaturePeerMessages | FeatureGroupCalls | FeatureTracks | FeaturePrefetch

// Has reports whether f contains all of features.
func (f Features) Has(features Features) bool { return f&features == features }
