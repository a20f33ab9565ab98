package analysis

import (
	"fmt"
	"strings"

	"github.com/galewright/galewright/internal/wire"
)

// FormatGrant returns a grant as one line of text.
func FormatGrant(grant *wire.Grant) string {
	text := fmt.Sprintf("epoch %d %v %v (%v, %v), version %d, paths",
		grant.GetEpoch(), grant.GetStep(), grant.GetOutcome(),
		grant.GetReason(), grant.GetEvidence(), grant.GetVersion())
	for _, path := range grant.GetPaths() {
		text += fmt.Sprintf(" %d:%v", path.GetId(), path.GetKind())
		if !path.GetInUse() {
			text += "/spare"
		}
		if path.GetRetired() {
			text += "/retired"
		}
	}
	return strings.ToLower(text)
}

// FormatRequest returns a request as one line of text.
func FormatRequest(request *wire.Request) string {
	var text string
	switch operation := request.GetOperation().(type) {
	case *wire.Request_BeginAttempt:
		begin := operation.BeginAttempt
		text = fmt.Sprintf("begin %v (%v, %v) if %v",
			begin.GetStep(), begin.GetReason(), begin.GetEvidence(), begin.GetExpectedOutcome())
	case *wire.Request_CompleteAttempt:
		text = fmt.Sprintf("complete on path %d", operation.CompleteAttempt.GetPath())
	case *wire.Request_AddPath:
		text = fmt.Sprintf("add %v path", operation.AddPath.GetKind())
	case *wire.Request_DropPath:
		text = fmt.Sprintf("drop path %d", operation.DropPath.GetPath())
	case *wire.Request_SetIntent:
		text = fmt.Sprintf("set intent %d.%d", operation.SetIntent.GetGeneration(), operation.SetIntent.GetSequence())
	case *wire.Request_ChangeTransfers:
		text = fmt.Sprintf("change %d transfers", len(operation.ChangeTransfers.GetChanges()))
	case *wire.Request_ConfirmTransfers:
		text = fmt.Sprintf("confirm the transfers %v as completed and %v as incomplete",
			operation.ConfirmTransfers.GetCompleted(), operation.ConfirmTransfers.GetIncomplete())
	case *wire.Request_RecordFreezes:
		text = "record freezes"
	}
	return fmt.Sprintf("request %d under epoch %d: %s", request.GetId(), request.GetEpoch(), strings.ToLower(text))
}
