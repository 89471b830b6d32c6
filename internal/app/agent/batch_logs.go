package agent

import (
	"context"
	"errors"
	"io/fs"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/gang-cluster/gang/api/gangpb"
	"github.com/gang-cluster/gang/internal/storage/sparse"
)

func (s *agentService) SaveLog(ctx context.Context, request *gangpb.SaveLogRequest) (*gangpb.SavedImage, error) {
	var saved *gangpb.SavedImage
	err := s.runOnDisk(func() error {
		var readErr error
		image, _, err := s.writeInput(ctx, request.JobId, func(w sparse.Writer) error {
			readErr = s.getUnsavedLogs().WriteImage(ctx, request.JobId, w)
			return readErr
		})
		if errors.Is(readErr, fs.ErrNotExist) {
			return status.Errorf(codes.NotFound, "host %s has no log of job %s", s.config.Name, request.JobId)
		}
		if err != nil {
			return err
		}
		defer image.Close()
		saved, err = s.pinAsPlanned(ctx, image, convertGeneration(request.Generation), &gangpb.CheckpointPlan{})
		return err
	})
	if err != nil {
		return nil, err
	}
	return saved, nil
}
