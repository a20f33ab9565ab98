package wire

import "time"

// MaxSaveInterval limits Reply.DelayMs of an applied change of transfers, well within the goals for save gaps.
const MaxSaveInterval = 3 * time.Second

// IsSave reports whether the change only adds saved ranges.
func (c *TransferChange) IsSave() bool {
	return c.Offer == nil && c.State == TransferState_NO_TRANSFER_STATE
}
