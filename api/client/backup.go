package client

import (
	"context"

	"google.golang.org/protobuf/types/known/emptypb"

	"github.com/gang-cluster/gang/api/gangpb"
)

// ReadRecords returns the managers' records as of one moment, in the form that a backup holds.
func (c *Client) ReadRecords(ctx context.Context) (records []byte, err error) {
	err = repeatTransfer(ctx, func() error {
		records = nil
		stream, err := c.ExportRecords(ctx, &emptypb.Empty{})
		if err != nil {
			return err
		}
		return receiveAll(stream, func(chunk *gangpb.Chunk) error {
			records = append(records, chunk.GetData()...)
			return nil
		})
	})
	return records, err
}
