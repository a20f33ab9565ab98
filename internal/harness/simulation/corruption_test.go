package simulation

import (
	"encoding/binary"
	"fmt"
	"io"
	"math"
	"os"
	"reflect"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/galewright/galewright/internal/peer/engine/dataplane/packet"
	"github.com/galewright/galewright/internal/wire"
)

// datagramParts is a parsed datagram, in which a test changes one value.
type datagramParts struct {
	epoch   wire.Epoch
	control *wire.Control
	header  packet.Header
	kinds   []packet.Kind
	records [][]byte
}

func parseDatagramParts(encoded []byte) *datagramParts {
	epoch, control, body, err := wire.ParseDatagram(encoded)
	checkError(err)
	parts := &datagramParts{epoch: epoch}
	if len(control) > 0 {
		parts.control = new(wire.Control)
		checkError(parts.control.UnmarshalVT(control))
	}
	parts.header, body, err = packet.ParseHeader(body)
	for checkError(err); len(body) > 0; {
		kind, record, rest, err := packet.ParseRecord(body)
		checkError(err)
		parts.kinds, parts.records, body = append(parts.kinds, kind), append(parts.records, record), rest
	}
	return parts
}

func (p *datagramParts) encode() []byte {
	control, err := p.control.MarshalVT()
	checkError(err)
	encoded := p.header.AppendTo(wire.AppendDatagramHeader(nil, p.epoch, control))
	for index, kind := range p.kinds {
		encoded = packet.AppendRecord(encoded, kind, p.records[index])
	}
	return encoded
}

// drawWrongNumber prefers the values that off-by-one errors, overflows and wrong units produce.
func (sim *simulator) drawWrongNumber(number uint64) uint64 {
	return drawElement(sim, 0, 1, number-1, number+1, number+2, number+100, number+20_000, number/2, number*1000,
		math.MaxInt32, math.MaxUint32, 1<<41, 1<<52, math.MaxInt64, math.MaxUint64)
}

// corruptField changes one field somewhere in message, a pointer to a generated struct, and returns its name.
func (sim *simulator) corruptField(message reflect.Value) string {
	fields := slices.DeleteFunc(reflect.VisibleFields(message.Type().Elem()), func(field reflect.StructField) bool {
		return !field.IsExported()
	})
	chosen := drawElement(sim, fields...)
	return chosen.Name + sim.corruptValue(message.Elem().FieldByIndex(chosen.Index))
}

func (sim *simulator) corruptValue(value reflect.Value) string {
	switch {
	case value.Kind() == reflect.Slice:
		if value.Len() == 0 || sim.drawBool(0.3) {
			value.Set(reflect.Append(value, reflect.Zero(value.Type().Elem())))
		}
		return sim.corruptValue(value.Index(sim.Random.IntN(value.Len())))
	case value.Kind() == reflect.Pointer:
		if value.IsNil() {
			value.Set(reflect.New(value.Type().Elem()))
		}
		if value.Elem().Kind() == reflect.Struct {
			return "." + sim.corruptField(value)
		}
		return sim.corruptValue(value.Elem())
	case value.CanUint():
		value.SetUint(sim.drawWrongNumber(value.Uint()))
	case value.CanInt():
		value.SetInt(int64(sim.drawWrongNumber(uint64(value.Int()))))
	case value.Kind() == reflect.Bool:
		value.SetBool(!value.Bool())
	default:
		value.SetString(strings.Repeat("\xff", sim.Random.IntN(200)))
	}
	return ""
}

// corruption changes one value of a datagram from sender and describes it, or returns "" if parts lacks that value.
type corruption func(sender *instance, parts *datagramParts) string

func corruptControl(sender *instance, parts *datagramParts) string {
	if parts.control == nil {
		return ""
	}
	return "control " + sender.simulator.corruptField(reflect.ValueOf(parts.control))
}

func inventGrant(sender *instance, parts *datagramParts) string {
	if parts.control == nil {
		return ""
	}
	sim, grant := sender.simulator, sender.grant.CloneVT()
	grant.Epoch += drawElement[uint64](sim, 1, 1, 3, 1<<40)
	grant.Step, grant.Outcome = wire.Step_WAIT, drawElement(sim, wire.Outcome_OPEN, wire.Outcome_RECOVERED)
	parts.control.Grant = grant
	return "invented grant " + sim.corruptField(reflect.ValueOf(grant))
}

func corruptHeader(sender *instance, parts *datagramParts) string {
	sim := sender.simulator
	switch {
	case parts.header.Mode == packet.Unreported:
		return ""
	case sim.drawBool(0.6):
		parts.header.Sequence = sim.drawWrongNumber(parts.header.Sequence)
		return "sequence"
	case sim.drawBool(0.5):
		parts.header.Route = uint32(sim.drawWrongNumber(uint64(parts.header.Route)))
		return "route"
	default:
		parts.epoch = wire.Epoch(sim.drawWrongNumber(uint64(parts.epoch)))
		return "epoch"
	}
}

// newRecordCorruption changes one of the numbers with which records of kind begin.
func newRecordCorruption(kind packet.Kind) corruption {
	return func(sender *instance, parts *datagramParts) string {
		sim, index := sender.simulator, slices.Index(parts.kinds, kind)
		if index < 0 {
			return ""
		}
		record, numberIndex, offset := parts.records[index], sim.Random.IntN(8), 0
		for range numberIndex {
			_, size := binary.Uvarint(record[offset:])
			offset += max(size, 0)
		}
		number, size := binary.Uvarint(record[offset:])
		if size <= 0 {
			return ""
		}
		wrong := binary.AppendUvarint(nil, sim.drawWrongNumber(number))
		parts.records[index] = slices.Concat(record[:offset], wrong, record[offset+size:])
		return fmt.Sprintf("number %d of record kind %d", numberIndex, kind)
	}
}

var corruptions = []corruption{
	corruptControl, corruptControl, corruptControl, inventGrant, inventGrant, corruptHeader,
	newRecordCorruption(packet.KindReport), newRecordCorruption(packet.KindStatus),
	newRecordCorruption(packet.KindInventories), newRecordCorruption(packet.KindMessage),
	newRecordCorruption(packet.KindFragment), newRecordCorruption(packet.KindParity),
	newRecordCorruption(packet.KindSegment),
}

func (s *session) exchangeMessagesAndFiles() {
	for _, p := range s.listPeers() {
		p.getNewestInstance().sendMessages(3)
		p.getNewestInstance().sendFile(3 * chunkSize)
	}
}

// runCorruption sends one corrupt datagram in a call with video, messages and files. It returns
// the datagram's description, and the ways in which the call has failed to become normal again.
func runCorruption(seed uint64, timeline io.Writer) (description string, failures []string) {
	sim := newSimulator(seed, timeline)
	// The round trip is long enough for parity.
	chosen := newSessionConfig(140*time.Millisecond, 5*time.Millisecond)
	result := sim.runScript(config{nodeCount: 3, relayCount: 2, sessions: []sessionConfig{chosen}}, func() {
		s := sim.sessions[0]
		sim.RunFor(2 * joinDuration)
		sender, corrupt := drawElement(sim, s.field, s.expert), drawElement(sim, corruptions...)
		sender.corruptDatagram = func(encoded []byte) []byte {
			parts := parseDatagramParts(encoded)
			if description = corrupt(sender.getNewestInstance(), parts); description == "" {
				return encoded
			}
			sender.corruptDatagram = nil
			sim.logf(sender.name, "CORRUPTS %s: %v", description, parts.control)
			return parts.encode()
		}
		s.exchangeMessagesAndFiles()
		sim.RunFor(10 * time.Second)
		sender.corruptDatagram = nil
		s.exchangeMessagesAndFiles()
	})
	// The invariants assume a peer that follows the protocol, and a wrong datagram may change the content that it carries.
	return description, slices.DeleteFunc(result.Failures, func(failure string) bool {
		return !strings.HasPrefix(failure, "liveness") && !strings.HasPrefix(failure, "panic")
	})
}

func TestCallOutlivesOneCorruptDatagram(t *testing.T) {
	if *replaySeed != 0 {
		_, failures := runCorruption(*replaySeed, os.Stdout)
		assert.Empty(t, failures)
		return
	}
	forEachSeed(t, func(seed uint64) {
		description, failures := runCorruption(seed, nil)
		assert.Empty(t, failures, "seed %d: %s", seed, description)
	})
}
