// Package trace reads link capacity traces in the Mahimahi format: one time in
// milliseconds per line, at which [OpportunityBytes] may pass.
package trace

import (
	"bufio"
	"bytes"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"time"

	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"
)

// OpportunityBytes is the number of bytes that may pass at each line's time.
const OpportunityBytes = 1500

// maxLineCount limits a trace to 200 MB of memory, or 10 minutes at 1 Gbit/s.
const maxLineCount = 50_000_000

// Trace is an endless sequence of delivery opportunities, indexed from 0: the
// lines of a file, repeated with the last line's time as the period.
type Trace struct{ milliseconds []uint32 }

// Library holds traces by file name.
type Library map[string]*Trace

// Files holds the content of trace files by name.
type Files map[string][]byte

// ReadFiles reads the named trace files from directory.
func ReadFiles(directory string, names []string) (files Files, err error) {
	if len(names) > 0 && directory == "" {
		return nil, fmt.Errorf("the scenario uses the trace %q, but no trace directory is given", names[0])
	}
	files = Files{}
	for _, name := range names {
		if files[name], err = os.ReadFile(filepath.Join(directory, name)); err != nil {
			return nil, err
		}
	}
	return files, nil
}

// Parse parses every file.
func (f Files) Parse() (library Library, err error) {
	library = Library{}
	for name, content := range f {
		if library[name], err = Parse(bytes.NewReader(content)); err != nil {
			return nil, fmt.Errorf("trace %s: %w", name, err)
		}
	}
	return library, nil
}

// Load reads and parses the named trace files from directory.
func Load(directory string, names []string) (Library, error) {
	files, err := ReadFiles(directory, names)
	if err != nil {
		return nil, err
	}
	return files.Parse()
}

// Parse reads one trace. It ignores blank lines.
func Parse(reader io.Reader) (*Trace, error) {
	var trace Trace
	var previous uint64
	scanner := bufio.NewScanner(transform.NewReader(reader, unicode.BOMOverride(transform.Nop)))
	for lineNumber := 1; scanner.Scan(); lineNumber++ {
		if lineNumber > maxLineCount {
			return nil, fmt.Errorf("exceeds the limit of %d lines", maxLineCount)
		}
		line := strings.TrimSpace(scanner.Text())
		if line == "" {
			continue
		}
		current, err := strconv.ParseUint(line, 10, 32)
		if err != nil || current < previous {
			return nil, fmt.Errorf("line %d: expected a 32-bit integer time of at least %d ms, found %.40q",
				lineNumber, previous, line)
		}
		trace.milliseconds = append(trace.milliseconds, uint32(current))
		previous = current
	}
	if err := scanner.Err(); err != nil {
		return nil, err
	}
	if previous == 0 {
		return nil, errors.New("expected a last line with a time above 0 ms")
	}
	return &trace, nil
}

func (t *Trace) getPeriodMilliseconds() int64 { return int64(t.milliseconds[len(t.milliseconds)-1]) }

// GetPeriod returns the length of one loop.
func (t *Trace) GetPeriod() time.Duration {
	return time.Duration(t.getPeriodMilliseconds()) * time.Millisecond
}

// GetOffset returns the position that is share of the way through one loop.
func (t *Trace) GetOffset(share float64) time.Duration {
	return time.Duration(share * float64(t.GetPeriod()))
}

// CountBefore returns the number of opportunities before position, which is also
// the index of the first one at or after it.
func (t *Trace) CountBefore(position time.Duration) int64 {
	if position <= 0 {
		return 0
	}
	lastMillisecond, period := int64((position-1)/time.Millisecond), t.getPeriodMilliseconds()
	index, _ := slices.BinarySearch(t.milliseconds, uint32(lastMillisecond%period)+1)
	return lastMillisecond/period*int64(len(t.milliseconds)) + int64(index)
}

// GetPosition returns the time of the opportunity with the given index.
func (t *Trace) GetPosition(index int64) time.Duration {
	count := int64(len(t.milliseconds))
	return time.Duration(index/count)*t.GetPeriod() + time.Duration(t.milliseconds[index%count])*time.Millisecond
}
