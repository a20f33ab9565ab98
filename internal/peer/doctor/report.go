package doctor

import (
	"cmp"
	"fmt"
	"io"
	"slices"
	"strings"
	"text/tabwriter"
	"time"
	"unicode"

	"github.com/galewright/galewright/internal/platform/network"
)

// maxClockOffset is the error of the local clock that is worth a remark. It only affects certificates.
const maxClockOffset = 5 * time.Minute

// Kind is the subject of a Check.
type Kind string

// Kinds of checks.
const (
	KindUplink    Kind = "uplink"
	KindLookup    Kind = "lookup"
	KindSignaling Kind = "signaling"
	KindRegion    Kind = "region"
	KindRelay     Kind = "relay"
	KindMTU       Kind = "mtu"
	KindNAT       Kind = "nat"
	KindRegistry  Kind = "registry"
	KindClock     Kind = "clock"
)

var kindOrder = []Kind{KindUplink, KindLookup, KindSignaling, KindRelay, KindMTU, KindNAT}

// Check is one finding.
type Check struct {
	Kind        Kind   `json:"kind"`
	Uplink      string `json:"uplink,omitempty"`
	Target      string `json:"target,omitempty"`
	Protocol    string `json:"protocol,omitempty"`
	OK          bool   `json:"ok"`
	RoundTripMs int64  `json:"round_trip_ms,omitempty"`
	Detail      string `json:"detail,omitempty"`

	err error
}

// Report is the result of Run.
type Report struct {
	// OK is true if a signaling node can be reached, a relay carries data, and no check of the registry has failed.
	OK     bool     `json:"ok"`
	Checks []Check  `json:"checks"`
	Advice []string `json:"advice"`
}

func hasPassed(checks []Check, kind Kind) bool {
	return slices.ContainsFunc(checks, func(check Check) bool { return check.Kind == kind && check.OK })
}

func buildReport(survey *survey, checkers []*checker) *Report {
	report := &Report{Checks: []Check{}}
	var advice []string
	for index, c := range checkers {
		if len(c.checks) == 0 {
			continue
		}
		c.checks = append(c.checks, Check{
			Kind:   KindUplink,
			Uplink: c.uplink.Name,
			Target: strings.Trim(fmt.Sprint(c.uplink.Addresses), "[]"),
			OK:     hasPassed(c.checks, KindSignaling) || hasPassed(c.checks, KindRelay),
			Detail: c.uplink.Cost.String(),
		})
		slices.SortFunc(c.checks, func(a, b Check) int {
			return cmp.Or(slices.Index(kindOrder, a.Kind)-slices.Index(kindOrder, b.Kind),
				cmp.Compare(b.Protocol, a.Protocol), cmp.Compare(a.Target, b.Target))
		})
		regions, texts := checkRegions(survey.endpoints, c.uplink.Name, c.checks)
		report.Checks, advice = slices.Concat(report.Checks, c.checks, regions), append(advice, texts...)
		for _, text := range listAdvice(c.checks, index > 0 && network.HasStrictReversePathFilter(c.uplink.Name)) {
			advice = append(advice, c.uplink.Name+": "+text)
		}
	}
	report.OK = hasPassed(report.Checks, KindSignaling) && hasPassed(report.Checks, KindRelay)
	if isAvailable := survey.isRegistryAvailable.Load(); isAvailable || survey.isRegistryMissing.Load() {
		report.Checks = append(report.Checks, Check{Kind: KindRegistry, OK: isAvailable})
		if report.OK = report.OK && isAvailable; !isAvailable {
			advice = append(advice, "The registry has no majority, so calls cannot start. Tell the cluster's operator.")
		}
	}
	if len(report.Checks) == 0 {
		advice = append(advice, "No interface has a route to the signaling nodes. Connect to a network.")
	}
	if hasPassed(report.Checks, KindSignaling) && (survey.endpoints == nil || len(survey.endpoints.Relays) == 0) {
		advice = append(advice, "The signaling nodes named no relay. Tell the cluster's operator.")
	}
	if survey.endpoints != nil {
		offset := survey.clockOffset.Round(time.Second)
		check := Check{Kind: KindClock, OK: offset.Abs() <= maxClockOffset, Detail: fmt.Sprint("offset ", offset)}
		report.Checks = append(report.Checks, check)
		if !check.OK {
			advice = append(advice, "Set this device's clock, or it may reject valid certificates.")
		}
	}
	report.Advice = append([]string{}, removeDuplicates(advice)...)
	return report
}

// WriteText writes the report for a terminal.
func (r *Report) WriteText(output io.Writer) error {
	table := tabwriter.NewWriter(output, 0, 0, 2, ' ', 0)
	fmt.Fprintln(table, "UPLINK\tCHECK\tTARGET\tRESULT\tROUND TRIP\tDETAIL")
	for _, check := range r.Checks {
		result, roundTrip := "FAILED", ""
		if check.OK {
			result = "ok"
		}
		if check.RoundTripMs > 0 {
			roundTrip = fmt.Sprint(check.RoundTripMs, " ms")
		}
		fmt.Fprintf(table, "%s\t%s %s\t%s\t%s\t%s\t%s\n", check.Uplink, check.Kind, check.Protocol,
			replaceUnprintable(check.Target), result, roundTrip, replaceUnprintable(check.Detail))
	}
	if r.OK {
		fmt.Fprintln(table, "\nCalls can connect from this network.")
	} else {
		fmt.Fprintln(table, "\nCalls may fail from this network.")
	}
	for _, advice := range r.Advice {
		fmt.Fprintln(table, "-", replaceUnprintable(advice))
	}
	return table.Flush()
}

// replaceUnprintable keeps text from servers and certificates from controlling the terminal.
func replaceUnprintable(text string) string {
	return strings.Map(func(character rune) rune {
		if unicode.IsPrint(character) {
			return character
		}
		return unicode.ReplacementChar
	}, text)
}
