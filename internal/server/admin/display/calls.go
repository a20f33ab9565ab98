package display

import (
	"io"
	"strings"

	"github.com/galewright/galewright/internal/server/admin/api"
)

// WriteCalls prints one row per call.
func WriteCalls(output io.Writer, page api.CallPage) error {
	return writeTable(output, func(t *table) { t.addCalls(page.Calls...) })
}

// WriteCall prints a call and its participants.
func WriteCall(output io.Writer, call api.CallRecord) error {
	return writeTable(output, func(t *table) {
		t.addCalls(call)
		t.addHeader("PARTICIPANT NAME ROLE JOINED STATUS REASON SESSION")
		for _, p := range call.Participants {
			t.addRow(p.ID, p.Name, p.Role, !p.JoinedAt.IsZero(), p.Status, p.Reason, p.SessionID)
		}
	})
}

// WriteInvitations prints what each new participant needs to connect.
func WriteInvitations(output io.Writer, invitations api.Invitations) error {
	return writeTable(output, func(t *table) {
		t.addRow("call", invitations.Call.ID)
		t.addRow("URLs", strings.Join(invitations.URLs, ","))
		t.addHeader("PARTICIPANT NAME ROLE TOKEN")
		for _, p := range invitations.Call.Participants {
			if issued, isInvited := invitations.Tokens[p.ID]; isInvited {
				t.addRow(p.ID, p.Name, p.Role, issued.Token)
			}
		}
	})
}

func (t *table) addCalls(calls ...api.CallRecord) {
	t.addHeader("CALL TOPOLOGY END_TO_END_ENCRYPTED PRESENT ENDED SFU CREATED")
	for _, call := range calls {
		presentCount := 0
		for _, participant := range call.Participants {
			if !participant.JoinedAt.IsZero() && participant.LeftAt.IsZero() {
				presentCount++
			}
		}
		t.addRow(call.ID, call.Topology, call.EndToEndEncrypted, presentCount, call.Ended, call.SFU, call.CreatedAt)
	}
}

func (t *table) addSFUs(sfus []api.SFU) {
	if len(sfus) > 0 {
		t.addHeader("SFU STATE CALLS LEGS MAX_LEGS REGION")
	}
	for _, sfu := range sfus {
		t.addRow(sfu.ID, sfu.State, sfu.CallCount, sfu.LegCount, sfu.MaxLegCount, sfu.Region)
	}
}
