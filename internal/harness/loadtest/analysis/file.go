package analysis

import (
	"time"

	"github.com/galewright/galewright/internal/harness/loadtest/history"
	"github.com/galewright/galewright/internal/harness/loadtest/interval"
	"github.com/galewright/galewright/internal/harness/loadtest/scenario"
	"github.com/galewright/galewright/internal/platform/clock"
	"github.com/galewright/galewright/internal/wire"
)

// File is everything recorded of one transfer.
type File struct {
	history.Offer
	Sender wire.Role
	// Reports has the reports of both peers.
	Reports    []history.TransferReport
	Operations []history.StoreOperation
	Records    []TransferRecord

	// FinishedAt is when the sender first reported a terminal state, or clock.Never.
	FinishedAt time.Duration
	// EndState is the first terminal state that a peer reported during the run, if any.
	EndState wire.TransferState
	// Active is when the transfer is unfinished and no user has paused or cancelled it, or left.
	Active Times
	// Saves has each increase of the sender's saved bytes.
	Saves []Increment
}

// TransferRecord is a transfer's registry state in the Update received at At.
type TransferRecord struct {
	At time.Duration
	*wire.Transfer
}

// Increment is an amount of file data at an instant.
type Increment struct {
	At           time.Duration
	NominalBytes float64
}

func (s *Session) deriveFiles() {
	files := map[wire.TransferID]*File{}
	for _, offer := range s.Offers {
		files[offer.Transfer] = &File{Offer: offer, Sender: s.Roles[offer.Instance], FinishedAt: clock.Never}
		s.Files = append(s.Files, files[offer.Transfer])
	}
	for _, report := range s.Transfers {
		if file := files[report.Transfer]; file != nil {
			file.Reports = append(file.Reports, report)
		}
	}
	for _, operation := range s.StoreOperations {
		if file := files[operation.Transfer]; file != nil {
			file.Operations = append(file.Operations, operation)
		}
	}
	for _, update := range s.Updates {
		for _, transfer := range update.Transfers {
			if file := files[wire.TransferID(transfer.GetId())]; file != nil && transfer != nil {
				file.Records = append(file.Records, TransferRecord{update.At, transfer})
			}
		}
	}
	for _, file := range s.Files {
		s.deriveProgress(file)
		s.deriveActiveTimes(file)
	}
}

func (s *Session) deriveProgress(file *File) {
	var savedBytes int64
	for _, report := range file.Reports {
		if report.State.IsTerminal() && !file.EndState.IsTerminal() && report.At <= s.Run.Duration {
			file.EndState = report.State
		}
		if s.Roles[report.Instance] != file.Sender {
			continue
		}
		if report.State.IsTerminal() {
			file.FinishedAt = min(file.FinishedAt, report.At)
		}
		if report.SavedBytes > savedBytes && file.Size > 0 {
			share := float64(report.SavedBytes-savedBytes) / float64(file.Size)
			file.Saves = append(file.Saves, Increment{report.At, share * float64(file.NominalSize)})
			savedBytes = report.SavedBytes
		}
	}
}

func (s *Session) deriveActiveTimes(file *File) {
	file.Active = interval.New(file.At, min(file.FinishedAt, s.Run.Duration))
	for _, role := range Roles {
		file.Active = file.Active.
			Subtract(s.FindChoiceTimes(role, scenario.PauseTransfer, scenario.ResumeTransfer, file.Transfer)).
			Subtract(s.FindChoiceTimes(role, scenario.CancelTransfer, "", file.Transfer)).
			Subtract(s.FindChoiceTimes(role, scenario.Leave, "", 0))
	}
}
