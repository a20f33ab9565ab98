package history

import (
	"bufio"
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"io"
)

const (
	// FormatVersion changes whenever an older reader would misread a file.
	FormatVersion = 1
	// maxLineBytes limits one session's line. An hour of video and files takes about 20 MB.
	maxLineBytes = 1 << 30
)

// ErrInvalid reports a history that is malformed, inconsistent or incomplete.
var ErrInvalid = errors.New("history: invalid history")

// line is one line of a file: the version and the run, then each session, then the summary.
type line struct {
	Version int      `json:"version,omitempty"`
	Run     *Run     `json:"run,omitempty"`
	Session *Session `json:"session,omitempty"`
	Summary *Summary `json:"summary,omitempty"`
}

// WriteRun writes the first line of a history file.
func WriteRun(output io.Writer, run *Run) error {
	return json.NewEncoder(output).Encode(line{Version: FormatVersion, Run: run})
}

// WriteSession writes one session's line. The order of sessions does not matter,
// so the output of several workers can be concatenated.
func WriteSession(output io.Writer, session *Session) error {
	return json.NewEncoder(output).Encode(line{Session: session})
}

// WriteSummary writes the last line of a history file.
func WriteSummary(output io.Writer, summary *Summary) error {
	return json.NewEncoder(output).Encode(line{Summary: summary})
}

// Read passes each session of a history file to visit, holding one at a time. It
// fails unless the file has every session of the run and ends with the summary.
func Read(input io.Reader, visit func(*Run, *Session) error) (*Run, *Summary, error) {
	scanner := bufio.NewScanner(input)
	scanner.Buffer(nil, maxLineBytes)
	state := reader{visit: visit, sessionIDs: map[string]bool{}}
	for lineNumber := 1; scanner.Scan(); lineNumber++ {
		text := bytes.TrimSpace(bytes.TrimPrefix(scanner.Bytes(), []byte("\ufeff")))
		if len(text) == 0 {
			continue
		}
		if err := state.readLine(text); err != nil {
			return nil, nil, fmt.Errorf("%w: line %d: %w", ErrInvalid, lineNumber, err)
		}
	}
	switch {
	case scanner.Err() != nil:
		return nil, nil, fmt.Errorf("history: reading lines of at most %d bytes: %w", maxLineBytes, scanner.Err())
	case state.run == nil:
		return nil, nil, fmt.Errorf("%w: the file is empty", ErrInvalid)
	case len(state.sessionIDs) != state.run.SessionCount:
		return nil, nil, fmt.Errorf("%w: the file has %d sessions, expected %d",
			ErrInvalid, len(state.sessionIDs), state.run.SessionCount)
	case state.summary == nil:
		return nil, nil, fmt.Errorf("%w: the file is truncated: it has no summary line", ErrInvalid)
	}
	return state.run, state.summary, nil
}

type reader struct {
	visit      func(*Run, *Session) error
	run        *Run
	summary    *Summary
	sessionIDs map[string]bool
}

func (r *reader) readLine(text []byte) error {
	var parsed line
	if err := json.Unmarshal(text, &parsed); err != nil {
		return err
	}
	switch {
	case r.summary != nil:
		return errors.New("content follows the summary")
	case r.run == nil && (parsed.Run == nil || parsed.Version != FormatVersion):
		return fmt.Errorf("expected a run with format version %d, found version %d", FormatVersion, parsed.Version)
	case r.run == nil:
		r.run = parsed.Run
		return r.run.validate()
	case parsed.Summary != nil:
		r.summary = parsed.Summary
		return nil
	case parsed.Session == nil:
		return errors.New("expected a session or the summary")
	case r.sessionIDs[parsed.Session.ID]:
		return fmt.Errorf("duplicate session %q", parsed.Session.ID)
	}
	r.sessionIDs[parsed.Session.ID] = true
	if err := parsed.Session.validateLegs(); err != nil {
		return fmt.Errorf("session %q: %w", parsed.Session.ID, err)
	}
	return r.visit(r.run, parsed.Session)
}
