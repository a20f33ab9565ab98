package netem

import (
	"bytes"
	"slices"
	"testing"
	"time"

	"github.com/pion/stun/v4"
	"github.com/stretchr/testify/require"

	"github.com/galewright/galewright/internal/platform/network/bundle"
)

func newBundle(nominalSizes ...int) (packet []byte) {
	for _, size := range nominalSizes {
		packet = bundle.Append(packet, bundle.Record{NominalSize: size, Payload: []byte("data")})
	}
	return packet
}

func removeGaps(datagram []byte) []byte {
	wrapper, payload := unwrapDatagram(datagram)
	var records []byte
	for record := range bundle.Records(payload) {
		record.Gap = 0
		records = bundle.Append(records, record)
	}
	return wrapper.wrapPayload(records)
}

func newIndication(method stun.Method, payload []byte) []byte {
	return stun.MustBuild(stun.NewType(method, stun.ClassIndication),
		stun.RawAttribute{Type: stun.AttrData, Value: payload},
		stun.RawAttribute{Type: stun.AttrXORPeerAddress, Value: []byte{0, 1, 2, 3, 4, 5, 6, 7}},
		stun.Fingerprint).Raw
}

var framings = map[string]func(payload []byte) []byte{
	"bare":            func(payload []byte) []byte { return payload },
	"ChannelData":     func(payload []byte) []byte { return append([]byte{0x40, 7, 0, byte(len(payload))}, payload...) },
	"Send indication": func(payload []byte) []byte { return newIndication(stun.MethodSend, payload) },
	"Data indication": func(payload []byte) []byte { return newIndication(stun.MethodData, payload) },
}

func TestEachRecordIsChargedAndDroppedSeparately(t *testing.T) {
	for name, wrap := range framings {
		runShaper(t, "mtu_bytes: 1200, queue_bytes: 2500", "", func(f *fixture) {
			peer, relay := f.openSocketPair()
			// 1190 exceeds the MTU with its headers, and 1002 overflows the queue.
			payload := newBundle(1000, 1190, 1001, 1002, 100)
			require.NoError(f, peer.WriteTo(wrap(payload), relay.LocalAddr()))
			f.sleepUntil(100)

			headerSize := udpHeaderSize + len(wrap(payload)) - len(payload)
			require.Len(f, relay.listArrivals(), 1, name)
			require.Equal(f, wrap(newBundle(1000, 1001, 100)), removeGaps(relay.listArrivals()[0].data), name)
			require.InDelta(f, 50+float64(2101+3*headerSize)/1000, relay.listArrivalTimes()[0], 1e-6, name)
			require.EqualValues(f, 4293+5*headerSize, f.host.GetCounters().SentBytes, name)
		})
	}
}

func TestRecordsKeepTheArrivalTimesOfSeparatePackets(t *testing.T) {
	for name, wrap := range framings {
		runShaper(t, "up_kbps: 1000", "", func(f *fixture) {
			peer, relay := f.openSocketPair()
			payload := newBundle(slices.Repeat([]int{1000}, 10)...)
			require.NoError(f, peer.WriteTo(wrap(payload), relay.LocalAddr()))
			f.sleepUntil(200)

			var actualTimes, expectedTimes []float64
			packetTime := float64(1000+udpHeaderSize+len(wrap(payload))-len(payload)) * 8 / 1000
			for index, received := range relay.listArrivals() {
				_, records := unwrapDatagram(received.data)
				age := bundle.GetSpan(records)
				require.LessOrEqual(f, age, bundle.MaxGap, name)
				for record := range bundle.Records(records) {
					age -= record.Gap
					actualTimes = append(actualTimes, relay.listArrivalTimes()[index]-float64(age)/float64(time.Millisecond))
					expectedTimes = append(expectedTimes, 50+packetTime*float64(len(actualTimes)))
				}
			}
			require.Len(f, actualTimes, 10, name)
			require.InDeltaSlice(f, expectedTimes, actualTimes, 0.1, name)
		})
	}
}

func TestDuplicatedRecordsTravelAlone(t *testing.T) {
	for name, wrap := range framings {
		runShaper(t, "duplicate: 1", "", func(f *fixture) {
			peer, relay := f.openSocketPair()
			require.NoError(f, peer.WriteTo(wrap(newBundle(500, 600)), relay.LocalAddr()))
			f.sleepUntil(100)
			expected := [][]byte{newBundle(500, 600), newBundle(500), newBundle(600)}
			isEqual := func(received arrival, payload []byte) bool {
				return bytes.Equal(removeGaps(received.data), wrap(payload))
			}
			require.True(f, slices.EqualFunc(relay.listArrivals(), expected, isEqual), "%s: %v", name, relay.listArrivals())
		})
	}
}

func FuzzUnwrapDatagram(f *testing.F) {
	for _, wrap := range framings {
		f.Add(wrap(newBundle(500, 600)))
	}
	f.Fuzz(func(t *testing.T, datagram []byte) {
		wrapper, _ := unwrapDatagram(datagram)
		_, payload := unwrapDatagram(wrapper.wrapPayload(newBundle(700)))
		require.Equal(t, newBundle(700), payload)
	})
}

func TestOnlySmallBundleSharesThePreviousDatagram(t *testing.T) {
	for _, name := range []string{"bare", "ChannelData"} {
		runShaper(t, "", "", func(f *fixture) {
			peer, relay := f.openSocketPair()
			for _, size := range []int{1000, 100, 900} {
				require.NoError(f, peer.WriteTo(framings[name](newBundle(size)), relay.LocalAddr()))
			}
			f.sleepUntil(1)
			require.NoError(f, peer.WriteTo(framings[name](newBundle(90)), relay.LocalAddr()))
			f.sleepUntil(100)
			expected := [][]byte{newBundle(1000, 100), newBundle(900), newBundle(90)}
			isEqual := func(received arrival, payload []byte) bool {
				return bytes.Equal(received.data, framings[name](payload))
			}
			require.True(f, slices.EqualFunc(relay.listArrivals(), expected, isEqual), "%s: %v", name, relay.listArrivals())
			headerSize := udpHeaderSize + len(framings[name](nil))
			require.InDelta(f, 50+float64(1100+2*headerSize)/1000, relay.listArrivalTimes()[0], 1e-6, name)
		})
	}
}
