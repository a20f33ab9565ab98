package filecopy

import (
	"cmp"
	"fmt"
	"io"
	"iter"
	"os"
	"strings"
	"time"
	"unicode"

	"github.com/dustin/go-humanize"
	"golang.org/x/term"

	"github.com/galewright/galewright/client"
)

const (
	// statusInterval is the period of the status line. Saved bytes advance about as often.
	statusInterval = time.Second
	// routeInterval is the period of the route lines.
	routeInterval = 2 * time.Second
	// eraseLine moves a terminal's cursor to the start of the line and clears it.
	eraseLine = "\r\x1b[K"
)

// display rewrites the status line on a terminal, and otherwise appends each changed one.
type display struct {
	results, progress io.Writer
	isTerminal        bool

	printedAt       time.Time
	printedStatus   client.Status
	printedLine     string
	routesPrintedAt time.Time
}

func newDisplay(results, progress io.Writer) *display {
	file, isFile := progress.(*os.File)
	return &display{results: results, progress: progress, isTerminal: isFile && term.IsTerminal(int(file.Fd()))}
}

func (d *display) printStatus(
	now time.Time, status client.Status, transfers iter.Seq[client.Progress], goodput client.Bitrate,
) {
	if status == d.printedStatus && now.Sub(d.printedAt) < statusInterval {
		return
	}
	line := formatStatus(status) + formatProgress(transfers, goodput)
	if status.Detail != "" && status.Detail != d.printedStatus.Detail {
		// A cause can exceed the terminal's width, so it gets a line that is not rewritten.
		d.eraseStatus()
		fmt.Fprintln(d.progress, formatStatus(status)+formatDetail(status))
	}
	if d.isTerminal {
		fmt.Fprint(d.progress, eraseLine, line)
	} else if line != d.printedLine {
		fmt.Fprintln(d.progress, line)
	}
	d.printedAt, d.printedStatus, d.printedLine = now, status, line
}

func (d *display) printRoutes(now time.Time, routes []client.RouteStatistics) {
	if len(routes) == 0 || now.Sub(d.routesPrintedAt) < routeInterval {
		return
	}
	d.eraseStatus()
	for _, route := range routes {
		fmt.Fprintf(d.progress, "route %s (%s), %s %s: %s, round trip %s, loss %.1f%%, sent %s, received %s\n",
			route.Uplink, route.Cost, formatEnum(route.PathKind), route.Protocol, route.State,
			route.RoundTrip.Round(time.Millisecond), 100*route.LossRatio,
			humanize.Bytes(route.SentBytes), humanize.Bytes(route.ReceivedBytes))
	}
	d.routesPrintedAt = now
	d.printedAt = time.Time{}
}

func (d *display) eraseStatus() {
	if d.isTerminal {
		fmt.Fprint(d.progress, eraseLine)
	}
}

// printResult quotes the failure, which is the other peer's text. File names have no control characters.
func (d *display) printResult(transfer client.Progress) {
	d.eraseStatus()
	switch file := transfer.File; {
	case transfer.State == client.TransferFailed:
		fmt.Fprintf(d.results, "failed %s: %q\n", file.GetPath(), transfer.Failure)
	case transfer.State == client.TransferCancelled:
		fmt.Fprintf(d.results, "cancelled %s\n", file.GetPath())
	case transfer.SourceChanged:
		fmt.Fprintf(d.results, "changed %s: the transfer completed with an earlier version, %d bytes, SHA-256 %x\n",
			file.GetPath(), file.Size, file.Digest)
	case transfer.Outgoing:
		fmt.Fprintf(d.results, "sent %s, %d bytes, SHA-256 %x\n", file.GetPath(), file.Size, file.Digest)
	default:
		fmt.Fprintf(d.results, "received %s, %d bytes, SHA-256 %x\n",
			cmp.Or(transfer.Location, file.GetPath()), file.Size, file.Digest)
	}
}

func (d *display) printTotal(transferredBytes uint64, elapsed time.Duration) {
	d.eraseStatus()
	if transferredBytes > 0 {
		fmt.Fprintf(d.progress, "transferred %d bytes in %s\n", transferredBytes, elapsed.Round(100*time.Millisecond))
	}
}

func formatStatus(status client.Status) string {
	text := formatEnum(status.Status)
	if status.Reason != client.ReasonFreshEvidence && status.Reason != 0 {
		text += " (" + formatEnum(status.Reason) + ")"
	}
	if status.Path != 0 {
		text += ", " + formatEnum(status.Path)
	}
	return text
}

// formatDetail removes control characters, because the detail may be a server's or the other peer's text.
func formatDetail(status client.Status) string {
	if status.Detail == "" {
		return ""
	}
	return ": " + strings.Join(strings.FieldsFunc(status.Detail, unicode.IsControl), " ")
}

// formatProgress sums the transfers that have not failed. It returns "" if none is unfinished.
func formatProgress(transfers iter.Seq[client.Progress], goodput client.Bitrate) string {
	var savedBytes, totalBytes uint64
	hasUnfinished := false
	for transfer := range transfers {
		if isUnfinished(transfer) || isCompleted(transfer) {
			savedBytes, totalBytes = savedBytes+transfer.SavedBytes, totalBytes+transfer.File.Size
			hasUnfinished = hasUnfinished || isUnfinished(transfer)
		}
	}
	if !hasUnfinished {
		return ""
	}
	text := fmt.Sprintf(", saved %s of %s", humanize.Bytes(savedBytes), humanize.Bytes(totalBytes))
	switch {
	case savedBytes == totalBytes:
		return text + ", verifying"
	case goodput <= 0:
		return text
	}
	remainingSeconds := ((totalBytes-savedBytes)*8 + uint64(goodput) - 1) / uint64(goodput)
	return fmt.Sprintf("%s, %s, %s left",
		text, humanize.SIWithDigits(float64(goodput), 1, "bit/s"), time.Duration(remainingSeconds)*time.Second)
}

// formatEnum turns PEER_ABSENT into "peer absent".
func formatEnum(value fmt.Stringer) string {
	return strings.ToLower(strings.ReplaceAll(value.String(), "_", " "))
}
