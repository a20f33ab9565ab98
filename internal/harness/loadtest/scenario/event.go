package scenario

import (
	"slices"
	"strings"
	"time"
)

// Kind is the kind of an event.
type Kind string

// The event kinds.
const (
	LinkDown      Kind = "link_down"
	LinkSet       Kind = "link_set"
	LinkReaddress Kind = "link_readdress"
	LinkMove      Kind = "link_move"
	PeerCrash     Kind = "peer_crash"
	PeerPause     Kind = "peer_pause"
	PeerSet       Kind = "peer_set"
	PeerFileEdit  Kind = "peer_file_edit"
	PeerAction    Kind = "peer_action"
	NodeCrash     Kind = "node_crash"
	NodePause     Kind = "node_pause"
	NodeLoss      Kind = "node_loss"
	NodeDelay     Kind = "node_delay"
	NodeKill      Kind = "node_kill"
	NodeDrain     Kind = "node_drain"
)

// isLinkEvent reports whether the kind acts on link instances.
func (k Kind) isLinkEvent() bool { return strings.HasPrefix(string(k), "link_") }

// isPeerEvent reports whether the kind acts on peers.
func (k Kind) isPeerEvent() bool { return strings.HasPrefix(string(k), "peer_") }

// IsNodeEvent reports whether the kind acts on nodes.
func (k Kind) IsNodeEvent() bool { return strings.HasPrefix(string(k), "node_") }

// isInstant reports whether the kind has no duration.
func (k Kind) isInstant() bool { return k == LinkReaddress || k == PeerFileEdit || k == PeerAction }

// Side is one peer of a session. See [GetParticipantSide] for the further experts of a group call.
type Side string

// The sides of a session.
const (
	Field  Side = "field"
	Expert Side = "expert"
)

// Action is the user action of a [PeerAction] event.
type Action string

// The user actions.
const (
	PauseVideo     Action = "pause_video"
	ResumeVideo    Action = "resume_video"
	Mute           Action = "mute"
	Unmute         Action = "unmute"
	SendFile       Action = "send_file"
	PauseTransfer  Action = "pause_transfer"
	ResumeTransfer Action = "resume_transfer"
	CancelTransfer Action = "cancel_transfer"
	Leave          Action = "leave"
	Open           Action = "open"
	// Remove is an operator's removal of an expert from a group call.
	Remove Action = "remove"
)

// Role is the role of the nodes that a node event acts on.
type Role string

// The node roles.
const (
	RoleSignaling Role = "signaling"
	RoleRelay     Role = "relay"
	RoleRegistry  Role = "registry"
	RoleSFU       Role = "sfu"
	RoleAll       Role = "all"
	// RoleStorage is the bucket of the SFUs. RoleAll does not include it.
	RoleStorage Role = "storage"
)

// Disk is what a signaling node finds when it starts after a [NodeCrash].
type Disk string

// The states of a disk.
const (
	DiskKept  Disk = "kept"
	DiskEmpty Disk = "empty"
	// DiskOld is a copy from time 0.
	DiskOld Disk = "old"
)

// Event is one entry of the events list. Only the fields of its Kind are set.
type Event struct {
	// Index is the position in the events list.
	Index       int
	Kind        Kind
	At          time.Duration
	Spread      time.Duration
	RepeatCount int
	Period      time.Duration
	// ForSeconds is nil if the event is instant or lasts until the end.
	ForSeconds Distribution

	// Target and Side select the sites and peers of a link or peer event.
	Target string
	Side   Side
	// ExpertNumber, if not 0, selects one expert of each session.
	ExpertNumber int
	// LinkName is empty if a link event acts on all links of the side.
	LinkName string
	// Blocked holds, per [Direction], the paths that a [LinkDown] event drops.
	Blocked [2]Path

	// Region is the destination of a [LinkMove] event. If not 0, it limits the candidates of a node event.
	Region int

	Action    Action
	SizeBytes Distribution

	// Role, Share and Pick select the nodes of a node event; see [Plan.PickNodes].
	Role  Role
	Share float64
	Pick  Pick
	// TowardPeers is false if a [NodeLoss] event acts toward the other nodes.
	TowardPeers bool
	Loss        float64
	// Delay is what a [NodeDelay] event adds to each packet between the nodes and a peer.
	Delay time.Duration
	Disk  Disk

	linkValues override[Link]
	peerValues override[PeerState]
}

const (
	maxRepeatCount = 100_000
	// maxClockOffsetSeconds is about 100 years.
	maxClockOffsetSeconds = 3.2e9
)

func (p *parser) readEvent(v value) Event {
	o := v.readObject()
	defer o.checkKeys()
	event := Event{Kind: readEnum(o.getRequired("kind"), LinkDown, LinkSet, LinkReaddress, LinkMove,
		PeerCrash, PeerPause, PeerSet, PeerFileEdit, PeerAction, NodeCrash, NodePause, NodeLoss, NodeDelay, NodeKill, NodeDrain)}
	// Which other keys are known depends on the kind.
	o.checkMissingKeys()
	p.readTiming(o, &event)
	if event.Kind.IsNodeEvent() {
		p.readNodeKeys(o, &event)
		return event
	}
	event.Target = p.readSetName(o.getRequired("target"))
	event.Side = readEnum(o.getOrDefault("side", string(Field)), Field, Expert)
	if event.Side == Expert {
		event.ExpertNumber = o.getOptional("expert").readInteger(1, maxExpertCount)
	}
	if event.Kind.isLinkEvent() {
		event.LinkName = p.readEventLink(o.getOptional("link"), event.Side)
	}
	switch event.Kind {
	case LinkDown:
		event.Blocked = readBlockedPaths(o)
	case LinkSet:
		event.linkValues = readLinkValues(o.getRequired("values").readObject())
	case LinkMove:
		event.Region = p.readRegionNumber(o.getRequired("region"))
		if event.Side != Field {
			v.failf("only a field link can move")
		}
	case PeerSet:
		event.peerValues = readPeerValues(o.getRequired("values").readObject())
	case PeerAction:
		event.Action = readEnum(o.getRequired("action"), PauseVideo, ResumeVideo, Mute, Unmute,
			SendFile, PauseTransfer, ResumeTransfer, CancelTransfer, Leave, Open, Remove)
		if event.Action == Remove && (event.Side != Expert || !p.scenario.HasGroupCalls()) {
			v.failf("only an expert of a group call can be removed")
		}
		if event.Action == SendFile {
			event.SizeBytes = o.getRequired("size_bytes").readDistribution(0, maxSizeBytes)
		}
	}
	return event
}

func (p *parser) readTiming(o *object, event *Event) {
	event.At = convertSeconds(o.getRequired("at_s").readNumber(0, p.scenario.Duration.Seconds()))
	event.Spread = o.getOptional("spread_s").readSeconds()
	event.RepeatCount = o.getOrDefault("repeat", "1").readInteger(1, maxRepeatCount)
	getPeriod := o.getOptional
	if event.RepeatCount > 1 {
		getPeriod = o.getRequired
	}
	event.Period = getPeriod("every_s").readSeconds()
	if !event.Kind.isInstant() {
		event.ForSeconds = o.getOptional("for_s").readDistribution(0, maxSeconds)
	}
}

// readEventLink rejects a link that no group has on side: the event would do nothing.
func (p *parser) readEventLink(v value, side Side) string {
	name := p.readLinkName(v)
	hasLink := func(group Group) bool {
		if side == Expert {
			return slices.Contains(group.ExpertLinks, name)
		}
		return slices.Contains(group.FieldLinks, name)
	}
	if v.isPresent() && !slices.ContainsFunc(p.scenario.Groups, hasLink) {
		v.failf("no group has the link %q on the %s side", name, side)
	}
	return name
}

func readBlockedPaths(o *object) (blocked [2]Path) {
	paths := map[string]Path{"all": PathAll, "direct": PathDirect, "relay": PathRelay, "control": PathControl}
	path := paths[readEnum(o.getOrDefault("path", "all"), "all", "direct", "relay", "control")]
	selected := readEnum(o.getOrDefault("dir", "both"), "both", "up", "down")
	for direction, name := range directionNames {
		if selected == name || selected == "both" {
			blocked[direction] = path
		}
	}
	return blocked
}

func readPeerValues(o *object) override[PeerState] {
	defer o.checkKeys()
	readOffset := func(v value) time.Duration {
		return convertSeconds(v.readNumber(-maxClockOffsetSeconds, maxClockOffsetSeconds))
	}
	return slices.Concat(
		readProperty(o.getOptional("media"), value.readBool, func(s *PeerState, x bool) { s.Media = x }),
		readProperty(o.getOptional("clock_offset_s"), readOffset, func(s *PeerState, x time.Duration) { s.ClockOffset = x }),
		readProperty(o.getOptional("sync_ms"), value.readMilliseconds,
			func(s *PeerState, x time.Duration) { s.SyncDelay = x }),
		readProperty(o.getOptional("writable"), value.readBool, func(s *PeerState, x bool) { s.Writable = x }),
	)
}

func (p *parser) readNodeKeys(o *object, event *Event) {
	event.Role = readEnum(o.getRequired("role"), RoleSignaling, RoleRelay, RoleRegistry, RoleSFU, RoleAll, RoleStorage)
	switch {
	case (event.Role == RoleSFU || event.Role == RoleStorage) && p.scenario.Cluster.SFUCount == 0:
		o.failf("the cluster has no SFU")
	case event.Role == RoleStorage && event.Kind != NodeCrash:
		o.failf("only %s acts on the role storage", NodeCrash)
	case event.Role != RoleSFU && (event.Kind == NodeKill || event.Kind == NodeDrain):
		o.failf("%s acts only on the role sfu", event.Kind)
	}
	event.Region = p.readRegionNumber(o.getOptional("region"))
	event.Share = o.getRequired("share").readShare()
	event.Pick = readEnum(o.getOrDefault("pick", string(PickRandom)), PickRandom, PickBusiest, PickFirst)
	if event.Kind == NodeCrash {
		event.Disk = readEnum(o.getOrDefault("disk", string(DiskKept)), DiskKept, DiskEmpty, DiskOld)
	}
	if event.Kind == NodeDelay {
		event.Delay = o.getRequired("delay_ms").readMilliseconds()
	}
	if event.Kind == NodeLoss {
		event.TowardPeers = readEnum(o.getRequired("toward"), "peers", "nodes") == "peers"
		event.Loss = o.getRequired("loss").readShare()
	}
}

// ChangesDisk reports whether a [PeerSet] event makes a disk slow or unwritable.
func (e *Event) ChangesDisk() bool {
	state := PeerState{Writable: true}
	e.peerValues.apply(&state)
	return !state.Writable || state.SyncDelay > 0
}
