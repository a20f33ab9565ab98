package netem

import (
	"encoding/binary"

	"github.com/pion/stun/v4"

	"github.com/galewright/galewright/internal/wire/turnwire"
)

// turnWrapper is the TURN framing of a datagram: ChannelData, a Send or Data
// indication or, if it is the zero value, none.
type turnWrapper struct {
	channel    turnwire.Channel
	indication *stun.Message
}

var (
	sendIndication = stun.NewType(stun.MethodSend, stun.ClassIndication).Value()
	dataIndication = stun.NewType(stun.MethodData, stun.ClassIndication).Value()
)

func isIndication(datagram []byte) bool {
	if !stun.IsMessage(datagram) {
		return false
	}
	messageType := binary.BigEndian.Uint16(datagram)
	return messageType == sendIndication || messageType == dataIndication
}

// unwrapDatagram returns the framing of datagram and the part of it that is payload.
func unwrapDatagram(datagram []byte) (turnWrapper, []byte) {
	if channel, payload, isChannelData := turnwire.ParseChannelData(datagram); isChannelData {
		return turnWrapper{channel: channel}, payload
	}
	if isIndication(datagram) {
		if message := (&stun.Message{Raw: datagram}); message.Decode() == nil {
			if payload, err := message.Get(stun.AttrData); err == nil {
				return turnWrapper{indication: message}, payload
			}
		}
	}
	return turnWrapper{}, datagram
}

// wrapPayload returns a datagram with the same framing around another payload.
func (w turnWrapper) wrapPayload(payload []byte) []byte {
	switch {
	case w.channel != 0:
		return turnwire.AppendChannelData(make([]byte, 0, turnwire.ChannelHeaderSize+len(payload)), w.channel, payload)
	case w.indication != nil:
		message := &stun.Message{Type: w.indication.Type, TransactionID: w.indication.TransactionID}
		message.WriteHeader()
		for _, attribute := range w.indication.Attributes {
			switch attribute.Type {
			case stun.AttrData:
				message.Add(stun.AttrData, payload)
			case stun.AttrFingerprint:
				_ = stun.Fingerprint.AddTo(message) // never fails
			default:
				message.Add(attribute.Type, attribute.Value)
			}
		}
		return message.Raw
	default:
		return payload
	}
}
