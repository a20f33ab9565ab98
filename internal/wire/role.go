package wire

// A Role combines five independent duties. Code asks for the duty that it depends on, and only this file maps roles to duties.

// IsOfferer reports whether the peer makes the offer of each path, and holds the path's relay allocation.
func (r Role) IsOfferer() bool { return r == Role_EXPERT }

// ControlsRecovery reports whether the peer climbs the recovery ladder and maintains the set of paths.
func (r Role) ControlsRecovery() bool { return r == Role_EXPERT }

// IsMobile reports whether the peer's uplinks are expected to be the bottleneck, to fail and to change their addresses.
func (r Role) IsMobile() bool { return r == Role_FIELD }

// SendsVideo reports whether the peer is the source of the session's video.
func (r Role) SendsVideo() bool { return r == Role_FIELD }

// ReceivesVideo reports whether the peer decodes the session's video, and so observes its freezes first.
func (r Role) ReceivesVideo() bool { return r == Role_EXPERT }
