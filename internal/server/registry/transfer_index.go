package registry

import (
	"cmp"
	"slices"

	"google.golang.org/protobuf/encoding/protowire"

	"github.com/galewright/galewright/internal/wire"
)

// transferIndex is derived from Session.Transfers, so that a command visits no finished transfer.
type transferIndex struct {
	byID map[uint64]indexedTransfer
	// offerCount numbers the transfers in the order of their offers.
	offerCount int
	// unfinished is in the order of offers. finished is sorted by version, and then in that order.
	unfinished, finished []*wire.Transfer
	// These are sums over finished: of the encoded offers, of the encoded fields, and of the saved ranges.
	finishedOfferSize, finishedSize, finishedRangeCount int
}

type indexedTransfer struct {
	transfer   *wire.Transfer
	offerIndex int
}

// loadTransferIndex returns the index of session, and builds it if there is none.
func (r *Registry) loadTransferIndex(session *Session) *transferIndex {
	if index := r.transferIndexes[session]; index != nil {
		return index
	}
	index := &transferIndex{byID: make(map[uint64]indexedTransfer, len(session.Transfers))}
	for _, transfer := range session.Transfers {
		if index.registerID(transfer); transfer.State.IsTerminal() {
			index.finished = append(index.finished, transfer)
			index.addToSums(transfer, 1)
		} else {
			index.unfinished = append(index.unfinished, transfer)
		}
	}
	slices.SortFunc(index.finished, index.compareFinished)
	if r.sessions[session.Id] == session {
		r.transferIndexes[session] = index
	}
	return index
}

func (x *transferIndex) registerID(transfer *wire.Transfer) {
	x.byID[transfer.Id], x.offerCount = indexedTransfer{transfer, x.offerCount}, x.offerCount+1
}

func (x *transferIndex) findTransfer(id uint64) *wire.Transfer { return x.byID[id].transfer }

func (x *transferIndex) compareOffers(a, b *wire.Transfer) int {
	return cmp.Compare(x.byID[a.Id].offerIndex, x.byID[b.Id].offerIndex)
}

func (x *transferIndex) compareFinished(a, b *wire.Transfer) int {
	if a.Version != b.Version {
		return cmp.Compare(a.Version, b.Version)
	}
	return x.compareOffers(a, b)
}

func (x *transferIndex) addToSums(transfer *wire.Transfer, sign int) {
	x.finishedOfferSize += sign * transfer.File.SizeVT()
	x.finishedSize += sign * (protowire.SizeTag(transfersField) + protowire.SizeBytes(transfer.SizeVT()))
	x.finishedRangeCount += sign * len(transfer.Saved)
}

// markFinished follows the last change of an unfinished transfer, which has the newest version.
func (x *transferIndex) markFinished(transfer *wire.Transfer) {
	x.unfinished = deleteNearStart(x.unfinished, transfer)
	position := len(x.finished)
	for position > 0 && x.compareFinished(x.finished[position-1], transfer) > 0 {
		position--
	}
	x.finished = slices.Insert(x.finished, position, transfer)
	x.addToSums(transfer, 1)
}

func (x *transferIndex) takeOldestFinished() *wire.Transfer {
	oldest := x.finished[0]
	x.finished = deleteNearStart(x.finished, oldest)
	x.addToSums(oldest, -1)
	delete(x.byID, oldest.Id)
	return oldest
}

// deleteNearStart takes time in proportion to the position of transfer.
func deleteNearStart(transfers []*wire.Transfer, transfer *wire.Transfer) []*wire.Transfer {
	copy(transfers[1:], transfers[:slices.Index(transfers, transfer)])
	transfers[0] = nil
	return transfers[1:]
}

// FindTransfer returns the transfer of session with the given ID, or nil.
func (r *Registry) FindTransfer(session *Session, id uint64) *wire.Transfer {
	if len(session.Transfers) == 0 {
		return nil
	}
	return r.loadTransferIndex(session).findTransfer(id)
}

// CountUnfinishedTransfers returns the number of transfers of session that a command may visit.
func (r *Registry) CountUnfinishedTransfers(session *Session) int {
	if len(session.Transfers) == 0 {
		return 0
	}
	return len(r.loadTransferIndex(session).unfinished)
}

// ListChangedTransfers returns the transfers of session that changed after baseVersion, in the order of their offers.
func (r *Registry) ListChangedTransfers(session *Session, baseVersion uint64) (changed []*wire.Transfer) {
	if len(session.Transfers) == 0 {
		return nil
	}
	index := r.loadTransferIndex(session)
	start := len(index.finished)
	for start > 0 && index.finished[start-1].Version > baseVersion {
		start--
	}
	changed = append(changed, index.finished[start:]...)
	for _, transfer := range index.unfinished {
		if transfer.Version > baseVersion {
			changed = append(changed, transfer)
		}
	}
	slices.SortFunc(changed, index.compareOffers)
	return changed
}

// BuildUpdate is [Session.BuildUpdate], without a visit to the finished transfers that have not changed.
func (r *Registry) BuildUpdate(session *Session, baseVersion uint64) *wire.Update {
	update := session.buildUpdateWithoutTransfers(baseVersion)
	update.Transfers = r.ListChangedTransfers(session, baseVersion)
	return update
}

// MeasureSession returns the encoded size of session, without a visit to its finished transfers.
func (r *Registry) MeasureSession(session *Session) int {
	if len(session.Transfers) == 0 {
		return session.SizeVT()
	}
	index, rest := r.loadTransferIndex(session), *session
	rest.Transfers = index.unfinished
	return rest.SizeVT() + index.finishedSize
}
