package transport

import (
	"google.golang.org/grpc"

	"github.com/gang-cluster/gang/api/gangpb"
)

// ChunkWriter sends the data of each Write as one message of Stream.
type ChunkWriter struct {
	Stream grpc.ServerStreamingServer[gangpb.Chunk]
}

// Write implements io.Writer.
func (w ChunkWriter) Write(data []byte) (int, error) {
	if err := w.Stream.Send(&gangpb.Chunk{Data: data}); err != nil {
		return 0, err
	}
	return len(data), nil
}
