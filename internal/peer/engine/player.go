package engine

// SetPlayerStalled states whether the expert's player fails to present the decoded pictures.
// While it does, no frame is evidence of health, and both peers report PLAYER_STALLED.
func (e *Engine) SetPlayerStalled(isStalled bool) {
	e.sink.SetPlayerStalled(isStalled)
	e.control.RequestHeartbeat()
}
