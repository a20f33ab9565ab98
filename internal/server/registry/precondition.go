package registry

import (
	"fmt"

	"github.com/galewright/galewright/internal/wire"
)

var (
	epochMismatch    = rejectAsStale("the request's epoch is not the current epoch")
	notAdmitted      = rejectAsStale("a new instance has not rejoined yet")
	sessionRecovered = rejectAsStale("the session has healed")
	pathNotFound     = rejectAsStale("the grant has no such path")
)

// CheckRequest returns the result that command would have now, without executing
// it. The changes inside a ChangeTransfers are checked on execution only.
func (s *Session) CheckRequest(command *PeerRequest, formatVersion uint32) Result {
	return s.checkRequest(command, format(formatVersion))
}

func (s *Session) checkRequest(command *PeerRequest, version format) Result {
	request := command.Request
	if !s.IsCurrentInstance(command.Role, command.InstanceId) {
		return instanceReplaced
	}
	if err := validateOperation(request, version.getRules()); err != nil {
		return rejectAsInvalid(err)
	}
	if s.HasEnded() && request.GetRecordFreezes() == nil {
		return sessionEnded
	}
	result := s.checkPrecondition(command.Role, request, version)
	switch {
	case result.Code != wire.Result_APPLIED || !request.NeedsAdmission():
		return result
	case !command.Admitted:
		return Result{Code: wire.Result_QUEUED}
	case command.Relay == nil && request.GetBeginAttempt().GetStep() != wire.Step_REJOIN:
		return Result{Code: wire.Result_RETRY_LATER, Message: "no relay has capacity"}
	}
	return applied
}

func (s *Session) checkPrecondition(role wire.Role, request *wire.Request, version format) Result {
	if begin := request.GetBeginAttempt(); begin != nil {
		return s.checkBeginAttempt(role, request, begin)
	}
	if request.Epoch != s.Grant.Epoch {
		return epochMismatch
	}
	switch operation := request.Operation.(type) {
	case *wire.Request_CompleteAttempt:
		return s.checkCompleteAttempt(role, operation.CompleteAttempt.GetPath(), version)
	case *wire.Request_AddPath:
		return s.checkAddPath(operation.AddPath, version)
	case *wire.Request_DropPath:
		return s.checkPathAccess(role, operation.DropPath.GetPath())
	case *wire.Request_SetIntent:
		return checkIntent(s.GetPeer(role), operation.SetIntent)
	case *wire.Request_RecordFreezes:
		return checkFreezes(role, operation.RecordFreezes, version)
	}
	return applied
}

func (s *Session) checkBeginAttempt(role wire.Role, request *wire.Request, begin *wire.BeginAttempt) Result {
	if request.Id < s.getParticipant(role).MinAttemptRequestId {
		return sessionRecovered
	}
	if begin.Step == wire.Step_REJOIN && begin.Evidence == wire.Evidence_NEW_INSTANCE {
		if s.IsAdmitted(role) {
			return rejectAsStale("the instance has rejoined already")
		}
		return applied
	}
	if s.Grant.Epoch == 0 || begin.Step != wire.Step_WAIT && !s.areBothAdmitted() {
		return notAdmitted
	}
	isCurrent := request.Epoch == s.Grant.Epoch && begin.ExpectedOutcome == s.Grant.Outcome ||
		request.NeedsAdmission() && s.hasOnlyWaitedSince(request.Epoch, begin.ExpectedOutcome)
	if !isCurrent {
		return rejectAsStale("the attempt is not in the expected epoch and state")
	}
	if begin.UsePath != 0 && s.Grant.FindPath(wire.PathID(begin.UsePath)).GetKind() != begin.Step.GetPathKind() {
		return pathNotFound
	}
	return applied
}

// hasOnlyWaitedSince reports whether the session has neither escalated nor
// recovered since the attempt of epoch was in the state seenOutcome.
func (s *Session) hasOnlyWaitedSince(epoch uint64, seenOutcome wire.Outcome) bool {
	if epoch > s.Grant.Epoch || s.EscalatedEpoch > epoch {
		return false
	}
	return s.RecoveredEpoch < epoch || s.RecoveredEpoch == epoch && seenOutcome == wire.Outcome_RECOVERED
}

func (s *Session) checkCompleteAttempt(role wire.Role, pathID uint32, version format) Result {
	if s.Grant.Outcome != wire.Outcome_OPEN {
		return rejectAsStale("the attempt has ended")
	}
	if path := s.Grant.FindPath(wire.PathID(pathID)); version.getRules().completesOnlyOnPathInUse && path != nil && !path.InUse {
		return rejectAsStale("the path is not in use")
	}
	if wire.PathID(pathID).IsFromTicket() && s.IsAdmitted(role) && !version.getRules().rejectsTicketPaths {
		return applied
	}
	return s.checkPathAccess(role, pathID)
}

func (s *Session) checkPathAccess(role wire.Role, pathID uint32) Result {
	if !s.IsAdmitted(role) {
		return notAdmitted
	}
	if s.Grant.FindPath(wire.PathID(pathID)) == nil {
		return pathNotFound
	}
	return applied
}

func (s *Session) checkAddPath(add *wire.AddPath, version format) Result {
	if add.GrantVersion != s.Grant.Version {
		return rejectAsStale("grant_version is not the version of the current grant")
	}
	if !s.areBothAdmitted() {
		return notAdmitted
	}
	if !s.Grant.AcceptsSparePath(add.Kind) || version.getRules().allowsOneSparePathPerKind && s.Grant.HasSparePath(add.Kind) {
		return rejectAsStale("the session has a spare path of that kind")
	}
	return applied
}

func checkIntent(peer *wire.Peer, intent *wire.Intent) Result {
	if intent.GetGeneration() > peer.Generation {
		return rejectAsInvalid(
			fmt.Errorf("intent generation %d exceeds instance generation %d", intent.Generation, peer.Generation),
		)
	}
	if !intent.IsNewerThan(peer.Intent) {
		return rejectAsStale("the registry has this intent or a newer one")
	}
	return applied
}
