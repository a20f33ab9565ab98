package webrtc

import (
	"fmt"

	"github.com/pion/sdp/v3"
	pion "github.com/pion/webrtc/v4"

	"github.com/galewright/galewright/internal/peer/transport/ice"
	"github.com/galewright/galewright/internal/wire"
)

// runConnection is the goroutine that makes every call into pion. Such calls can
// block, and write to the socket, which takes the core's lock.
func (p *protocol) runConnection(local ice.Description) {
	connection, err := newPeerConnection(p.ctx, p.socket, local, p.mediaPacketDecrypted)
	if err != nil {
		p.failPath(fmt.Errorf("webrtc: create the peer connection: %w", err))
		return
	}
	defer connection.Close()
	p.connection = connection
	if err := p.negotiate(); err != nil {
		p.failPath(fmt.Errorf("webrtc: negotiate the session description: %w", err))
		return
	}
	for {
		write, open := p.writes.pop(p.ctx.Done())
		if !open || p.ctx.Err() != nil {
			return
		}
		write()
	}
}

func (p *protocol) failPath(err error) {
	if _, open := p.core.Enter(); open {
		p.core.Fail(err)
		p.core.Leave()
	}
}

func (p *protocol) negotiate() error {
	p.connection.OnConnectionStateChange(func(state pion.PeerConnectionState) {
		if state == pion.PeerConnectionStateFailed || state == pion.PeerConnectionStateClosed {
			p.failPath(ErrConnectionFailed)
		}
	})
	if err := p.addTransceivers(); err != nil {
		return err
	}
	if err := p.addDataChannel(); err != nil {
		return err
	}
	if p.role == wire.Role_EXPERT {
		if err := p.applyLocalDescription(p.connection.CreateOffer(nil)); err != nil {
			return err
		}
		return p.applyRemoteDescription(pion.SDPTypeAnswer)
	}
	if err := p.applyRemoteDescription(pion.SDPTypeOffer); err != nil {
		return err
	}
	return p.applyLocalDescription(p.connection.CreateAnswer(nil))
}

func (p *protocol) addTransceivers() (err error) {
	if p.role == wire.Role_EXPERT {
		_, err = p.connection.AddTransceiverFromKind(pion.RTPCodecTypeVideo, pion.RTPTransceiverInit{Direction: pion.RTPTransceiverDirectionRecvonly})
	} else {
		_, err = p.connection.AddTrack(&p.video)
	}
	if err == nil {
		_, err = p.connection.AddTrack(&p.audio)
	}
	return err
}

// applyLocalDescription takes the results of CreateOffer or CreateAnswer.
func (p *protocol) applyLocalDescription(description pion.SessionDescription, err error) error {
	if err == nil {
		err = p.connection.SetLocalDescription(description)
	}
	if err != nil {
		return err
	}
	if now, open := p.core.Enter(); open {
		p.localDescription = description.SDP
		p.core.CandidatesChanged(now)
		p.core.Leave()
	}
	return nil
}

func (p *protocol) applyRemoteDescription(kind pion.SDPType) error {
	var text string
	select {
	case text = <-p.remoteDescription:
	case <-p.ctx.Done():
		return p.ctx.Err()
	}
	if err := p.connection.SetRemoteDescription(pion.SessionDescription{Type: kind, SDP: replaceCandidates(text, aliasCandidate)}); err != nil {
		return err
	}
	negotiated := readFormats(p.connection)
	if _, open := p.core.Enter(); open {
		p.formats = negotiated
		p.core.Leave()
	}
	return nil
}

// formats holds the negotiated numbers that identify incoming RTP packets and their fields.
type formats struct {
	videoPayloadType, audioPayloadType uint8
	// sequenceExtensionID identifies the transport-wide sequence number; 0 if it is not negotiated.
	sequenceExtensionID uint8
}

func readFormats(connection *pion.PeerConnection) (negotiated formats) {
	for _, receiver := range connection.GetReceivers() {
		parameters := receiver.GetParameters()
		for _, codec := range parameters.Codecs {
			switch codec.MimeType {
			case pion.MimeTypeVP8:
				negotiated.videoPayloadType = uint8(codec.PayloadType)
			case pion.MimeTypeOpus:
				negotiated.audioPayloadType = uint8(codec.PayloadType)
			}
		}
		for _, extension := range parameters.HeaderExtensions {
			if extension.URI == sdp.TransportCCURI {
				negotiated.sequenceExtensionID = uint8(extension.ID)
			}
		}
	}
	return negotiated
}
