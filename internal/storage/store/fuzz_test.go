package store

import (
	"bytes"
	"encoding/binary"
	"slices"
	"testing"

	"github.com/zeebo/xxh3"
	"google.golang.org/protobuf/proto"

	"github.com/gang-cluster/gang/internal/base/frame"
	"github.com/gang-cluster/gang/internal/storage/store/storepb"
)

var sampleBlock = block{span{65, 0}, address{7, 9}, blockHash{1, 2}, 1}

func FuzzReference(f *testing.F) {
	contents, _ := cutChecksum(encodeReference(3, sampleBlock))
	f.Add(contents)
	f.Fuzz(func(t *testing.T, contents []byte) {
		reference := appendChecksum(slices.Clone(contents))
		if lineageID, top, err := decodeReference(reference); err == nil && !bytes.Equal(encodeReference(lineageID, top), reference) {
			t.Fatalf("reference %x does not survive a round trip", reference)
		}
	})
}

func FuzzNode(f *testing.F) {
	page := make([]byte, pageSize)
	(&node{1: sampleBlock}).encode(page)
	f.Add(appendPointer(nil, block{span: span{64, 1}, dataPageCount: 1}), page)
	f.Fuzz(func(t *testing.T, pointer, data []byte) {
		parents, err := decodeBlocks(pointer)
		if err != nil || len(parents) == 0 || parents[0].level == 0 {
			return
		}
		page := make([]byte, pageSize)
		copy(page, data)
		children, err := decodeNode(parents[0], page)
		if err != nil {
			return
		}
		for _, child := range listChildren([]*node{children}) {
			if child.level >= parents[0].level || !parents[0].contains(child.span) {
				t.Fatalf("%v is not below %v", child, parents[0])
			}
		}
	})
}

func FuzzRequest(f *testing.F) {
	page := generateData(newRandom(1), pageSize)
	header, _ := proto.Marshal(&storepb.Request{Operation: &storepb.Request_Put{Put: &storepb.Put{
		Runs: []*storepb.PageRun{{SegmentId: 1, PageCount: 1}}, Checksum: xxh3.Hash(page)}}})
	f.Add(slices.Concat(binary.LittleEndian.AppendUint64(nil, pageSize<<32|uint64(len(header))), header, page))
	f.Add(bytes.Repeat([]byte{0xff}, frame.PrefixSize))
	f.Fuzz(func(t *testing.T, frame []byte) {
		var request storepb.Request
		payload, err := receiveFrame(bytes.NewReader(frame), &request, make([]byte, 2*pageSize))
		if err != nil {
			return
		}
		runs, _ := decodePut(request.GetPut(), payload)
		for _, run := range runs {
			if run.getOffset() < 0 || run.getLength() > int64(len(payload)) || run.getEndPage() > maxSegmentPageCount {
				t.Fatalf("run %v exceeds a segment or the payload of %d bytes", run, len(payload))
			}
		}
	})
}

func FuzzPinRecord(f *testing.F) {
	seed, _ := proto.Marshal(&storepb.PinRecord{Pins: []*storepb.Pin{{Reference: encodeReference(3, sampleBlock)}}})
	f.Add(seed)
	f.Fuzz(func(t *testing.T, data []byte) {
		first, second := newJob(&Store{}, testJob), newJob(&Store{}, testJob)
		if first.loadPins(data) != nil {
			return
		}
		record, _ := first.buildRecord()
		data, err := proto.Marshal(record)
		checkNoError(t, err)
		checkNoError(t, second.loadPins(data))
		if reloaded, _ := second.buildRecord(); second.floor != first.floor || len(reloaded.GetPins()) != len(record.GetPins()) {
			t.Fatalf("record %v was reloaded as %v", record, reloaded)
		}
	})
}
