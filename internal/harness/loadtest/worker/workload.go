package worker

import (
	"cmp"
	"fmt"
	"math"
	"slices"
	"strings"

	"github.com/galewright/galewright/internal/harness/conversation"
	"github.com/galewright/galewright/internal/harness/loadtest/balance"
	"github.com/galewright/galewright/internal/harness/loadtest/history"
	"github.com/galewright/galewright/internal/harness/loadtest/peer"
	"github.com/galewright/galewright/internal/harness/loadtest/scenario"
	"github.com/galewright/galewright/internal/harness/loadtest/trace"
)

const (
	// minByteScale leaves about one byte in each file segment.
	minByteScale = 0.001
	// maxAdmissionPerSecond is far above what a cluster can commit.
	maxAdmissionPerSecond = 1e6
)

// Workload is a scenario and the options that change what it measures. Every
// process of a run derives the same plan from it.
type Workload struct {
	// Scenario is the content of a scenario file.
	Scenario []byte
	// Traces holds the content of each trace file that the scenario names.
	Traces trace.Files
	// Seed, if not nil, replaces the scenario's.
	Seed  *int64
	Scale float64
	// AdmissionPerSecond, if not 0, replaces the scenario's before it is scaled.
	AdmissionPerSecond float64
	// ByteScale is the share of each payload that udp sessions really send and store.
	ByteScale float64
	// WebRTCShare of the sessions use the webrtc transport, at full bytes.
	WebRTCShare float64
	// Speech gives a scenario without speech that of the default format.
	Speech bool
	// TLS secures the peers' sockets to the signaling nodes that the run starts.
	TLS bool
	// SkipPeerSync has the meaning of faultfs.Options.SkipDeviceSync.
	SkipPeerSync bool
	// Variant applies to the sessions of the set VariantSet, by default to all.
	peer.Variant
	VariantSet string
}

// Expand validates the workload and returns its plan.
func (w *Workload) Expand() (*scenario.Plan, error) {
	err := cmp.Or(
		checkRange("byte scale", w.ByteScale, minByteScale, 1),
		checkRange("WebRTC share", w.WebRTCShare, 0, 1),
		checkRange("admission rate", w.AdmissionPerSecond, 0, maxAdmissionPerSecond),
		w.Validate())
	if err != nil {
		return nil, err
	}
	parsed, err := scenario.Parse(w.Scenario)
	if err != nil {
		return nil, err
	}
	if w.Seed != nil {
		parsed.Seed = *w.Seed
	}
	if w.Speech && !parsed.Speech.IsEnabled() {
		parsed.Speech = scenario.Speech{Format: conversation.DefaultFormat}
	}
	parsed.Cluster.AdmissionPerSecond = cmp.Or(w.AdmissionPerSecond, parsed.Cluster.AdmissionPerSecond)
	plan, err := parsed.Expand(w.Scale)
	if err == nil && len(w.listVariantSessions(plan)) == 0 {
		return nil, fmt.Errorf("the set %q is unknown or empty", w.VariantSet)
	}
	return plan, err
}

func checkRange(name string, value, minimum, maximum float64) error {
	if math.IsNaN(value) || value < minimum || value > maximum {
		return fmt.Errorf("%s %v is outside the range %v to %v", name, value, minimum, maximum)
	}
	return nil
}

// DescribeRun returns the header of the history and the report, with every deviation from the scenario.
func (w *Workload) DescribeRun(plan *scenario.Plan) *history.Run {
	run := history.NewRun(plan)
	run.ByteScale, run.Policy = w.ByteScale, cmp.Or(w.Policy, run.Policy)
	addDeviation := func(applies bool, format string, arguments ...any) {
		if applies {
			run.Deviations = append(run.Deviations, fmt.Sprintf(format, arguments...))
		}
	}
	addDeviation(w.IsModel(), "the %s policy is a model that runs on this product's engine", w.Policy)
	addDeviation(len(w.Disabled) > 0, "disabled mechanisms: %s", strings.Join(w.Disabled, ", "))
	addDeviation(w.VariantSet != "", "the policy and the disabled mechanisms apply only to the set %s", w.VariantSet)
	addDeviation(w.AdmissionPerSecond != 0, "admission_per_s is %g before scaling", w.AdmissionPerSecond)
	addDeviation(w.WebRTCShare > 0, "%g%% of the sessions use WebRTC, at full bytes", 100*w.WebRTCShare)
	addDeviation(w.Speech, "both users talk")
	addDeviation(w.TLS, "the peers' signaling sockets use TLS")
	addDeviation(w.SkipPeerSync, "the syncs of peers do not reach the device")
	return run
}

func (w *Workload) listVariantSessions(plan *scenario.Plan) []int {
	return plan.ListSessions(cmp.Or(w.VariantSet, scenario.AllSet))
}

// UsesWebRTCInCalls reports the transport of all group calls, since an SFU has only one.
func (w *Workload) UsesWebRTCInCalls() bool { return w.WebRTCShare == 1 }

// listProfiles returns the profile of each session of plan.
func (w *Workload) listProfiles(plan *scenario.Plan) []peer.Profile {
	profiles := slices.Repeat([]peer.Profile{{Transport: peer.UDP, ByteScale: w.ByteScale}}, len(plan.Sessions))
	cohortSize := int(math.Round(w.WebRTCShare * float64(len(profiles))))
	for _, index := range plan.NewRandom("webrtc").Perm(len(profiles))[:cohortSize] {
		if !plan.IsGroupCall(index) || w.UsesWebRTCInCalls() {
			profiles[index] = peer.Profile{Transport: peer.WebRTC, ByteScale: 1}
		}
	}
	for _, index := range w.listVariantSessions(plan) {
		profiles[index].Variant = w.Variant
	}
	return profiles
}

// EstimateCosts returns the CPU time that each session of plan is expected to need.
func (w *Workload) EstimateCosts(plan *scenario.Plan) []balance.Cost {
	profiles := w.listProfiles(plan)
	return balance.EstimateCosts(plan, func(session int) bool { return profiles[session].Transport == peer.WebRTC })
}
