package wire

import (
	"bytes"
	"errors"
	"testing"

	"google.golang.org/protobuf/proto"

	"github.com/gang-cluster/gang/internal/base/frame"
	"github.com/gang-cluster/gang/internal/storage/jobfs/jobfspb"
)

func encodeFrame(t testing.TB, message proto.Message, payload []byte) []byte {
	var stream bytes.Buffer
	writer := NewWriter(&stream)
	if err := errors.Join(writer.WriteFrame(message, payload), writer.Flush()); err != nil {
		t.Fatal(err)
	}
	return stream.Bytes()
}

func FuzzReadFrame(f *testing.F) {
	f.Add(encodeFrame(f, &jobfspb.Request{Id: 7, Operation: &jobfspb.Request_Lookup{Lookup: []byte("name")}}, []byte("payload")))
	f.Add(bytes.Repeat([]byte{0xff}, frame.PrefixSize))
	f.Fuzz(func(t *testing.T, stream []byte) {
		expected, actual := &jobfspb.Request{}, &jobfspb.Request{}
		expectedPayload, err := NewReader(bytes.NewReader(stream)).ReadFrame(expected)
		if err != nil {
			return
		}
		actualPayload, err := NewReader(bytes.NewReader(encodeFrame(t, expected, expectedPayload.Bytes()))).ReadFrame(actual)
		if err != nil || !proto.Equal(actual, expected) || !bytes.Equal(actualPayload.Bytes(), expectedPayload.Bytes()) {
			t.Fatalf("frame after encoding: %v with error %v, expected %v", actual, err, expected)
		}
	})
}
