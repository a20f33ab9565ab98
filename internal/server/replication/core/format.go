package core

import (
	"fmt"
	"slices"

	"github.com/galewright/galewright/internal/server/replication/schema"
)

// The format version covers messages, records and the meaning of commands. A cluster stays at its version
// until all members support a later one. One node then raises it, and every envelope spreads it. A node
// ignores versions that it does not support, so it never receives a command that it cannot apply.
const (
	// MinFormatVersion is the earliest version in which this release takes part. It opens earlier disks too.
	MinFormatVersion = 2
	// MaxFormatVersion is the latest version that this release supports.
	MaxFormatVersion = 5
)

// claimDisk checks the disk's identity or writes it, and continues at the disk's format version.
func (c *Core) claimDisk() error {
	c.diskCreatedAtMs = c.startedAtMs
	if stored := c.config.Disk.GetIdentity(); stored != nil {
		c.diskCreatedAtMs = stored.CreatedAtMs
	}
	switch stored, expected := c.config.Disk.GetIdentity(), c.buildIdentity(); {
	case stored == nil:
		c.config.Disk.SetIdentity(expected)
	case stored.Format.GetVersion() > c.config.MaxFormatVersion:
		return fmt.Errorf(
			"replication: a later release wrote the data directory: its format is %d, expected at most %d",
			stored.Format.Version, c.config.MaxFormatVersion,
		)
	case stored.Node != c.id || stored.Cluster != expected.Cluster ||
		stored.Format.GetShardCount() != c.format.ShardCount:
		return fmt.Errorf("replication: the data directory belongs to %s, but the configuration is %s",
			describeIdentity(stored), describeIdentity(expected))
	default:
		c.format.Version = max(c.format.Version, stored.Format.Version)
	}
	c.publishFormat()
	return nil
}

func (c *Core) buildIdentity() *schema.Identity {
	return &schema.Identity{Format: c.format, Node: c.id, Cluster: c.config.ClusterID, CreatedAtMs: c.diskCreatedAtMs}
}

func describeIdentity(identity *schema.Identity) string {
	return fmt.Sprintf("node %d of cluster %q (%d shards, format %d)",
		identity.Node, identity.Cluster, identity.Format.GetShardCount(), identity.Format.GetVersion())
}

// upgradeDisk makes releases without the current format refuse the disk. A disk below MinFormatVersion changes
// only when a replica starts, so a node that never found a quorum can still return to its previous release.
func (c *Core) upgradeDisk() {
	if c.config.Disk.GetIdentity().Format.GetVersion() < c.format.Version {
		c.config.Disk.SetIdentity(c.buildIdentity())
		c.config.Logger.Info("data directory upgraded", "format", c.format.Version)
	}
}

// raiseFormat makes the format version at least version. The disk records it no later than any entry that needs it.
func (c *Core) raiseFormat(version uint32) {
	if version > c.format.Version {
		c.format = &schema.Format{Version: version, ShardCount: c.format.ShardCount}
		c.upgradeDisk()
		c.publishFormat()
	}
}

func (c *Core) publishFormat() {
	if c.config.OnFormat != nil {
		c.config.OnFormat(c.format.Version)
	}
}

// raiseToCommonFormat starts the latest version that all members support. The member list must be
// current, which holds at bootstrap and on the leader of the topology group.
func (c *Core) raiseToCommonFormat() {
	version := c.config.MaxFormatVersion
	for _, member := range c.topology.Members {
		if member.Id != c.id {
			version = min(version, c.getPeer(member.Id).maxFormatVersion)
		}
	}
	c.raiseFormat(version)
}

// maintainFormat runs periodically. A member that is down may return with its previous release, so it blocks a raise.
func (c *Core) maintainFormat() {
	isSilent := func(member *schema.Member) bool { return !c.isHeard(member.Id) }
	if c.format.Version < c.config.MaxFormatVersion && c.getTopologyGroup().leadership != nil &&
		!slices.ContainsFunc(c.topology.Members, isSilent) {
		c.raiseToCommonFormat()
	}
}

// acceptFormat reports whether this node and the sender of envelope each support the other's version.
func (c *Core) acceptFormat(sender *peer, envelope *schema.Envelope) bool {
	version := envelope.Format.GetVersion()
	sender.maxFormatVersion = max(version, envelope.MaxFormatVersion)
	return envelope.Format.GetShardCount() == c.format.ShardCount && version >= MinFormatVersion &&
		version <= c.config.MaxFormatVersion && sender.maxFormatVersion >= c.format.Version
}

// listOutdated returns the members whose latest process lacks a format version that this node supports.
func (c *Core) listOutdated() []NodeID {
	var ids []NodeID
	for _, member := range c.topology.Members {
		if version := c.getPeer(member.Id).maxFormatVersion; version != 0 && version < c.config.MaxFormatVersion {
			ids = append(ids, NodeID(member.Id))
		}
	}
	return ids
}
