package core

import (
	"cmp"
	"time"

	"github.com/galewright/galewright/internal/server/replication/schema"
)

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
	// address is that of the latest announcement.
	address string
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

// acceptProcess reports whether envelope may be processed. Of two running processes with one ID, all nodes use the one
// with the newer disk, and then the later start. The other is ignored only while that one is heard,
// so a clock that stepped back costs peerTimeout.
func (c *Core) acceptProcess(sender uint64, envelope *schema.Envelope) bool {
	p := c.getPeer(sender)
	if announcement := envelope.Announcement; announcement != nil {
		if p.duplicates.nonceReceived(announcement.Nonce, c.now) {
			c.config.Logger.Error("two running signaling nodes have one ID; stop one and give it an ID of its own",
				"id", sender, "addresses", []string{p.duplicates.address, announcement.Address})
		}
		p.duplicates.address = announcement.Address
	}
	order := cmp.Or(cmp.Compare(envelope.DiskCreatedAtMs, p.diskCreatedAtMs), cmp.Compare(envelope.StartedAtMs, p.startedAtMs))
	if order < 0 && c.now < p.lastReceived+peerTimeout {
		c.sendLineages(sender, envelope.Announcement.GetAddress())
		return false
	}
	p.startedAtMs, p.diskCreatedAtMs = envelope.StartedAtMs, envelope.DiskCreatedAtMs
	return true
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
