package registry

import (
	"errors"
	"fmt"

	"github.com/galewright/galewright/internal/wire"
)

const (
	// maxRequestRangeCount is the number of saved ranges that one request may add.
	maxRequestRangeCount = 4096
	// maxOfferSize and maxRangeSize limit encoded bytes, because the registry also stores
	// the unknown fields of these messages. The known fields need at most 2,945 and 12 bytes.
	maxOfferSize = 3 << 10
	maxRangeSize = 16
	// maxFreezeSize does the same for a freeze, whose known fields need at most 200 bytes.
	maxFreezeSize = wire.MaxFreezeSize
)

// ValidateRequest returns an error if request cannot apply to any session.
func ValidateRequest(request *wire.Request) error {
	// Logs of format 3 hold such requests as applied, so the state machine omits this check.
	if clockMs := request.GetRecordFreezes().GetPeerClockMs(); clockMs < 0 || clockMs > maxPeerClockMs {
		return fmt.Errorf("sent_at_ms is %d, expected 0 to %d", clockMs, maxPeerClockMs)
	}
	return validateOperation(request, format(FormatVersion).getRules())
}

func validateOperation(request *wire.Request, rules *formatRules) error {
	switch operation := request.GetOperation().(type) {
	case nil:
		return errors.New("the request has no known operation")
	case *wire.Request_BeginAttempt:
		return validateBeginAttempt(operation.BeginAttempt)
	case *wire.Request_AddPath:
		if kind := operation.AddPath.GetKind(); kind != wire.PathKind_DIRECT && kind != wire.PathKind_RELAY {
			return fmt.Errorf("kind %d is not a path kind", kind)
		}
	case *wire.Request_ChangeTransfers:
		return validateTransferChanges(operation.ChangeTransfers.GetChanges())
	case *wire.Request_RecordFreezes:
		return validateFreezes(operation.RecordFreezes, rules)
	}
	return nil
}

func validateBeginAttempt(begin *wire.BeginAttempt) error {
	step, maxTimeoutMs := begin.GetStep(), wire.MaxAttemptTimeout.Milliseconds()
	switch {
	case step < wire.Step_WAIT || step > wire.Step_REJOIN:
		return fmt.Errorf("step %d is not a recovery step", step)
	case begin.TimeoutMs == 0 || int64(begin.TimeoutMs) > maxTimeoutMs:
		return fmt.Errorf("timeout_ms is %d, expected 1 to %d", begin.TimeoutMs, maxTimeoutMs)
	case begin.UsePath != 0 && step.GetPathKind() == wire.PathKind_NO_PATH_KIND:
		return fmt.Errorf("use_path must be 0 for step %v", step)
	}
	return nil
}

func validateTransferChanges(changes []*wire.TransferChange) error {
	rangeCount := 0
	for _, change := range changes {
		if change.GetId() == 0 {
			return errors.New("a transfer ID is 0")
		}
		if err := validateTransferChange(change); err != nil {
			return fmt.Errorf("transfer %d: %w", change.Id, err)
		}
		rangeCount += len(change.Saved)
	}
	if rangeCount > maxRequestRangeCount {
		return fmt.Errorf("the request has %d saved ranges, limit %d", rangeCount, maxRequestRangeCount)
	}
	return nil
}

func validateTransferChange(change *wire.TransferChange) error {
	for _, saved := range change.Saved {
		if size := saved.SizeVT(); size > maxRangeSize {
			return fmt.Errorf("a saved range has %d encoded bytes, limit %d", size, maxRangeSize)
		}
	}
	if change.Offer == nil {
		return nil
	}
	if err := change.Offer.Validate(); err != nil {
		return err
	}
	if size := change.Offer.SizeVT(); size > maxOfferSize {
		return fmt.Errorf("the offer has %d encoded bytes, limit %d", size, maxOfferSize)
	}
	return nil
}
