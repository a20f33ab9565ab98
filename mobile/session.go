package mobile

import (
	"context"
	"fmt"
	"slices"
	"strconv"
	"sync/atomic"

	"github.com/galewright/galewright/client"
)

// Session is one instance of one peer. Its methods are safe for concurrent use. Those that store a
// choice or a file wait for the disk, so do not call them on the main thread.
type Session struct {
	session *client.Session
	// uplinks is nil if the system lists them.
	uplinks atomic.Pointer[[]client.Uplink]
}

// Connect opens the session that the first token names. It waits for that token, but not for the signaling nodes.
func Connect(config *Config) (*Session, error) {
	converted, err := config.convert()
	if err != nil {
		return nil, fmt.Errorf("%w: %w", client.ErrInvalidConfig, err)
	}
	s := &Session{}
	if config.Uplinks != nil {
		s.uplinks.Store(config.Uplinks.copyUplinks())
		converted.ListUplinks = func() ([]client.Uplink, error) { return slices.Clone(*s.uplinks.Load()), nil }
	}
	if s.session, err = client.Connect(context.Background(), converted); err != nil {
		return nil, err
	}
	return s, nil
}

// GetRole returns "field" or "expert".
func (s *Session) GetRole() string { return formatName(s.session.GetRole()) }

// GetStatus returns the current status.
func (s *Session) GetStatus() *Status { return convertStatus(s.session.GetStatus()) }

// SetMuted stops or resumes this peer's audio.
func (s *Session) SetMuted(muted bool) error { return s.session.SetMuted(muted) }

// SetVideoPaused pauses or resumes video.
func (s *Session) SetVideoPaused(paused bool) error { return s.session.SetVideoPaused(paused) }

// SetInBackground states whether the technician's application is in the background. If the
// picture then stops, Status.InBackground tells the expert why. It stops nothing, and does not block.
func (s *Session) SetInBackground(inBackground bool) { s.session.SetInBackground(inBackground) }

// SendMessage queues a message. With latestValue, a newer one of the topic may replace it.
func (s *Session) SendMessage(topic string, payload []byte, latestValue bool) error {
	return s.session.SendMessage(client.Message{Topic: topic, Payload: payload, LatestValue: latestValue})
}

// SendFile returns the ID of the transfer once that is stored. The file must stay at path until the transfer ends,
// also across restarts. An urgent one goes ahead of other files and of video.
func (s *Session) SendFile(path, metadata string, urgent bool) (string, error) {
	source, err := client.NewFileSource(path)
	if err != nil {
		return "", err
	}
	source.Metadata, source.Urgent = metadata, urgent
	id, err := s.session.SendSource(source)
	return id.String(), err
}

// SetTransferPaused pauses or resumes a transfer.
func (s *Session) SetTransferPaused(transferID string, paused bool) error {
	id, err := parseTransferID(transferID)
	if err != nil {
		return err
	}
	return s.session.SetTransferPaused(id, paused)
}

// CancelTransfer ends a transfer, unless the receiver has already verified the whole file.
func (s *Session) CancelTransfer(transferID string) error {
	id, err := parseTransferID(transferID)
	if err != nil {
		return err
	}
	return s.session.CancelTransfer(id)
}

func parseTransferID(text string) (client.TransferID, error) {
	id, err := strconv.ParseUint(text, 10, 64)
	if err != nil {
		return 0, fmt.Errorf("the transfer ID is %q, expected a decimal number", text)
	}
	return client.TransferID(id), nil
}

// Leave ends the session for both peers, or in a group call for this participant. The status becomes "ended" once that is recorded.
func (s *Session) Leave() error { return s.session.Leave() }

// Close stops this instance without ending the session. No Listener may call it.
func (s *Session) Close() error { return s.session.Close() }
