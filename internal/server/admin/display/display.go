package display

import (
	"cmp"
	"io"
	"strings"
	"time"

	"github.com/dustin/go-humanize"

	"github.com/galewright/galewright/internal/server/admin/api"
)

// WriteToken prints only the token, for use in a shell substitution.
func WriteToken(output io.Writer, token api.Token) error {
	return writeTable(output, func(t *table) { t.addRow(token.Token) })
}

// WriteCreatedSession prints what both peers need to connect.
func WriteCreatedSession(output io.Writer, created api.CreatedSession) error {
	return writeTable(output, func(t *table) {
		t.addRow("session", created.Session.ID)
		t.addRow("URLs", strings.Join(created.URLs, ","))
		t.addRow("field token", created.FieldToken.Token)
		t.addRow("expert token", created.ExpertToken.Token)
		t.addRow("tokens expire", created.FieldToken.ExpiresAt)
	})
}

// WriteSessions prints one row per session.
func WriteSessions(output io.Writer, page api.SessionPage) error {
	return writeTable(output, func(t *table) { t.addSessions(page.Sessions...) })
}

// WriteAttempts prints one row per attempt.
func WriteAttempts(output io.Writer, list api.AttemptList) error {
	return writeTable(output, func(t *table) { t.addAttempts(list.Attempts) })
}

// WriteFreezes prints one row per freeze.
func WriteFreezes(output io.Writer, list api.FreezeList) error {
	return writeTable(output, func(t *table) { t.addFreezes(list) })
}

// WriteBackupManifest describes a backup.
func WriteBackupManifest(output io.Writer, manifest api.BackupManifest) error {
	return writeTable(output, func(t *table) {
		t.addHeader("CLUSTER SHARDS BACKED_UP")
		t.addRow(manifest.ClusterID, manifest.ShardCount, manifest.StartedAt)
	})
}

// WriteTransfers prints one row per transfer.
func WriteTransfers(output io.Writer, list api.TransferList) error {
	return writeTable(output, func(t *table) { t.addTransfers(list.Transfers) })
}

// WriteSession prints every part of a session.
func WriteSession(output io.Writer, session api.Session) error {
	return writeTable(output, func(t *table) {
		t.addSessions(session.SessionSummary)
		t.addHeader("PEER REACHABLE STATUS REASON VIDEO_PAUSED MUTED")
		for _, peer := range session.Peers {
			t.addRow(peer.Role, peer.Reachable, peer.Status, peer.Reason, peer.VideoPaused, peer.Muted)
		}
		t.addHeader("PATH KIND RELAY IN_USE ACTIVE RETIRED RELAY_DOWN")
		for _, path := range session.Paths {
			t.addRow(path.ID, path.Kind, path.Relay, path.InUse, path.Active, path.Retired, path.RelayDown)
		}
		t.addFreezes(session.FreezeList)
		t.addAttempts(session.Attempts)
		t.addTransfers(session.Transfers)
	})
}

func (t *table) addSessions(sessions ...api.SessionSummary) {
	t.addHeader("SESSION STATUS REASON EPOCH STEP PATH CREATED FREEZES LATEST_FREEZE FIELD_SUBJECT EXPERT_SUBJECT " +
		"LONGEST_FREEZE TOTAL_FREEZE SITE")
	for _, session := range sessions {
		t.addRow(session.ID, session.Status, session.Reason, session.Epoch, formatStep(session.Epoch, session.Step),
			session.PathKind, session.CreatedAt, session.FreezeCount, formatFreezeDuration(session.LatestFreeze),
			session.FieldSubject, session.ExpertSubject, time.Duration(session.LongestFreezeMs)*time.Millisecond,
			time.Duration(session.FrozenMs)*time.Millisecond, session.Site)
	}
}

// formatStep names the first attempt, which the API counts as a rejoin, a join.
func formatStep(epoch uint64, step string) string {
	if epoch == 1 {
		return "join"
	}
	return step
}

func (t *table) addFreezes(list api.FreezeList) {
	t.addHeader("FREEZE_STARTED DURATION OUTCOME CAUSE ROUTE_BEFORE ROUTE_AFTER EXPLANATION")
	for _, freeze := range list.Freezes {
		t.addRow(freeze.StartedAt, formatFreezeDuration(freeze), freeze.Outcome, freeze.Cause,
			formatRoute(freeze.RouteBefore), formatRoute(freeze.RouteAfter), freeze.Explanation)
	}
	if len(list.Absences) > 0 {
		t.addHeader("EXPERT_ABSENT_FROM DURATION")
	}
	for _, absence := range list.Absences {
		t.addRow(absence.StartedAt, time.Duration(absence.DurationMs)*time.Millisecond)
	}
}

func formatFreezeDuration(freeze api.Freeze) string {
	switch text := (time.Duration(freeze.DurationMs) * time.Millisecond).String(); {
	case freeze.StartedAt.IsZero():
		return ""
	case freeze.Estimated || freeze.Approximate:
		return "~" + text
	default:
		return text
	}
}

func formatRoute(route api.FreezeRoute) string {
	if route.FieldUplink == "" && route.ExpertUplink == "" {
		return route.PathKind
	}
	return route.PathKind + ":" + cmp.Or(route.FieldUplink, "?") + ">" + cmp.Or(route.ExpertUplink, "?")
}

func (t *table) addAttempts(attempts []api.Attempt) {
	t.addHeader("EPOCH STARTED STEP OUTCOME DURATION REQUESTER REASON EVIDENCE")
	for _, attempt := range attempts {
		duration := ""
		if !attempt.EndedAt.IsZero() {
			duration = attempt.EndedAt.Sub(attempt.StartedAt).String()
		}
		t.addRow(attempt.Epoch, attempt.StartedAt, formatStep(attempt.Epoch, attempt.Step), attempt.Outcome, duration,
			attempt.Requester, attempt.Reason, attempt.Evidence)
	}
}

func (t *table) addTransfers(transfers []api.Transfer) {
	t.addHeader("TRANSFER SENDER STATE SAVED SIZE NAME FAILURE")
	for _, transfer := range transfers {
		if transfer.Paused {
			transfer.State = "paused"
		}
		t.addRow(transfer.ID, transfer.Sender, transfer.State,
			humanize.Bytes(transfer.SavedBytes), humanize.Bytes(transfer.SizeBytes), transfer.Name, transfer.Failure)
	}
}

// WriteCluster prints the signaling nodes, the shards and the relays.
func WriteCluster(output io.Writer, cluster api.Cluster) error {
	return writeTable(output, func(t *table) {
		t.addHeader("CLUSTER ANSWERING_NODE READY BALANCED FORMAT")
		t.addRow(cluster.ID, cluster.Node, cluster.Ready, cluster.Balanced, cluster.FormatVersion)
		t.addHeader("NODE ADDRESS ZONE REACHABLE LEAVING LEADERS REPLICAS SOCKETS READY DRAINING DUPLICATED REGION " +
			"OUTDATED CAUSE")
		for _, node := range cluster.Nodes {
			t.addRow(
				node.ID, node.Address, node.Zone, node.Reachable, node.Leaving, node.LeaderCount, node.ReplicaCount,
				node.SocketCount, node.Ready, node.Draining, node.Duplicated, node.Region, node.Outdated, describeNodeFault(node),
			)
		}
		t.addHeader("SHARD LEADER TERM VOTERS LEARNERS SESSIONS")
		for _, shard := range cluster.Shards {
			var sessionCount any = "unavailable"
			if shard.SessionCount != nil {
				sessionCount = *shard.SessionCount
			}
			t.addRow(shard.ID, shard.Leader, shard.Term, shard.Voters, shard.Learners, sessionCount)
		}
		t.addHeader("RELAY STATE ACTIVE_PATHS STANDBY_PATHS ALLOCATIONS EGRESS EGRESS_LIMIT ZONE DUPLICATE_AT REGION")
		for _, relay := range cluster.Relays {
			t.addRow(relay.ID, relay.State, relay.ActivePathCount, relay.StandbyPathCount, relay.AllocationCount,
				formatBitrate(relay.EgressBps), formatBitrate(relay.EgressLimitBps), relay.Zone, relay.DuplicateAddress,
				relay.Region)
		}
		t.addSFUs(cluster.SFUs)
		if len(cluster.RegionProblems) > 0 {
			t.addHeader("REGION_PROBLEM")
		}
		for _, problem := range cluster.RegionProblems {
			t.addRow(problem)
		}
	})
}

func formatBitrate(bitsPerSecond int64) string {
	return humanize.SIWithDigits(float64(bitsPerSecond), 1, "bit/s")
}

func describeNodeFault(node api.SignalingNode) string {
	if node.NotReadyCause == "" && node.Degraded {
		return "peers find the node lossy or slow"
	}
	return node.NotReadyCause
}
