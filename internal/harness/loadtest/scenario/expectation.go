package scenario

import (
	"regexp"
	"strconv"
)

// Metric names what an expectation measures.
type Metric string

// The metrics.
const (
	ExcessFreeze      Metric = "excess_freeze_s"
	Stall             Metric = "stall_s"
	GapTime           Metric = "gap_s"
	LongestGap        Metric = "longest_gap_ms"
	FreshRatio        Metric = "fresh_ratio"
	FrameDelay        Metric = "frame_delay_ms"
	VideoKbps         Metric = "video_kbps"
	ThumbnailTime     Metric = "thumbnail_s"
	RecordedRatio     Metric = "recorded_ratio"
	HealthyRatio      Metric = "healthy_ratio"
	DegradedRatio     Metric = "degraded_ratio"
	Restarts          Metric = "restarts"
	AdmissionRequests Metric = "admission_requests"
	JoinTime          Metric = "join_s"
	RelayedRatio      Metric = "relayed_ratio"
	OverheadRatio     Metric = "overhead_ratio"
	LinkBytes         Metric = "link_bytes"
	SavedKbps         Metric = "saved_kbps"
	SaveGap           Metric = "save_gap_s"
	GoodputRatio      Metric = "goodput_ratio"
	WordsHeardRatio   Metric = "words_heard_ratio"
	WordsTimelyRatio  Metric = "words_timely_ratio"
	SpeechDelay       Metric = "speech_delay_ms"
	Completed         Metric = "completed"
	Failed            Metric = "failed"
)

// Basis says why an expectation should hold.
type Basis string

// The bases. Only a missed promise or floor fails a run.
const (
	BasisPromise Basis = "promise"
	BasisFloor   Basis = "floor"
	BasisGoal    Basis = "goal"
)

// Expectation is one entry of the expect list.
type Expectation struct {
	Metric Metric
	Target string
	// Link names the field link of the metric [LinkBytes].
	Link   string `json:",omitempty"`
	Window Interval
	// Stat is "min", "max", "mean" or a percentile such as "p99".
	Stat string
	// Percentile is the number in a percentile Stat, from 0 to 100.
	Percentile float64
	// Min and Max are inclusive bounds. At most one is nil.
	Min, Max *float64
	Basis    Basis
}

// maxBound limits the magnitude of an expectation's bounds.
const maxBound = 1e15

var statPattern = regexp.MustCompile(`^(min|max|mean|p(100|\d\d?(\.\d+)?))$`)

func (p *parser) readExpectation(v value) Expectation {
	o := v.readObject()
	expectation := Expectation{
		Metric: readEnum(o.getRequired("metric"), ExcessFreeze, Stall, FreshRatio, FrameDelay, VideoKbps,
			HealthyRatio, DegradedRatio, Restarts, AdmissionRequests, JoinTime, RelayedRatio, OverheadRatio,
			SavedKbps, SaveGap, GoodputRatio, Completed, Failed, GapTime, LongestGap, LinkBytes,
			WordsHeardRatio, WordsTimelyRatio, SpeechDelay, ThumbnailTime, RecordedRatio),
		Target: p.readSetName(o.getOrDefault("target", AllSet)),
		Window: p.readWindow(o.getOptional("window_s")),
		Basis:  readEnum(o.getRequired("basis"), BasisPromise, BasisFloor, BasisGoal),
	}
	if expectation.Metric == LinkBytes {
		expectation.Link = p.readLinkName(o.getRequired("link"))
	}
	expectation.Stat, expectation.Percentile = readStat(o.getRequired("stat"))
	lower := -maxBound
	if bound := o.getOptional("min"); bound.isPresent() {
		lower = bound.readNumber(-maxBound, maxBound)
		expectation.Min = &lower
	}
	if bound := o.getOptional("max"); bound.isPresent() {
		expectation.Max = new(bound.readNumber(lower, maxBound))
	}
	o.checkKeys()
	if expectation.Min == nil && expectation.Max == nil {
		o.failf(`missing key "min" or "max"`)
	}
	return expectation
}

func (p *parser) readWindow(v value) Interval {
	if !v.isPresent() {
		return Interval{End: p.scenario.Duration}
	}
	start, end := readBounds(v.readTuple(2), 0, maxSeconds)
	window := Interval{convertSeconds(start), min(convertSeconds(end), p.scenario.Duration)}
	if window.Start >= window.End {
		v.failf("[%v, %v] includes no time of a run of %v s", start, end, p.scenario.Duration.Seconds())
	}
	return window
}

func readStat(v value) (stat string, percentile float64) {
	match := statPattern.FindStringSubmatch(v.readString())
	if match == nil {
		v.failExpecting("min, max, mean or a percentile from p0 to p100")
		return "", 0
	}
	// The submatch is empty, and the result 0, for min, max and mean.
	percentile, _ = strconv.ParseFloat(match[2], 64)
	return match[0], percentile
}
