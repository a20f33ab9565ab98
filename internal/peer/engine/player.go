package engine

import "github.com/galewright/galewright/internal/wire"

// AnnounceFeatures adds features that depend on the driver to those that this peer announces.
func (e *Engine) AnnounceFeatures(features wire.Features) { e.driverFeatures |= features }

// GetRemoteFeatures returns the features that the other peer's instance has announced.
func (e *Engine) GetRemoteFeatures() wire.Features { return e.plane.GetRemoteFeatures() }
