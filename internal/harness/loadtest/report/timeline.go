package report

import (
	"bytes"
	"cmp"
	"fmt"
	"io"
	"slices"
	"strings"
	"time"

	"github.com/galewright/galewright/internal/harness/loadtest/analysis"
	"github.com/galewright/galewright/internal/harness/loadtest/check"
	"github.com/galewright/galewright/internal/harness/loadtest/history"
	"github.com/galewright/galewright/internal/harness/loadtest/interval"
	"github.com/galewright/galewright/internal/platform/clock"
	"github.com/galewright/galewright/internal/wire"
)

type timelineEntry struct {
	at           time.Duration
	source, text string
}

type timeline struct {
	*analysis.Session
	isDetailed bool
	entries    []timelineEntry
}

// WriteTimeline writes one session's outages, stalls, attempts, statuses, user
// actions, transfer states and violations in order of time.
func WriteTimeline(output io.Writer, run *history.Run, session *history.Session) error {
	return writeTimeline(output, run, session, false)
}

// WriteDetailedTimeline also writes the session's paths, traffic, sockets and requests.
func WriteDetailedTimeline(output io.Writer, run *history.Run, session *history.Session) error {
	return writeTimeline(output, run, session, true)
}

func writeTimeline(output io.Writer, run *history.Run, recorded *history.Session, isDetailed bool) error {
	legs, err := analysis.AnalyzeLegs(run, recorded)
	for index := 0; err == nil && index < len(legs); index++ {
		err = writeLegTimeline(output, legs[index], isDetailed)
	}
	return err
}

func writeLegTimeline(output io.Writer, session *analysis.Session, isDetailed bool) error {
	t := &timeline{Session: session, isDetailed: isDetailed}
	t.addVideo()
	if isDetailed {
		t.addSignaling()
		t.addTraffic()
	}
	t.addGrants()
	t.addPeerRecords()
	t.addTransfers()
	for _, violation := range check.FindViolations(session) {
		t.addEntry(violation.At, "checker", "VIOLATION of invariant %d: %s", violation.Invariant, violation.Message)
	}
	slices.SortStableFunc(t.entries, func(a, b timelineEntry) int { return cmp.Compare(a.at, b.at) })

	var text bytes.Buffer
	fmt.Fprintf(&text, "Session %s (link %s, faults %s)\n", session.ID, session.LinkType, session.FaultClass)
	for _, entry := range t.entries {
		fmt.Fprintf(&text, "%10.3f s  %-9s %s\n", entry.at.Seconds(), entry.source, entry.text)
	}
	_, err := text.WriteTo(output)
	return err
}

func (t *timeline) addEntry(instant time.Duration, source, format string, arguments ...any) {
	t.entries = append(t.entries, timelineEntry{instant, source, strings.TrimSpace(fmt.Sprintf(format, arguments...))})
}

func (t *timeline) addPeerEntry(stamp history.Stamp, format string, arguments ...any) {
	t.addEntry(stamp.At, t.FormatInstance(stamp.Instance), format, arguments...)
}

func formatEnum(value fmt.Stringer) string {
	return strings.ToLower(strings.TrimPrefix(value.String(), "TRANSFER_"))
}

func (t *timeline) addVideo() {
	for _, outage := range interval.New(max(0, t.GetJoinTime()), t.Run.Duration).Subtract(t.Connected) {
		t.addEntry(outage.Start, "network", "the peers are disconnected")
		if outage.End < t.Run.Duration {
			t.addEntry(outage.End, "network", "a route connects the peers")
		}
	}
	for _, stall := range t.Stalls {
		t.addEntry(stall.Start, "video", "stall starts")
		ending := "ends"
		if stall.Open {
			ending = "is still open"
		}
		t.addEntry(stall.End, "video", "stall %s after %.3f s, excess freeze %.3f s",
			ending, (stall.End - stall.Start).Seconds(), stall.Excess.Seconds())
	}
	var epoch wire.Epoch
	for _, frame := range t.FreshFrames {
		if frame.GetEpoch() != epoch {
			epoch = frame.GetEpoch()
			t.addEntry(frame.GetDecodeTime(), "video", "first fresh frame under epoch %d", epoch)
		}
	}
}

func (t *timeline) addGrants() {
	var newest *wire.Grant
	for _, update := range t.Updates {
		grant := update.Grant
		if grant.GetVersion() <= newest.GetVersion() || update.At == clock.Never {
			continue
		}
		if t.isDetailed || grant.Epoch != newest.GetEpoch() || grant.Outcome != newest.GetOutcome() {
			t.addEntry(update.At, "registry", "%s", analysis.FormatGrant(grant))
		}
		newest = grant
	}
}

func (t *timeline) addPeerRecords() {
	for _, event := range t.Events {
		if event.Path == 0 {
			t.addPeerEntry(event.Stamp, "%s", event.Kind)
		} else if t.isDetailed {
			t.addPeerEntry(event.Stamp, "%s %d %s", event.Kind, event.Path, event.Detail)
		}
	}
	for _, action := range t.Actions {
		t.addPeerEntry(action.Stamp, "user action %s", action.Kind)
	}
	statuses := make([]wire.Status, len(t.Instances))
	for _, report := range t.Statuses {
		if value := report.Value; t.isDetailed || value.Status != statuses[report.Instance] {
			t.addPeerEntry(report.Stamp, "status %s (%s), epoch %d",
				formatEnum(value.Status), formatEnum(value.Reason), value.Epoch)
		}
		statuses[report.Instance] = report.Value.Status
	}
	if t.isDetailed {
		for _, report := range t.Settings {
			t.addPeerEntry(report.Stamp, "settings %+v", report.Settings)
		}
	}
}

func (t *timeline) addTransfers() {
	for _, file := range t.Files {
		previous := make([]history.Progress, len(t.Instances))
		for _, report := range file.Reports {
			hasChanged := report.State != previous[report.Instance].State || report.Paused != previous[report.Instance].Paused
			previous[report.Instance] = report.Progress
			if !hasChanged || !t.isDetailed && t.Roles[report.Instance] != file.Sender {
				continue
			}
			state := formatEnum(report.State)
			if report.Paused {
				state += " (paused)"
			}
			t.addPeerEntry(report.Stamp, "transfer %d %s, %d of %d bytes saved %s",
				file.Transfer, state, report.SavedBytes, file.Size, report.Failure)
		}
	}
}

func (t *timeline) addTraffic() {
	for _, traffic := range t.Traffic {
		verb := "receives"
		if traffic.Sent {
			verb = "sends"
		}
		t.addPeerEntry(traffic.Stamp, "%s %d %s on path %d under epoch %d until %.3f s",
			verb, traffic.Count, traffic.Kind, traffic.Path, traffic.Epoch, (traffic.At + traffic.Length).Seconds())
	}
}

// addSignaling omits range commits that applied, which are most of the messages.
func (t *timeline) addSignaling() {
	isRangeCommit := map[[2]uint64]bool{}
	for _, message := range t.Signaling {
		if message.Sent.GetHello() != nil {
			t.addPeerEntry(message.Stamp, "socket %d: hello", message.Socket)
		}
		if message.Received.GetWelcome() != nil {
			t.addPeerEntry(message.Stamp, "socket %d: welcome", message.Socket)
		}
		for _, request := range message.Sent.GetRequests() {
			if request.GetChangeTransfers() != nil {
				isRangeCommit[[2]uint64{uint64(message.Instance), request.Id}] = true
			} else {
				t.addPeerEntry(message.Stamp, "socket %d: %s", message.Socket, analysis.FormatRequest(request))
			}
		}
		reply := message.Received.GetReply()
		if reply != nil && (reply.Result != wire.Result_APPLIED ||
			!isRangeCommit[[2]uint64{uint64(message.Instance), reply.RequestId}]) {
			t.addPeerEntry(message.Stamp, "socket %d: reply to %d: %s, delay %d ms %s",
				message.Socket, reply.RequestId, formatEnum(reply.Result), reply.DelayMs, reply.Message)
		}
		if failure := message.Received.GetError(); failure != nil {
			t.addPeerEntry(message.Stamp, "socket %d: error %s: %s", message.Socket, formatEnum(failure.Code), failure.Message)
		}
	}
}
