package bundle

import (
	"bytes"
	"reflect"
	"slices"
	"testing"
)

func newExampleBundle() []byte {
	packet := Append(nil, 1200, []byte("first"))
	packet = Append(packet, 0, []byte("second"))
	return Append(packet, 300, nil)
}

func TestRecordsRoundTrip(t *testing.T) {
	packet := newExampleBundle()
	expected := []Record{{1200, []byte("first")}, {Overhead + 6, []byte("second")}, {300, []byte{}}}
	if actual := slices.Collect(Records(packet)); !reflect.DeepEqual(actual, expected) {
		t.Errorf("records = %v, expected %v", actual, expected)
	}
	if size, count := Measure(packet); size != 1511 || count != 3 {
		t.Errorf("Measure = %d, %d, expected 1511, 3", size, count)
	}
}

func TestMalformedPacketsAreChargedTheirRealSize(t *testing.T) {
	for name, packet := range map[string][]byte{
		"empty":                   {},
		"no record":               {Magic},
		"other first byte":        {0x80, 0, 9, 0, 0},
		"truncated payload":       {Magic, 1, 0, 0, 2, 'x'},
		"trailing byte":           append(newExampleBundle(), 0),
		"nominal below real size": {Magic, 0, 5, 0, 1, 'x'},
	} {
		if size, count := Measure(packet); IsValid(packet) || size != len(packet) || count != 1 {
			t.Errorf("%s: IsValid = %t, Measure = %d, %d", name, IsValid(packet), size, count)
		}
	}
}

func TestHotPathDoesNotAllocate(t *testing.T) {
	buffer, payload := make([]byte, 0, 1500), make([]byte, 100)
	allocationCount := testing.AllocsPerRun(100, func() {
		packet := Append(Append(buffer, 1200, payload), 600, payload)
		if size, _ := Measure(Filter(packet, func(record Record) bool { return record.NominalSize < 1000 })); size != 600 {
			t.Errorf("nominal size = %d, expected 600", size)
		}
	})
	if allocationCount != 0 {
		t.Errorf("%v allocations, expected 0", allocationCount)
	}
}

func FuzzFilter(f *testing.F) {
	for mask := range uint8(8) {
		f.Add(newExampleBundle(), mask)
	}
	f.Fuzz(func(t *testing.T, packet []byte, mask uint8) {
		if size, _ := Measure(packet); size < len(packet) {
			t.Fatalf("nominal size %d is below the real size %d", size, len(packet))
		}
		var expected []byte
		for index, record := range slices.Collect(Records(packet)) {
			if mask>>(index%8)&1 == 1 {
				expected = Append(expected, record.NominalSize, record.Payload)
			}
		}
		index := -1
		actual := Filter(bytes.Clone(packet), func(Record) bool {
			index++
			return mask>>(index%8)&1 == 1
		})
		if !bytes.Equal(actual, expected) {
			t.Fatalf("Filter = %x, expected %x", actual, expected)
		}
	})
}
