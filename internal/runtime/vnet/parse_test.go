package vnet

import (
	"bytes"
	"crypto/sha256"
	"testing"

	"google.golang.org/protobuf/proto"

	"github.com/gang-cluster/gang/internal/protocol/vnetpb"
)

func TestRankAddressRoundTrips(t *testing.T) {
	for _, rank := range []int{0, 254, 255, 256, 65533} {
		if actual := getAddressRank(GetRankAddress(rank)); actual != rank {
			t.Errorf("address %s has rank %d, expected %d", GetRankAddress(rank), actual, rank)
		}
	}
}

func FuzzParseSockaddr(f *testing.F) {
	f.Add(formatRankSockaddr(3, testPort))
	f.Fuzz(func(t *testing.T, data []byte) {
		if address, err := parseSockaddr(data); err == nil && !bytes.Equal(formatSockaddr(address)[:8], data[:8]) {
			t.Errorf("%x was parsed as %s", data, address)
		}
	})
}

func FuzzReadFrame(f *testing.F) {
	f.Add(append([]byte{0, 0, 0, 1, 7}, make([]byte, sha256.Size+5)...))
	f.Fuzz(func(t *testing.T, data []byte) {
		reader := bytes.NewReader(data)
		body, tag, err := readFrame(reader, maxHelloBytes)
		if err == nil && (len(body) > maxHelloBytes || reader.Len() != len(data)-frameHeaderBytes-len(body)-len(tag)) {
			t.Errorf("a frame with %d body bytes left %d of %d bytes", len(body), reader.Len(), len(data))
		}
	})
}

func FuzzRestoreEndpoint(f *testing.F) {
	f.Add(must(proto.Marshal(&vnetpb.Endpoint{
		FormatVersion: formatVersion,
		Listeners:     []*vnetpb.Listener{{FileId: 1, Backlog: []uint64{7}}},
		Streams:       []*vnetpb.Stream{{End: &vnetpb.StreamEnd{StreamId: 7}}},
	})))
	job := newNetwork(f, 1, 0).jobs[0]
	f.Fuzz(func(t *testing.T, data []byte) {
		state := &vnetpb.Endpoint{}
		if proto.Unmarshal(data, state) != nil {
			return
		}
		if endpoint, err := job.RestoreEndpoint(0, state); err == nil {
			endpoint.Close()
		}
		if job.findEndpoint(0) != nil {
			t.Error("a rejected or closed endpoint is registered")
		}
	})
}
