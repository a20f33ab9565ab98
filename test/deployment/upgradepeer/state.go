package main

import (
	"fmt"
	"strconv"
	"time"

	"github.com/galewright/galewright/client"
)

func (p *peer) updateState(change func()) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	change()
}

func (p *peer) recordFaultLocked(details ...any) {
	p.state.Faults = append(p.state.Faults, fmt.Sprint(time.Now().Format("15:04:05.000 "), details))
}

func (p *peer) Decode(frame client.Frame) error {
	if err := p.Decoder.Decode(frame); err != nil {
		return err
	}
	p.updateState(func() {
		if p.wasHealthy && p.state.FrameCount > 0 {
			p.state.LongestFrameGap = max(p.state.LongestFrameGap, time.Since(p.decodedAt))
		}
		p.state.FrameCount, p.decodedAt = p.state.FrameCount+1, time.Now()
	})
	return nil
}

func (p *peer) recordStatus(status client.Status) {
	p.updateState(func() {
		p.state.Status, p.state.Path = status.Status.String(), status.Path.String()
		if status.Status == client.Healthy {
			p.wasHealthy = true
		} else if p.wasHealthy {
			p.recordFaultLocked(status.Status, status.Reason)
		}
	})
}

func (p *peer) recordMessage(message client.Message) {
	p.updateState(func() {
		number, _ := strconv.Atoi(string(message.Payload)) // Other text gives 0, which is a fault.
		if number != p.previousNumber+1 && !p.options.IsRestarted {
			p.recordFaultLocked("message", number, "follows", p.previousNumber)
		}
		p.previousNumber = number
		p.state.MessageCount++
	})
}

func (p *peer) recordProgress(progress client.Progress) {
	isLarge := progress.File.Name == largeFileName
	p.updateState(func() {
		switch {
		case progress.State == client.TransferCompleted:
			p.state.CompletedCount++
			p.state.IsLargeCompleted = p.state.IsLargeCompleted || isLarge
		case progress.State.IsTerminal():
			p.recordFaultLocked(progress.File.Name, progress.State, progress.Failure)
		case isLarge && !progress.Outgoing && progress.SavedBytes > 0 && p.state.LargeSavedBytes == 0:
			p.state.LargeSavedBytes = progress.SavedBytes
			go p.setLargePaused(progress.ID, !p.options.IsRestarted)
		}
	})
}

func (p *peer) setLargePaused(id client.TransferID, isPaused bool) {
	for p.session.Load() == nil {
		time.Sleep(time.Millisecond)
	}
	exitOnError(p.session.Load().SetTransferPaused(id, isPaused))
}
