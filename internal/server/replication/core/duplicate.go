package core

import "time"

const (
	// duplicateSwitchCount is the number of returns to the previous process that show two to be running.
	// A restart makes none, and its delayed packets a few.
	duplicateSwitchCount = 10
	// duplicateTimeout is the longest time between two of them.
	duplicateTimeout = 2 * time.Second
)

// duplicateDetector notices that the announcements of one node ID alternate between two processes.
type duplicateDetector struct {
	nonce, previousNonce uint64
	switchCount          int
	switchedAt           time.Duration
}

// nonceReceived reports whether this announcement is the first to prove a duplicate.
func (d *duplicateDetector) nonceReceived(nonce uint64, now time.Duration) bool {
	if nonce == d.nonce {
		return false
	}
	if d.switchCount++; nonce != d.previousNonce || now-d.switchedAt >= duplicateTimeout {
		d.switchCount = 0
	}
	d.nonce, d.previousNonce, d.switchedAt = nonce, d.nonce, now
	return d.switchCount == duplicateSwitchCount
}

func (c *Core) listDuplicates() []NodeID {
	var ids []NodeID
	for _, member := range c.topology.Members {
		d := &c.getPeer(member.Id).duplicates
		if d.switchCount >= duplicateSwitchCount && c.now-d.switchedAt < duplicateTimeout {
			ids = append(ids, NodeID(member.Id))
		}
	}
	return ids
}
