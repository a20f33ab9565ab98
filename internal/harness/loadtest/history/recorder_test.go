package history_test

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/galewright/galewright/internal/peer/engine/dataplane/packet"

	"github.com/stretchr/testify/require"

	"github.com/galewright/galewright/internal/harness/loadtest/history"
	"github.com/galewright/galewright/internal/harness/loadtest/history/historytest"
	"github.com/galewright/galewright/internal/harness/loadtest/scenario"
	"github.com/galewright/galewright/internal/peer/transport"
	"github.com/galewright/galewright/internal/wire"
)

type fixture struct {
	*history.Instance
	recorder *history.Recorder
	now      time.Duration
}

func newFixture() *fixture {
	f := new(fixture)
	f.recorder = history.NewRecorder(func() time.Duration { return f.now })
	f.Instance = f.recorder.StartInstance(wire.Role_FIELD)
	return f
}

func TestFinishShiftsRecordsAndKeepsFramesAheadOfReports(t *testing.T) {
	f := newFixture()
	f.now = 1500900 * time.Microsecond
	f.RecordDecode(1400*time.Millisecond, 900, 3)
	for range 2 {
		f.RecordStatus(history.Status{Status: wire.Status_HEALTHY})
	}
	session := f.recorder.Finish(2000950*time.Microsecond, history.Description{})
	require.Len(t, session.Statuses, 1)
	require.Equal(t, -500050*time.Microsecond, session.Statuses[0].At)
	require.Equal(t, []history.DecodedFrame{{-601, -501, 900, 3}}, session.Decodes)
}

// discardingTransport opens paths that discard datagrams.
type discardingTransport struct{ transport.Path }

func (d discardingTransport) OpenPath(wire.Role, *wire.PathConfig, transport.Handler) (transport.Path, error) {
	return d, nil
}

func (discardingTransport) SendDatagrams(transport.RouteID, []wire.Datagram) {}

func buildDatagrams(epoch wire.Epoch, control []byte, sequence uint64, records []byte) []wire.Datagram {
	header := packet.Header{Mode: packet.ReportLater, Route: 1, Sequence: sequence}
	return []wire.Datagram{{Bytes: append(header.AppendTo(wire.AppendDatagramHeader(nil, epoch, control)), records...)}}
}

func TestTapClassifiesControlsRecordsAndPieces(t *testing.T) {
	f := newFixture()
	path, err := f.TapTransport(discardingTransport{}).OpenPath(wire.Role_FIELD, &wire.PathConfig{Id: 1}, nil)
	require.NoError(t, err)
	for epoch, heartbeat := range []*wire.Heartbeat{nil, {}} {
		control, err := (&wire.Control{Probe: &wire.Probe{SentAtUs: 1}, Heartbeat: heartbeat}).MarshalVT()
		require.NoError(t, err)
		path.SendDatagrams(1, buildDatagrams(wire.Epoch(epoch), control, 0, packet.AppendRecord(nil, packet.KindReport, nil)))
	}
	path.SendDatagrams(1, buildDatagrams(2, nil, 1, packet.AppendRecord(nil, packet.KindStatus, nil)))
	for index, part := range append(packet.StartLastRecord(nil, packet.KindFragment), 0) {
		path.SendDatagrams(1, buildDatagrams(3, nil, uint64(2+index), append(packet.StartPiece(nil, index, 2), part)))
	}
	var flows []string
	for _, traffic := range f.recorder.Finish(0, history.Description{}).Traffic {
		flows = append(flows, fmt.Sprintf("%d %s under epoch %d", traffic.Count, traffic.Kind, traffic.Epoch))
	}
	require.Equal(t, []string{"1 heartbeats under epoch 1", "1 feedback under epoch 2", "1 frames under epoch 3"}, flows)
}

func TestTrafficSplitsAtGapsEpochsAndActions(t *testing.T) {
	f := newFixture()
	path, err := f.TapTransport(discardingTransport{}).OpenPath(wire.Role_FIELD, &wire.PathConfig{Id: 1}, nil)
	require.NoError(t, err)
	sendFrames := func(count int, epoch wire.Epoch) {
		for range count {
			f.now += time.Second
			path.SendDatagrams(1, buildDatagrams(epoch, nil, 0, packet.StartLastRecord(nil, packet.KindFragment)))
		}
	}
	sendFrames(2, 1)
	f.now += history.MaxTrafficGap
	sendFrames(3, 1)
	sendFrames(4, 2)
	require.NoError(t, f.RecordAction(scenario.PauseVideo, 0, func() error { return nil }))
	require.Error(t, f.RecordAction(scenario.Mute, 0, func() error { return errors.New("rejected") }))
	sendFrames(1, 2)

	session := f.recorder.Finish(0, history.Description{})
	var counts []int
	for _, traffic := range session.Traffic {
		counts = append(counts, traffic.Count)
	}
	require.Equal(t, []int{2, 3, 4, 1}, counts)
	require.Len(t, session.Actions, 1)
}

func TestSocketOmitsCredentialsAndIdlePings(t *testing.T) {
	encodeMessage := func(message interface{ MarshalVT() ([]byte, error) }) []byte {
		encoded, err := message.MarshalVT()
		require.NoError(t, err)
		return encoded
	}
	f := newFixture()
	socket := f.OpenSocket()
	exchangePing := func() {
		socket.RecordSent(encodeMessage(&wire.ClientMessage{Ping: 1}))
		socket.RecordReceived(encodeMessage(&wire.ServerMessage{Pong: 1}))
	}
	rejoin := historytest.NewBeginRequest(0, wire.Outcome_NO_OUTCOME, wire.Step_REJOIN)
	socket.RecordSent(encodeMessage(&wire.ClientMessage{Hello: &wire.Hello{Token: "secret"},
		Requests: []*wire.Request{rejoin}}))
	exchangePing()
	socket.RecordReceived(encodeMessage(&wire.ServerMessage{
		Reply:  &wire.Reply{RequestId: rejoin.Id, Result: wire.Result_APPLIED},
		Update: &wire.Update{PathConfigs: []*wire.PathConfig{{Password: "secret"}}},
		Signal: &wire.Signal{Descriptions: []*wire.Description{{IcePassword: "secret"}}},
	}))
	exchangePing()

	messages := f.recorder.Finish(0, history.Description{}).Messages
	require.Len(t, messages, 4)
	for _, message := range messages {
		require.NotContains(t, string(message.Encoded), "secret")
	}
}
