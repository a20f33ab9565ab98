package packet_test

import (
	"errors"
	"reflect"
	"testing"
	"time"

	"github.com/galewright/galewright/internal/peer/engine/dataplane/packet"
	"github.com/galewright/galewright/internal/wire"
)

var exampleReport = packet.Report{
	Path: 3, Route: 200, SentAt: time.Hour, RejectedEnd: 5,
	Ranges:   []packet.Range{{Start: 2, End: 700}, {Start: 701, End: 702}},
	Arrivals: []time.Duration{time.Hour - time.Second, packet.NoArrival, time.Hour},
}

func TestReportSurvivesEncoding(t *testing.T) {
	var parsed packet.Report
	if err := parsed.Parse(exampleReport.AppendTo(nil)); err != nil || !reflect.DeepEqual(parsed, exampleReport) {
		t.Errorf("parsed %+v with error %v, expected %+v", parsed, err, exampleReport)
	}
}

func FuzzReport(f *testing.F) {
	f.Add(exampleReport.AppendTo(nil))
	f.Fuzz(func(t *testing.T, body []byte) {
		var first, second packet.Report
		if err := first.Parse(body); errors.Is(err, wire.ErrMalformed) {
			return
		}
		if err := second.Parse(first.AppendTo(nil)); err != nil || !reflect.DeepEqual(first, second) {
			t.Errorf("report %+v became %+v with error %v", first, second, err)
		}
	})
}
