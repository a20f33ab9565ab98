package filecopy

import (
	"cmp"
	"fmt"
	"io"
	"iter"
	"os"
	"strings"
	"time"

	"github.com/dustin/go-humanize"
	"golang.org/x/term"

	"github.com/galewright/galewright/client"
	"github.com/galewright/galewright/internal/wire"
)

const (
	// statusInterval is the period of the status line. Saved bytes advance about as often.
	statusInterval = time.Second
	// eraseLine moves a terminal's cursor to the start of the line and clears it.
	eraseLine = "\r\x1b[K"
)

// display rewrites the status line on a terminal, and otherwise appends each changed one.
type display struct {
	results, progress io.Writer
	isTerminal        bool

	printedAt     time.Time
	printedStatus client.Status
	printedLine   string
}

func newDisplay(results, progress io.Writer) *display {
	file, isFile := progress.(*os.File)
	return &display{results: results, progress: progress, isTerminal: isFile && term.IsTerminal(int(file.Fd()))}
}

func (d *display) printStatus(now time.Time, status client.Status, transfers iter.Seq[client.Progress], goodput client.Bitrate) {
	if status == d.printedStatus && now.Sub(d.printedAt) < statusInterval {
		return
	}
	line := formatStatus(status) + formatProgress(transfers, goodput)
	if d.isTerminal {
		fmt.Fprint(d.progress, eraseLine, line)
	} else if line != d.printedLine {
		fmt.Fprintln(d.progress, line)
	}
	d.printedAt, d.printedStatus, d.printedLine = now, status, line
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
		fmt.Fprintf(d.results, "failed %s: %q\n", file.Name, transfer.Failure)
	case transfer.State == client.TransferCancelled:
		fmt.Fprintf(d.results, "cancelled %s\n", file.Name)
	case transfer.Outgoing:
		fmt.Fprintf(d.results, "sent %s, %d bytes, SHA-256 %x\n", file.Name, file.Size, file.Digest)
	default:
		fmt.Fprintf(d.results, "received %s, %d bytes, SHA-256 %x\n", cmp.Or(transfer.Location, file.Name), file.Size, file.Digest)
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
	if status.Reason != client.ReasonFreshEvidence && status.Reason != wire.Reason_NO_REASON {
		text += " (" + formatEnum(status.Reason) + ")"
	}
	if status.Path != wire.PathKind_NO_PATH_KIND {
		text += ", " + formatEnum(status.Path)
	}
	return text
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
	return fmt.Sprintf("%s, %s, %s left", text, humanize.SIWithDigits(float64(goodput), 1, "bit/s"), time.Duration(remainingSeconds)*time.Second)
}

// formatEnum turns PEER_ABSENT into "peer absent".
func formatEnum(value fmt.Stringer) string {
	return strings.ToLower(strings.ReplaceAll(value.String(), "_", " "))
}
