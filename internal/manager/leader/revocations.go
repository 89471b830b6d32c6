package leader

import (
	"fmt"
	"slices"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/timestamppb"

	"github.com/gang-cluster/gang/api/gangpb"
	"github.com/gang-cluster/gang/internal/state/statepb"
)

// maxRevocationCount limits the revoked holders, because every directive lists them all.
const maxRevocationCount = 2000

// GetIssueTime returns the issue time for a new certificate. It is after every revocation, even if
// an earlier leader's clock was ahead.
func (c *Core) GetIssueTime() time.Time {
	issueTime := c.now
	for _, revocation := range c.revocations {
		if revoked := revocation.GetTime().AsTime(); !issueTime.After(revoked) {
			issueTime = revoked.Add(time.Nanosecond)
		}
	}
	return issueTime
}

// RevokeCertificates implements gangpb.MembershipServer.RevokeCertificates.
func (c *Core) RevokeCertificates(holder *gangpb.CertificateHolder, administrator string) (*gangpb.Revocation, error) {
	if err := ValidateName("name", holder.GetName()); err != nil {
		return nil, status.Error(codes.InvalidArgument, err.Error())
	}
	if !holder.GetIsHost() && holder.GetName() == administrator {
		return nil, status.Errorf(codes.FailedPrecondition, "administrator %s cannot revoke their own credentials; use those of another administrator", administrator)
	}
	others := slices.DeleteFunc(slices.Clone(c.revocations), func(other *gangpb.Revocation) bool { return proto.Equal(other.GetHolder(), holder) })
	if len(others) >= maxRevocationCount {
		return nil, status.Errorf(codes.ResourceExhausted, "the cluster has reached its limit of %d revoked users and hosts", maxRevocationCount)
	}
	if holder.GetIsHost() {
		c.removeJoinTokens(func(token *statepb.JoinToken) bool {
			return token.GetHost() == "" || token.GetHost() == holder.GetName()
		})
	}
	revocation := &gangpb.Revocation{Holder: holder, Time: timestamppb.New(c.GetIssueTime())}
	c.revocations = append(others, revocation)
	c.record(&statepb.Change{Revocation: revocation}, &gangpb.Event{
		Type: gangpb.EventCredentialsRevoked, Message: fmt.Sprintf("%s revoked the credentials of %s", administrator, holder.Format()),
	})
	for _, h := range c.hosts {
		c.staleHosts[h.name] = true
	}
	return revocation, nil
}
