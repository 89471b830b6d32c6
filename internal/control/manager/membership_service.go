package manager

import (
	"cmp"
	"context"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/types/known/timestamppb"

	"github.com/gang-cluster/gang/api/gangpb"
	"github.com/gang-cluster/gang/internal/base/pki"
	"github.com/gang-cluster/gang/internal/control/leader"
)

const defaultUserLifetime = 365 * 24 * time.Hour

// membershipService implements the calls of gangpb.MembershipServer that need a certificate.
type membershipService struct {
	gangpb.UnimplementedMembershipServer
	manager *manager
}

// joinService implements only Join, because its callers are not authenticated.
type joinService struct {
	gangpb.UnimplementedMembershipServer
	manager *manager
}

func (s *joinService) Join(ctx context.Context, request *gangpb.JoinRequest) (*gangpb.IssuedCertificate, error) {
	d := s.manager.driver.Load()
	if d == nil {
		return nil, errNotLeader
	}
	identity := pki.Identity{Role: pki.RoleAgent, Name: request.GetHost()}
	err := d.execute(ctx, func(core *leader.Core) error {
		identity.IssueTimeNanoseconds = core.GetIssueTime().UnixNano()
		return core.AuthorizeJoin(request)
	})
	if err != nil {
		return nil, err
	}
	return s.manager.issueCertificate(request.GetSigningRequest(), identity, s.manager.config.CertificateLifetime)
}

func (s *membershipService) CreateJoinToken(ctx context.Context, request *gangpb.CreateJoinTokenRequest) (*gangpb.CreateJoinTokenResponse, error) {
	response, err := callCore(ctx, s.manager, func(core *leader.Core, _ pki.Identity) (*gangpb.CreateJoinTokenResponse, error) {
		return core.CreateJoinToken(request)
	})
	if err != nil {
		return nil, err
	}
	response.AuthorityFingerprint = s.manager.config.Credentials.GetAuthorityFingerprint()
	return response, nil
}

func (s *membershipService) IssueUserCertificate(ctx context.Context, request *gangpb.IssueUserCertificateRequest) (*gangpb.IssuedCertificate, error) {
	if err := leader.ValidateName("name", request.GetName()); err != nil {
		return nil, status.Error(codes.InvalidArgument, err.Error())
	}
	lifetime := cmp.Or(request.GetLifetime().AsDuration(), defaultUserLifetime)
	if lifetime < 0 || lifetime > pki.MaxLifetime {
		return nil, status.Errorf(codes.InvalidArgument, "lifetime is %v, expected 0s to %v", lifetime, pki.MaxLifetime)
	}
	issueTime, err := callCore(ctx, s.manager, func(core *leader.Core, _ pki.Identity) (*timestamppb.Timestamp, error) {
		return timestamppb.New(core.GetIssueTime()), nil
	})
	if err != nil {
		return nil, err
	}
	identity := pki.Identity{
		Role: pki.RoleUser, Name: request.GetName(), UID: request.GetUid(), GID: request.GetGid(), IssueTimeNanoseconds: issueTime.AsTime().UnixNano(),
	}
	if request.GetAdmin() {
		identity.Role = pki.RoleAdmin
	}
	return s.manager.issueCertificate(request.GetSigningRequest(), identity, lifetime)
}

func (s *membershipService) RenewCertificate(ctx context.Context, request *gangpb.RenewCertificateRequest) (*gangpb.IssuedCertificate, error) {
	caller, err := pki.GetPeerIdentity(ctx)
	if err != nil {
		return nil, status.Error(codes.Unauthenticated, err.Error())
	}
	lifetime := s.manager.config.CertificateLifetime
	if caller.Role == pki.RoleAdmin {
		lifetime = defaultUserLifetime
	}
	return s.manager.issueCertificate(request.GetSigningRequest(), caller, lifetime)
}

func (s *membershipService) RevokeCertificates(ctx context.Context, holder *gangpb.CertificateHolder) (*gangpb.Revocation, error) {
	return callCore(ctx, s.manager, func(core *leader.Core, caller pki.Identity) (*gangpb.Revocation, error) {
		return core.RevokeCertificates(holder, caller.Name)
	})
}

func (m *manager) issueCertificate(signingRequest []byte, identity pki.Identity, lifetime time.Duration) (*gangpb.IssuedCertificate, error) {
	authority := m.config.Authority
	if authority == nil {
		return nil, status.Errorf(codes.FailedPrecondition, "manager %s does not have the key of the certificate authority", m.config.Name)
	}
	certificate, err := authority.SignRequest(signingRequest, identity, lifetime)
	if err != nil {
		return nil, status.Error(codes.InvalidArgument, err.Error())
	}
	m.config.Logger.Info("issued a certificate", "role", identity.Role, "name", identity.Name, "lifetime", lifetime)
	return &gangpb.IssuedCertificate{Certificate: certificate, AuthorityCertificate: authority.GetCertificateDER()}, nil
}
