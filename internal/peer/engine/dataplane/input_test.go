package dataplane_test

import (
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/galewright/galewright/internal/peer/engine/dataplane"
	"github.com/galewright/galewright/internal/peer/engine/dataplane/packet"
	"github.com/galewright/galewright/internal/peer/engine/transfer"
	"github.com/galewright/galewright/internal/peer/storage/store"
	"github.com/galewright/galewright/internal/peer/transport"
	"github.com/galewright/galewright/internal/wire"
)

const uploadID, downloadID = 1, 2

func buildFileInfo(size uint64) *wire.FileInfo {
	return &wire.FileInfo{Name: "scan.bin", Size: size, Digest: make([]byte, 32), ChunkSize: wire.ChunkSize}
}

var onlyRoute = dataplane.RouteKey{Path: 1, Route: 1}

func buildLargestControl(time.Duration) []byte { return make([]byte, wire.MaxControlSize) }

// newActivePlane returns a plane that has one active transfer in each direction.
func newActivePlane(role wire.Role, upload, download *wire.FileInfo) *dataplane.Plane {
	plane := dataplane.New(dataplane.Config{Role: role, StoreID: "local", BuildControl: buildLargestControl})
	plane.SetEpoch(0, 1)
	plane.SetPaths(0, []*wire.Path{{Id: 1}})
	plane.HandleRouteOpen(0, 1, transport.Route{ID: 1, Overhead: headerSize})
	plane.HandleTransferChange(
		&wire.Transfer{Id: uploadID, Sender: wire.Role_FIELD, File: upload, State: wire.TransferState_TRANSFER_ACTIVE},
	)
	plane.HandleTransferChange(
		&wire.Transfer{
			Id:     downloadID,
			Sender: wire.Role_EXPERT,
			File:   download,
			State:  wire.TransferState_TRANSFER_ACTIVE,
		},
	)
	return plane
}

var zeroChunk = make([]byte, wire.ChunkSize)

// pollWithoutDisk completes each disk operation at once, and passes each datagram's body to deliver.
func pollWithoutDisk(tb testing.TB, plane *dataplane.Plane, now time.Duration, deliver func([]byte) error) {
	output := plane.Poll(now)
	for _, operation := range output.Operations {
		for i, chunk := range operation.Chunks {
			operation.Chunks[i].Data = zeroChunk[:operation.File.GetChunkLength(chunk.Index)]
		}
		if err := plane.HandleOperationResult(now, transfer.Result{Operation: operation}); err != nil {
			tb.Fatal(err)
		}
	}
	for _, transmission := range output.Transmissions {
		for _, datagram := range transmission.Datagrams {
			_, _, body, err := wire.ParseDatagram(datagram.Bytes)
			if err = errors.Join(err, deliver(body)); err != nil || len(datagram.Bytes) > wire.MaxDatagramSize {
				tb.Fatalf("datagram of %d bytes: %v", len(datagram.Bytes), err)
			}
		}
	}
}

func discardDatagram([]byte) error { return nil }

func buildSegment(number uint64, chunkIndex uint16, segmentIndex byte, payloadSize int) []byte {
	header := packet.Header{Mode: packet.ReportLater, Route: 1, Sequence: number}.AppendTo(nil)
	body := binary.BigEndian.AppendUint64(packet.StartLastRecord(header, packet.KindSegment), downloadID)
	return append(append(binary.BigEndian.AppendUint16(body, chunkIndex), segmentIndex), zeroChunk[:payloadSize]...)
}

func FuzzPacketReceived(f *testing.F) {
	inventory, err := (&transfer.Inventory{Transfer: uploadID, RunLengths: []uint32{0, 1}}).MarshalVT()
	if err != nil {
		f.Fatal(err)
	}
	report := packet.Report{Path: 1, Route: 1, Ranges: []packet.Range{{End: 1}}, Arrivals: []time.Duration{0}}
	feedback := packet.Header{Mode: packet.Probe, Route: 1, Sequence: 3}.AppendTo(nil)
	feedback = packet.AppendRecord(
		feedback,
		packet.KindStatus,
		packet.Status{Number: 1, FileWindow: 9000}.AppendTo(nil),
	)
	feedback = packet.AppendRecord(feedback, packet.KindReport, report.AppendTo(nil))
	feedback = packet.AppendRecord(feedback, packet.KindInventories, append([]byte{byte(len(inventory))}, inventory...))
	feedback = packet.AppendRecord(feedback, packet.KindQuery, binary.BigEndian.AppendUint64([]byte{0}, downloadID))
	report.Ranges[0].End = 4
	f.Add(feedback, buildSegment(0, 2, 0, 33), packet.AppendRecord([]byte{0}, packet.KindReport, report.AppendTo(nil)))
	f.Fuzz(func(t *testing.T, first, second, third []byte) {
		file := buildFileInfo(2*wire.ChunkSize + 1)
		plane := newActivePlane(wire.Role_FIELD, file, file)
		for step, body := range slices.Repeat([][]byte{first, second, third}, 3) {
			now := time.Duration(step) * 300 * ms
			pollWithoutDisk(t, plane, now, discardDatagram)
			plane.TakeChanges(now)
			if deadline, _ := plane.GetDeadline(); deadline <= now {
				t.Fatalf("the deadline is %v directly after a Poll at %v", deadline, now)
			}
			err := plane.HandlePacket(now, onlyRoute, wire.Datagram{Bytes: body}, true)
			if err != nil && !errors.Is(err, wire.ErrMalformed) {
				t.Fatalf("error %v does not wrap ErrMalformed", err)
			}
			size := uint64(len(first) + len(second) + len(third))
			if statistics := plane.GetStatistics(now); statistics.Estimate <= 0 || statistics.ReceivedBytes > size {
				t.Fatalf("statistics %+v after %d distinct bytes", statistics, size)
			}
		}
	})
}

func TestSegmentOutsideItsFileIsMalformed(t *testing.T) {
	file := buildFileInfo(wire.ChunkSize + 1)
	plane := newActivePlane(wire.Role_FIELD, file, file)
	pollWithoutDisk(t, plane, 0, discardDatagram)
	for _, body := range [][]byte{
		nil, {0, 1}, buildSegment(0, 2, 0, 33), buildSegment(0, 1, 1, 0),
		buildSegment(0, 1, 0, 34), buildSegment(0, 0, 60, 1093),
	} {
		if err := plane.HandlePacket(0, onlyRoute, wire.Datagram{Bytes: body}, true); !errors.Is(err, wire.ErrMalformed) {
			t.Errorf("segment %.12x: error %v, expected ErrMalformed", body, err)
		}
	}
}

func TestFeedbackFitsADatagramUnderScatteredLoss(t *testing.T) {
	file := buildFileInfo(wire.MaxFileSize)
	plane := newActivePlane(wire.Role_FIELD, file, file)
	pollWithoutDisk(t, plane, 0, discardDatagram)
	for number := range uint64(30_000) {
		// The first 400 chunks become complete and 100 more stay partial.
		chunkIndex, segmentIndex, size := uint16(number/60*65), byte(number%60), 1093
		if segmentIndex == 59 && number > 400*60 {
			continue
		} else if segmentIndex == 59 {
			size = 1081
		}
		body := buildSegment(1<<34+number*60, chunkIndex, segmentIndex, size)
		if err := plane.HandlePacket(time.Duration(number)*ms, onlyRoute, wire.Datagram{Bytes: body}, true); err != nil {
			t.Fatal(err)
		}
	}
	pollWithoutDisk(t, plane, time.Minute, discardDatagram)
	plane.SetEpoch(time.Minute, 2)
	pollWithoutDisk(t, plane, time.Minute, discardDatagram)
}

func TestReplacedStoreStopsWorkAndFailsNothing(t *testing.T) {
	plane := newActivePlane(wire.Role_FIELD, buildFileInfo(1), buildFileInfo(1))
	result := transfer.Result{Operation: plane.Poll(0).Operations[0], Err: fmt.Errorf("open: %w", store.ErrReplaced)}
	if err := plane.HandleOperationResult(0, result); !errors.Is(err, store.ErrReplaced) {
		t.Errorf("error %v, expected ErrReplaced", err)
	}
	if later := 2 * transfer.DiskTimeout; len(plane.Poll(later).Operations) > 0 || plane.TakeChanges(later) != nil {
		t.Error("a replaced instance still uses the disk or the registry")
	}
}

func TestTransferOfAnotherStoreFails(t *testing.T) {
	plane := newActivePlane(wire.Role_FIELD, buildFileInfo(1), buildFileInfo(1))
	plane.HandleTransferChange(&wire.Transfer{
		Id:      downloadID,
		Version: 1,
		Sender:  wire.Role_EXPERT,
		File:    buildFileInfo(1),
		State:   wire.TransferState_TRANSFER_ACTIVE,
		StoreId: "other",
	})
	if changes := plane.TakeChanges(0); len(changes) != 1 || changes[0].State != wire.TransferState_TRANSFER_FAILED {
		t.Errorf("changes %v, expected one failure", changes)
	}
}

func TestOffersAreLimitedAndARefusedOneFails(t *testing.T) {
	plane := dataplane.New(dataplane.Config{Role: wire.Role_FIELD})
	plane.SetEpoch(0, 1)
	for id := range wire.TransferID(wire.MaxUnfinishedTransferCount + 1) {
		err := plane.SendFile(id+1, buildFileInfo(1))
		if errors.Is(err, transfer.ErrTooManyTransfers) != (id == wire.MaxUnfinishedTransferCount) {
			t.Fatalf("transfer %d: unexpected result %v", id+1, err)
		}
	}
	plane.Poll(0)
	changes := plane.TakeChanges(0)
	plane.HandleChangesReply(0, wire.Result_INVALID, "quota")
	progress := plane.Poll(0).Progress
	if len(progress) != len(changes) || progress[0].State != wire.TransferState_TRANSFER_FAILED {
		t.Errorf("%d progress events for %d refused offers, expected a failure for each", len(progress), len(changes))
	}
}

// BenchmarkSegmentCost measures the CPU time and memory of both planes for a file, without disks and links.
func BenchmarkSegmentCost(b *testing.B) {
	file := buildFileInfo(256 << 20)
	b.SetBytes(int64(file.Size))
	b.ReportAllocs()
	for b.Loop() {
		planes := []*dataplane.Plane{
			newActivePlane(wire.Role_FIELD, file, buildFileInfo(0)),
			newActivePlane(wire.Role_EXPERT, file, buildFileInfo(0)),
		}
		for now := time.Duration(0); planes[1].GetStatistics(now).ReceivedBytes < file.Size; now += time.Millisecond {
			for index, plane := range planes {
				pollWithoutDisk(b, plane, now, func(body []byte) error {
					return planes[1-index].HandlePacket(now, onlyRoute, wire.Datagram{Bytes: body}, true)
				})
			}
		}
	}
}
