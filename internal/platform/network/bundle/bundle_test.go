package bundle

import (
	"bytes"
	"reflect"
	"slices"
	"testing"
	"time"
)

func newExampleBundle() []byte {
	packet := Append(nil, Record{1200, []byte("first"), 0})
	packet = Append(packet, Record{0, []byte("second"), time.Millisecond})
	return Append(packet, Record{300, nil, time.Hour})
}

func TestRecordsRoundTrip(t *testing.T) {
	packet := newExampleBundle()
	expected := []Record{
		{1200, []byte("first"), 0}, {Overhead + 6, []byte("second"), time.Millisecond}, {300, []byte{}, MaxGap},
	}
	if actual := slices.Collect(Records(packet)); !reflect.DeepEqual(actual, expected) {
		t.Errorf("records = %v, expected %v", actual, expected)
	}
	if size, count := Measure(packet); size != 1512 || count != 3 {
		t.Errorf("Measure = %d, %d, expected 1512, 3", size, count)
	}
}

func TestMalformedPacketsAreChargedTheirRealSize(t *testing.T) {
	for name, packet := range map[string][]byte{
		"empty":                   {},
		"no record":               {Magic},
		"other first byte":        {0x80, 0, 9, 0, 0, 0},
		"truncated payload":       {Magic, 1, 0, 0, 2, 0, 'x'},
		"trailing byte":           append(newExampleBundle(), 0),
		"nominal below real size": {Magic, 0, 6, 0, 1, 0, 'x'},
	} {
		if size, count := Measure(packet); IsValid(packet) || size != len(packet) || count != 1 {
			t.Errorf("%s: IsValid = %t, Measure = %d, %d", name, IsValid(packet), size, count)
		}
	}
}

func TestHotPathDoesNotAllocate(t *testing.T) {
	buffer, payload := make([]byte, 0, 1500), make([]byte, 100)
	allocationCount := testing.AllocsPerRun(100, func() {
		packet := Append(Append(buffer, Record{1200, payload, 0}), Record{600, payload, time.Millisecond})
		if size, _ := Measure(packet); size != 1800 || GetSpan(packet) != time.Millisecond {
			t.Errorf("nominal size = %d and span = %v, expected 1800 and 1ms", size, GetSpan(packet))
		}
	})
	if allocationCount != 0 {
		t.Errorf("%v allocations, expected 0", allocationCount)
	}
}

func FuzzRecords(f *testing.F) {
	f.Add(newExampleBundle())
	f.Fuzz(func(t *testing.T, packet []byte) {
		if size, _ := Measure(packet); size < len(packet) {
			t.Fatalf("nominal size %d is below the real size %d", size, len(packet))
		}
		var encoded []byte
		for record := range Records(packet) {
			encoded = Append(encoded, record)
		}
		if !bytes.HasPrefix(packet, encoded) || IsValid(packet) && len(encoded) != len(packet) {
			t.Fatalf("the records of %x encode as %x", packet, encoded)
		}
	})
}
