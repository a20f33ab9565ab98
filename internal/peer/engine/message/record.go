package message

import (
	"encoding/binary"
	"fmt"
	"hash/fnv"
	"slices"

	"github.com/galewright/galewright/internal/wire"
)

const (
	// MaxRecordSize fits one datagram under an MTU of 576 bytes.
	MaxRecordSize = 400
	// maxHeaderSize also covers the checksum, because no number reaches 2^42.
	maxHeaderSize = 1 + binary.MaxVarintLen64
	checksumSize  = 4
	maxBodySize   = MaxRecordSize - maxHeaderSize
)

// Record is the unit that the data plane carries.
type Record struct {
	// ID is not 0. A record that is sent again keeps its ID.
	ID uint64
	// Bytes is a recordKind, a number as a uvarint, and the body. Between peers with receipts, a checksum follows.
	Bytes []byte
	// IsReceipt is true if the record only confirms messages of the other peer.
	IsReceipt bool
}

type recordKind uint8

// The number of a fragment is its sequence number, and that of a latest value is its version.
const (
	kindFragment recordKind = iota
	kindLastFragment
	kindLatestValue
	// resetFlag marks a fragment whose receipt was overdue. A receiver that really lacks it
	// discards the later fragments, because one of them may have had a wrong sequence number.
	resetFlag recordKind = 1 << 6
	// checksumFlag marks a record that ends in the FNV-1a hash of its other bytes.
	checksumFlag = 1 << 5
)

func (k recordKind) isLastFragment() bool { return k&^resetFlag == kindLastFragment }

func (k recordKind) isValid() bool { return k == kindLatestValue || k&^resetFlag <= kindLastFragment }

// recordState is what the sender knows of a record.
type recordState uint8

const (
	stateDue recordState = iota
	stateInFlight
	stateAcknowledged
)

func getFragmentID(index uint64) uint64 { return index<<1 | 1 }

func getValueID(version uint64) uint64 { return version << 1 }

func parseRecordID(id uint64) (number uint64, reliable bool) { return id >> 1, id&1 == 1 }

func encodeRecord(kind recordKind, number uint64, body []byte) []byte {
	record := append(make([]byte, 0, maxHeaderSize+len(body)), byte(kind))
	return append(binary.AppendUvarint(record, number), body...)
}

func computeChecksum(content []byte) uint32 {
	hash := fnv.New32a()
	_, _ = hash.Write(content) // It never fails.
	return hash.Sum32()
}

// appendChecksum modifies record. A damaged copy is then refused and resent, instead of being delivered.
func appendChecksum(record []byte) []byte {
	checksum := computeChecksum(record)
	record[0] |= checksumFlag
	return binary.BigEndian.AppendUint32(record, checksum)
}

// removeChecksum returns a copy of record without its checksum, which must be right if it is present or required.
func removeChecksum(record []byte, isRequired bool) ([]byte, error) {
	content := slices.Clone(record)
	if len(record) > checksumSize && record[0]&checksumFlag != 0 {
		content = content[:len(record)-checksumSize]
		if content[0] &^= checksumFlag; computeChecksum(content) == binary.BigEndian.Uint32(record[len(content):]) {
			return content, nil
		}
	} else if !isRequired {
		return content, nil
	}
	return nil, fmt.Errorf("%w: message record of %d bytes lacks a valid checksum", wire.ErrMalformed, len(record))
}

func parseRecord(record []byte) (kind recordKind, number uint64, body []byte, err error) {
	if len(record) > 0 && len(record) <= MaxRecordSize && recordKind(record[0]).isValid() {
		if number, length := binary.Uvarint(record[1:]); length > 0 {
			return recordKind(record[0]), number, record[1+length:], nil
		}
	}
	return 0, 0, nil, fmt.Errorf("%w: invalid message record of %d bytes", wire.ErrMalformed, len(record))
}

// senderFlag, in the length of a topic, tells that a sender follows the topic. Only an SFU sets it.
const senderFlag = 1 << 7

// idMarker, which is the length of no topic, precedes the ID of a message. Only a device with several legs and its SFUs use it.
const (
	idMarker = senderFlag - 1
	idSize   = 1 + 8
)

// encodeMessage returns any ID, the topic and any sender, each behind its length in one byte, and the payload.
func encodeMessage(message wire.Message) []byte {
	encoded := make([]byte, 0, idSize+2+len(message.Topic)+len(message.Sender)+len(message.Payload))
	if message.ID != 0 {
		encoded = binary.BigEndian.AppendUint64(append(encoded, idMarker), message.ID)
	}
	lengthIndex := len(encoded)
	if encoded = append(append(encoded, byte(len(message.Topic))), message.Topic...); message.Sender != "" {
		encoded[lengthIndex] |= senderFlag
		encoded = append(append(encoded, byte(len(message.Sender))), message.Sender...)
	}
	return append(encoded, message.Payload...)
}

func parseMessage(encoded []byte) (message wire.Message, err error) {
	if len(encoded) > idSize && encoded[0] == idMarker {
		message.ID, encoded = binary.BigEndian.Uint64(encoded[1:]), encoded[idSize:]
	}
	if message.Topic, message.Payload, err = parseText(encoded); err == nil && encoded[0]&senderFlag != 0 {
		message.Sender, message.Payload, err = parseText(message.Payload)
	}
	return message, err
}

func parseText(encoded []byte) (text string, rest []byte, err error) {
	if len(encoded) == 0 || int(encoded[0]&^senderFlag) >= len(encoded) {
		return "", nil, fmt.Errorf("%w: message ends in its topic or sender, after %d bytes", wire.ErrMalformed, len(encoded))
	}
	end := 1 + int(encoded[0]&^senderFlag)
	return string(encoded[1:end]), encoded[end:], nil
}
