package engine

import "github.com/galewright/galewright/internal/wire"

// SetPlayerStalled states whether the expert's player fails to present the decoded pictures.
// While it does, no frame is evidence of health, and both peers report PLAYER_STALLED.
func (e *Engine) SetPlayerStalled(isStalled bool) {
	e.sink.SetPlayerStalled(isStalled)
	e.control.RequestHeartbeat()
}

// AnnounceFeatures adds features that depend on the driver to those that this peer announces.
func (e *Engine) AnnounceFeatures(features wire.Features) { e.driverFeatures |= features }

// GetRemoteFeatures returns the features that the other peer's instance has announced.
func (e *Engine) GetRemoteFeatures() wire.Features { return e.plane.GetRemoteFeatures() }
