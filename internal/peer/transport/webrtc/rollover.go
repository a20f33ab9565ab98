package webrtc

import (
	"github.com/pion/rtp"
	"github.com/pion/srtp/v3"
)

const sequenceNumberBits = 16

// rolloverSearch finds the index of a browser's packet that follows a gap of 32,768 to 65,535 packets, and so looks
// old. A browser moves to the data channel before it causes a longer gap.
type rolloverSearch struct {
	// trial authenticates a packet under another rollover counter, so that a forged one changes no state.
	trial *srtp.Context
	// highestIndexes holds the highest authenticated index of each SSRC.
	highestIndexes map[uint32]uint64
	// ciphertext is a copy of the packet, which a failed decryption overwrites.
	ciphertext []byte
}

func newRolloverSearch(keys srtp.SessionKeys, profile srtp.ProtectionProfile) (*rolloverSearch, error) {
	trial, err := srtp.CreateContext(keys.RemoteMasterKey, keys.RemoteMasterSalt, profile, srtp.SRTPNoReplayProtection())
	return &rolloverSearch{trial: trial, highestIndexes: map[uint32]uint64{}}, err
}

// decryptPacket decrypts packet in place with incoming, whose rollover counter it corrects if necessary.
func (s *rolloverSearch) decryptPacket(incoming *srtp.Context, packet []byte, header *rtp.Header) ([]byte, error) {
	s.ciphertext = append(s.ciphertext[:0], packet...)
	plaintext, err := incoming.DecryptRTP(packet, s.ciphertext, header)
	highestIndex, isKnown := s.highestIndexes[header.SSRC]
	distance := header.SequenceNumber - uint16(highestIndex)
	forwardIndex := highestIndex + uint64(distance)
	switch {
	case err == nil:
		// Before the first rollover, no packet can be older than one with a lower sequence number.
		if int16(distance) >= 0 || forwardIndex>>sequenceNumberBits == 0 {
			s.highestIndexes[header.SSRC] = forwardIndex
		}
		return plaintext, nil
	case !isKnown:
		return nil, err
	}
	counter := uint32(forwardIndex >> sequenceNumberBits)
	s.trial.SetROC(header.SSRC, counter)
	if _, err := s.trial.DecryptRTP(packet, s.ciphertext, header); err != nil {
		return nil, err
	}
	s.highestIndexes[header.SSRC] = forwardIndex
	incoming.SetROC(header.SSRC, counter)
	return incoming.DecryptRTP(packet, s.ciphertext, header)
}
