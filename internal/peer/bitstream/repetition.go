package bitstream

import (
	"hash/maphash"
	"slices"
	"time"

	"github.com/galewright/galewright/internal/wire"
)

// journal/hung-encoded-cameras.md has the measurements behind these values.
const (
	// provedStillTimeout is the time without a change after which frames are repetitions, given proof of a noiseless input.
	provedStillTimeout = 500 * time.Millisecond
	// stillTimeout applies without that proof. It outlasts the usual keyframe intervals, at which a quiet scene changes.
	stillTimeout = 5 * time.Second
	// intermittentTimeout applies to a noiseless scene that changes in steps, like a display. Refinement can hide several.
	intermittentTimeout = 3 * time.Second
	// maxRefinementDuration is how long an encoder may take to converge on a constant input after a keyframe.
	maxRefinementDuration = 2 * time.Second
	// minConvergedCount frames in a row without new data, at a fine quantizer, are proof.
	// Near the coarsest such quantizer, slight noise gives short runs too, so the proof needs twice as many.
	minConvergedCount = 3
	// recentFrameCount covers the cycles in which rounding keeps a converged encoder from sending empty frames.
	recentFrameCount = 8
	// maxNegligibleSize is the data of a frame that corrects the rounding of one macroblock.
	maxNegligibleSize = 16
	// A frame is small if the keyframe is isolatedStepDivisor times as large.
	isolatedStepDivisor = 16
)

// maxFineQuantizers holds the coarsest quantizer of each codec at which a sensor's noise shows in most frames.
var maxFineQuantizers = map[wire.Codec]int{wire.CodecH264: 20, wire.CodecVP8: 12}

var dataSeed = maphash.MakeSeed()

// frameSummary describes an encoded frame without its counters.
type frameSummary struct {
	// isEmpty is true if the frame only copies its reference.
	isIntra, isEmpty bool
	quantizer        int
	data             []byte
}

// frameEffect is what a frame does to the picture.
type frameEffect uint8

const (
	// changed frames show that the encoder's input has changed.
	changed frameEffect = iota
	// refined frames have new data that a constant input explains, since they follow a keyframe or a finer quantizer.
	refined
	// still frames are empty or negligible, or repeat recent data.
	still
)

// repetitionDetector finds the frames of an encoder whose input is constant. A working sensor has noise, which coarse
// predicted frames can drop. So a constant input is proved only by still frames at a fine quantizer, or by equal keyframes.
type repetitionDetector struct {
	previous       frameSummary
	previousEffect frameEffect
	keyframeHash   uint64
	keyframeSize   int
	recentHashes   [recentFrameCount]uint64
	// convergedCount is the number of the newest frames without new data at a fine quantizer.
	convergedCount int
	// changedAt and stillAt are the times of the newest frames with those effects.
	changedAt, stillAt time.Duration
	// onsets holds the times of the last two changed predicted frames that followed another effect, the newest first.
	onsets [2]time.Duration
	// hasConverged and hasEqualKeyframes are the two proofs. Both are false until a frame after changedAt gives them.
	hasConverged, hasEqualKeyframes bool
}

// addFrame takes the encoder's next frame, and reports whether it repeats an earlier picture.
func (d *repetitionDetector) addFrame(header wire.FrameHeader, frame frameSummary) (isRepeated bool) {
	hash, isFine := maphash.Bytes(dataSeed, frame.data), frame.quantizer <= maxFineQuantizers[header.Codec]
	hasNewData := !frame.isEmpty && !slices.Contains(d.recentHashes[:], hash)
	effect := d.classifyFrame(header.CapturedAt, frame, hash, hasNewData && (!isFine || len(frame.data) > maxNegligibleSize))
	if frame.isIntra {
		d.keyframeHash, d.keyframeSize = hash, len(frame.data)
	}
	// A quiet scene changes at each keyframe, which is no step of the scene.
	if effect == changed && d.previousEffect != changed && !frame.isIntra {
		d.onsets = [...]time.Duration{header.CapturedAt, d.onsets[0]}
		if d.isIsolatedStep(header.CapturedAt, frame) {
			effect = refined
		}
	}
	copy(d.recentHashes[1:], d.recentHashes[:])
	d.recentHashes[0], d.previous, d.previousEffect = hash, frame, effect
	if d.convergedCount++; hasNewData || !isFine {
		d.convergedCount = 0
	}
	switch effect {
	case changed:
		d.changedAt, d.hasConverged, d.hasEqualKeyframes = header.CapturedAt, false, false
	case still:
		d.stillAt = header.CapturedAt
		requiredCount := minConvergedCount
		if frame.quantizer > maxFineQuantizers[header.Codec]*3/4 {
			requiredCount *= 2
		}
		d.hasConverged = d.hasConverged || d.convergedCount >= requiredCount
		d.hasEqualKeyframes = d.hasEqualKeyframes || frame.isIntra
	case refined:
	}
	return header.CapturedAt-d.changedAt >= d.getTimeout()
}

// isIsolatedStep reports whether frame, the newest onset, is small and the first for long in a converged picture. Rate
// control causes such steps, since it also varies the quantizer within a frame.
func (d *repetitionDetector) isIsolatedStep(capturedAt time.Duration, frame frameSummary) bool {
	return d.hasConverged && capturedAt-max(d.changedAt, d.onsets[1]) >= intermittentTimeout &&
		len(frame.data) < d.keyframeSize/isolatedStepDivisor
}

func (d *repetitionDetector) getTimeout() time.Duration {
	switch {
	case !d.hasConverged && !d.hasEqualKeyframes:
		return stillTimeout
	case d.onsets[1] != 0 && d.changedAt-d.onsets[1] < intermittentTimeout:
		return intermittentTimeout
	default:
		return provedStillTimeout
	}
}

func (d *repetitionDetector) classifyFrame(capturedAt time.Duration, frame frameSummary, hash uint64, isSignificant bool) frameEffect {
	canRefine := d.previousEffect != changed && capturedAt-d.stillAt <= maxRefinementDuration
	if frame.isIntra {
		switch {
		case hash == d.keyframeHash && (canRefine || d.previous.isIntra):
			return still
		case canRefine && d.hasConverged:
			return refined
		default:
			return changed
		}
	}
	switch {
	case !isSignificant:
		return still
	case canRefine && (frame.quantizer < d.previous.quantizer || !d.exceedsStillFrame(frame)):
		return refined
	default:
		return changed
	}
}

// exceedsStillFrame reports whether frame follows a still predicted frame, and is clearly larger.
func (d *repetitionDetector) exceedsStillFrame(frame frameSummary) bool {
	size := len(d.previous.data)
	return d.previousEffect == still && !d.previous.isIntra && (d.previous.isEmpty || len(frame.data) > size+size/8+maxNegligibleSize)
}
