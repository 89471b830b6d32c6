package agent

import (
	"context"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/gang-cluster/gang/api/gangpb"
	"github.com/gang-cluster/gang/internal/base/pki"
	"github.com/gang-cluster/gang/internal/host/guestenv"
	"github.com/gang-cluster/gang/internal/storage/jobfs/livebase"
)

func (s *jobDataService) CheckSharedDirectory(ctx context.Context, request *gangpb.CheckSharedDirectoryRequest) (*gangpb.CheckSharedDirectoryResponse, error) {
	caller, err := pki.GetPeerIdentity(ctx)
	if err != nil {
		return nil, status.Error(codes.Unauthenticated, err.Error())
	}
	reader := livebase.NewReader(guestenv.BuildOwnerConfig(caller.UID, caller.GID))
	identity, err := reader.IdentifyDirectory(ctx, request.GetPath(), request.GetIsDeclaredShared())
	if ctx.Err() != nil {
		return nil, status.FromContextError(ctx.Err()).Err()
	}
	isShared, isSameUser := err == nil && identity.Text == request.GetIdentity(), request.GetUid() == caller.UID || livebase.HasOneIdentity()
	return &gangpb.CheckSharedDirectoryResponse{IsShared: isShared, HasSameAccess: isShared && isSameUser && request.GetAccess()&^identity.Access == 0}, nil
}
