package mutation_test

// mutation is a defect that the checker must report as a violation of invariant.
type mutation struct {
	name      string
	invariant int
	edits     []edit
}

// edit replaces the only occurrence of original in a file, whose path is relative to the module root.
type edit struct{ path, original, replacement string }

var waitCreatesPath = mutation{"a wait creates a path", 3, []edit{{"internal/server/registry/attempt.go",
	"if begin.Step != wire.Step_WAIT {",
	"if begin.Step == wire.Step_WAIT { m.putPathInUse(wire.PathKind_DIRECT, 0, command) } else {"}}}

var mutations = []mutation{
	{"chunks are acknowledged without fsync", 1, []edit{{"internal/peer/storage/chunkstore/file.go",
		"if err := f.partial.Sync(); err != nil {", "if err := error(nil); err != nil {"}}},
	{"the registry keeps only the newest ranges", 1, []edit{{"internal/server/registry/transfer.go",
		"saved := previous.Union(change.Saved)", "previous = nil; saved := previous.Union(change.Saved)"}}},
	{"the file digest is not verified", 2, []edit{{"internal/peer/storage/chunkstore/file.go",
		"if !bytes.Equal(hash.Sum(nil), f.info.Digest) {", "if bytes.Equal(nil, f.info.Digest) {"}}},
	{"an attempt begins without comparing epochs", 3, []edit{{"internal/server/registry/precondition.go",
		"if !isCurrent {", "if !isCurrent && false {"}}},
	waitCreatesPath,
	{"the expert decodes frames of older epochs", 3, []edit{{"internal/peer/engine/grants.go",
		"epoch == e.authority.GetEpoch()", "epoch <= e.authority.GetEpoch()"}}},
	{"an attempt completes without evidence", 4, []edit{{"internal/peer/engine/recovery.go",
		"e.recovery.GetRecoveredPath(); path != 0",
		"cmp.Or(e.recovery.GetRecoveredPath(), wire.PathID(observed.Grant.ActivePath)); " +
			"path != 0 && observed.Grant.Outcome == wire.Outcome_OPEN"}}},
	{"heartbeats count as video", 5, []edit{{"internal/peer/engine/health/monitor.go",
		"m.heartbeat.record(now,", "m.video.record(now, VideoTimeout); m.heartbeat.record(now,"}}},
	{"a long outage is never degraded", 5, []edit{{"internal/peer/engine/recovery/machine.go",
		"return wire.Status_DEGRADED,", "return wire.Status_RECOVERING,"}}},
	{"the gateway drops a restarted peer's requests", 6, []edit{{"internal/server/signaling/gateway/forward.go",
		"if len(s.pending) == maxPendingRequestCount {",
		"if s.identity.Instance.StartCount > 1 { return nil } else if len(s.pending) == maxPendingRequestCount {"}}},
	{"a restart forgets offline actions", 7, []edit{{"internal/peer/engine/intent/intent.go",
		"pending: state.PendingActions,", ""}}},
	{"a paused transfer keeps sending", 7, []edit{{"internal/peer/engine/settings.go",
		"slices.Concat(local.PausedTransfers, remote.GetPausedTransfers())", "nil"}}},
}
