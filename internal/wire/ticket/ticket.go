// Package ticket has the keys, limits and sealing of relay tickets, which peers, relays and signaling nodes share.
package ticket

import (
	"crypto/aes"
	"crypto/cipher"
	"crypto/hmac"
	"crypto/sha256"
	"time"
)

const (
	// Lifetime is the longest signaling outage that a call can heal through.
	Lifetime = 12 * time.Hour
	// MaxRelayCount relays are all down with a probability of 0.1% when 30% of a cluster's are.
	MaxRelayCount = 6
	// SecretSize is the size of Instance.RendezvousSecret.
	SecretSize = 16
	// MaxPacketSize bounds an encoded RendezvousPacket, which then fits a STUN indication under an MTU of 1,400 bytes.
	MaxPacketSize = 1200
	// MaxPartSize bounds SignalPart.Data, so that a request with the longest session ID passes an MTU of 1,000 bytes.
	MaxPartSize = 640
	// MaxPartCount parts hold a signal with a description of wire.MaxDescriptionSize.
	MaxPartCount = 40

	keySize = 16
)

// Key is an AES-128 key.
type Key [keySize]byte

// Purpose separates the messages under one key, so that none can be reflected to its sender.
type Purpose string

// The purposes of the messages between a peer and a relay.
const (
	Request  Purpose = "request"
	Response Purpose = "response"
)

// DeriveKey returns the key for input under secret: that of a ticket's claims under a relay's
// secret, or that of the peers' signals from the secrets of both instances.
func DeriveKey(secret, input []byte) Key {
	mac := hmac.New(sha256.New, secret)
	mac.Write(input)
	return Key(mac.Sum(nil))
}

// ParseKey returns false if encoded has the wrong size.
func ParseKey(encoded []byte) (key Key, isValid bool) {
	copy(key[:], encoded)
	return key, len(encoded) == keySize
}

// Message is a generated protobuf message.
type Message interface {
	MarshalVT() ([]byte, error)
	UnmarshalVT(encoded []byte) error
}

// Encode returns the encoding of message.
func Encode(message Message) []byte {
	encoded, err := message.MarshalVT()
	if err != nil {
		panic(err) // The generated encoders have no failure case.
	}
	return encoded
}

// Seal encrypts and authenticates message. Only the bytes of the result are random, not its size.
func (k Key) Seal(purpose Purpose, message Message) []byte {
	return k.newCipher().Seal(nil, nil, Encode(message), []byte(purpose))
}

// Open decodes sealed into message, and reports whether it is authentic.
func (k Key) Open(purpose Purpose, sealed []byte, message Message) bool {
	encoded, err := k.newCipher().Open(nil, nil, sealed, []byte(purpose))
	return err == nil && message.UnmarshalVT(encoded) == nil
}

func (k Key) newCipher() cipher.AEAD {
	// Neither call fails for an AES key of a valid size.
	block, _ := aes.NewCipher(k[:])
	sealer, _ := cipher.NewGCMWithRandomNonce(block)
	return sealer
}
