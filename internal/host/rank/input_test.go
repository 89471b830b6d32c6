package rank

import (
	"context"
	"testing"

	"golang.org/x/sys/unix"
	"google.golang.org/grpc"

	"github.com/gang-cluster/gang/api/gangpb"
	"github.com/gang-cluster/gang/internal/protocol/workerpb"
)

// completeInput serves a standard input that has ended.
type completeInput struct {
	workerpb.SharedClient
	data []byte
}

func (c completeInput) ReadStdin(_ context.Context, request *workerpb.ReadStdinRequest, _ ...grpc.CallOption) (*gangpb.Chunk, error) {
	return &gangpb.Chunk{Data: c.data[request.Offset:]}, nil
}

func TestRefillMakesInputReadableAtItsOffset(t *testing.T) {
	const inputSize = 1 << 20 // more than a pipe holds
	host := &Host{}
	host.ConnectShared = func(string) (workerpb.SharedClient, error) { return completeInput{data: make([]byte, inputSize)}, nil }
	for _, offset := range []uint64{0, inputSize - 1, inputSize} {
		agentEnd, guestEnd, err := openPipe(true)
		if err != nil {
			t.Fatal(err)
		}
		t.Cleanup(func() { _, _ = agentEnd.Close(), guestEnd.Close() })
		stdin := &inputPipe{pipe: agentEnd, guestEnd: guestEnd, shared: &sharedClient{host: host}, writtenSize: offset}
		if _, isReadable, err := stdin.capture(); isReadable || err != nil {
			t.Fatalf("an empty pipe has isReadable=%t, %v", isReadable, err)
		}
		if err := stdin.refill(t.Context()); err != nil {
			t.Fatal(err)
		}
		if count, err := unix.Poll([]unix.PollFd{{Fd: int32(guestEnd.Fd()), Events: unix.POLLIN}}, 0); count != 1 {
			t.Errorf("offset %d: poll returned %d, %v; expected 1", offset, count, err)
		}
		if consumedSize, isReadable, err := stdin.capture(); consumedSize != offset || !isReadable || err != nil {
			t.Errorf("capture returned %d, %t, %v; expected %d, true", consumedSize, isReadable, err, offset)
		}
	}
}
