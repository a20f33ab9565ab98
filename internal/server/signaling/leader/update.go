package leader

import (
	"cmp"
	"slices"

	"github.com/galewright/galewright/internal/server/signaling/nodewire"
	"github.com/galewright/galewright/internal/wire"
)

// earlierOutcomeSize is what a new instance gets unasked of the transfers
// that finished before it: about 70 of them, or 0.5 s at 128 kbit/s.
const earlierOutcomeSize = 8 << 10

// sendMissingChanges sends what the socket of forward lacks. If its role has
// asked for too much, it closes the socket instead and returns false.
func (s *session) sendMissingChanges(socket socketAddress, forward *nodewire.Forward) bool {
	if forward.KnownVersion >= s.state.Version {
		return true
	}
	role, now := forward.Socket.Role, s.shard.config.Clock.Now()
	work := &s.getBudgets(role).updates
	// A gateway repeats its attachment while a large update is on its way. If that was lost, a later report asks again.
	if p := s.getPeer(role); p.socket == socket && p.sentVersion > forward.KnownVersion && work.getDelay(now, repetitionBurst) > 0 {
		return true
	}
	if delay := work.getDelay(now, updateBurst); delay > 0 {
		s.sendMessage(socket, &wire.ServerMessage{Error: &wire.SocketError{
			Code: wire.ErrorCode_NODE_OVERLOADED, RetryAfterMs: nodewire.ToMilliseconds(delay + TickInterval),
			Message: "the peer is at its limit of session state per second",
		}})
		return false
	}
	update := s.shard.registry.BuildUpdate(s.state, forward.KnownVersion)
	if forward.KnownVersion == 0 {
		work.chargeWork(now, min(update.SizeVT(), maxOmissionWork))
		update.Transfers = s.omitEarlierOutcomes(update.Transfers, role, forward.UnfinishedTransfers)
	}
	work.chargeWork(now, update.SizeVT()+transferWork*len(s.state.Transfers))
	s.sendMessage(socket, &wire.ServerMessage{Update: update})
	return true
}

// omitEarlierOutcomes removes the transfers that finished before the instance
// of role registered, except those of listedIDs and the last that finished. Each sender's missing files, and the
// paths of failed or cancelled transfers, have their own earlierOutcomeSize, so that later files do not hide a failure.
func (s *session) omitEarlierOutcomes(transfers []*wire.Transfer, role wire.Role, listedIDs []uint64) []*wire.Transfer {
	oldestFirst := slices.SortedStableFunc(slices.Values(transfers), func(a, b *wire.Transfer) int {
		return cmp.Compare(a.Version, b.Version)
	})
	hasFailure, isMissing := map[string]bool{}, findMissingFiles(transfers)
	for _, transfer := range transfers {
		if transfer.State.IsTerminal() && transfer.State != wire.TransferState_TRANSFER_COMPLETED {
			hasFailure[transfer.File.GetPath()] = true
		}
	}
	type outcomeClass struct {
		hasFailure    bool
		missingSender wire.Role
	}
	isOmitted, sizeByClass := map[uint64]bool{}, map[outcomeClass]int{}
	for _, transfer := range slices.Backward(oldestFirst) {
		if s.state.PrecedesInstance(transfer, role) {
			class := outcomeClass{hasFailure: hasFailure[transfer.File.GetPath()]}
			if isMissing[transfer.Id] {
				class.missingSender = transfer.Sender
			}
			sizeByClass[class] += transfer.SizeVT()
			isOmitted[transfer.Id] = sizeByClass[class] > earlierOutcomeSize
		}
	}
	for _, id := range listedIDs {
		delete(isOmitted, id)
	}
	includeSuccessors(transfers, isOmitted)
	return slices.DeleteFunc(transfers, func(transfer *wire.Transfer) bool { return isOmitted[transfer.Id] })
}

// findMissingFiles marks each failed or cancelled transfer that none replaces, and whose content none has delivered.
func findMissingFiles(transfers []*wire.Transfer) map[uint64]bool {
	type content struct {
		sender       wire.Role
		path, digest string
	}
	getContent := func(transfer *wire.Transfer) content {
		return content{transfer.Sender, transfer.File.GetPath(), string(transfer.File.GetDigest())}
	}
	isMissing, failedByContent := map[uint64]bool{}, map[content][]uint64{}
	for _, transfer := range transfers {
		if transfer.State.IsTerminal() && transfer.State != wire.TransferState_TRANSFER_COMPLETED {
			isMissing[transfer.Id] = true
			failedByContent[getContent(transfer)] = append(failedByContent[getContent(transfer)], transfer.Id)
		}
	}
	if len(isMissing) == 0 {
		return nil
	}
	for _, transfer := range transfers {
		delete(isMissing, transfer.File.GetReplaces())
		if transfer.State == wire.TransferState_TRANSFER_COMPLETED {
			for _, id := range failedByContent[getContent(transfer)] {
				delete(isMissing, id)
			}
			delete(failedByContent, getContent(transfer))
		}
	}
	return isMissing
}

// includeSuccessors keeps the replacement or the completed repetition of each reported failure,
// without which its file would seem to be missing. transfers is in the order of the offers.
func includeSuccessors(transfers []*wire.Transfer, isOmitted map[uint64]bool) {
	isUnresolved, failedByContent := map[uint64]bool{}, map[[2]string]uint64{}
	for _, transfer := range transfers {
		content := [2]string{transfer.File.GetPath(), string(transfer.File.GetDigest())}
		isCompleted := transfer.State == wire.TransferState_TRANSFER_COMPLETED
		predecessors := []uint64{transfer.File.GetReplaces()}
		if isCompleted {
			predecessors = append(predecessors, failedByContent[content])
		}
		for _, id := range predecessors {
			if isUnresolved[id] {
				isUnresolved[id], isOmitted[transfer.Id] = false, false
			}
		}
		if transfer.State.IsTerminal() && !isCompleted && !isOmitted[transfer.Id] {
			isUnresolved[transfer.Id], failedByContent[content] = true, transfer.Id
		}
	}
}

// buildReplyUpdate returns the grant and the changes that have not been sent to the socket of r. After a
// lost delivery, or for a socket that a newer one has replaced, the gateway finds a gap and asks for the rest.
func (s *session) buildReplyUpdate(r *request, result wire.Result) *wire.Update {
	baseVersion := s.state.Version
	if recipient := s.getPeer(r.command.Role); recipient.socket == r.socket {
		baseVersion = recipient.sentVersion
	}
	if !result.IsFinal() && baseVersion >= s.state.Version {
		return nil
	}
	update := s.shard.registry.BuildUpdate(s.state, baseVersion)
	update.Grant = s.state.Grant
	if result == wire.Result_APPLIED && r.command.Request.GetChangeTransfers() != nil {
		update.Transfers = append(update.Transfers, s.listUnsentOutcomes(r)...)
	}
	return update
}

// listUnsentOutcomes returns the outcomes that no other update has, of the transfers that r names:
// those that finished before the instance registered, and the offers that the shard had no space for.
func (s *session) listUnsentOutcomes(r *request) (outcomes []*wire.Transfer) {
	isStored := map[uint64]bool{}
	for _, transfer := range s.listNamedTransfers(r.command.Request) {
		if isStored[transfer.Id] = true; s.state.PrecedesInstance(transfer, r.command.Role) {
			outcomes = append(outcomes, transfer)
		}
	}
	for _, change := range r.command.Request.GetChangeTransfers().Changes {
		if change.Offer != nil && !isStored[change.Id] {
			outcomes = append(outcomes, &wire.Transfer{
				Id: change.Id, Version: s.state.Version, Sender: r.command.Role, File: change.Offer,
				State: wire.TransferState_TRANSFER_FAILED, Failure: shardFullMessage,
			})
		}
	}
	return outcomes
}

func (s *session) listNamedTransfers(request *wire.Request) (named []*wire.Transfer) {
	isListed := map[uint64]bool{}
	for _, change := range request.GetChangeTransfers().GetChanges() {
		if transfer := s.shard.registry.FindTransfer(s.state, change.Id); transfer != nil && !isListed[change.Id] {
			named, isListed[change.Id] = append(named, transfer), true
		}
	}
	return named
}
