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
	"github.com/gang-cluster/gang/internal/control/state/statepb"
)

// maxRevocationCount limits the revoked holders, because every directive lists them all.
const maxRevocationCount = 2000

// revocationList has at most one revocation for each holder. It is replaced and never modified, because
// directives share it.
type revocationList []*gangpb.Revocation

// computeIssueTime returns the earliest time from now on that is after every revocation.
func (l revocationList) computeIssueTime(now time.Time) time.Time {
	issueTime := now
	for _, revocation := range l {
		if revoked := revocation.GetTime().AsTime(); !issueTime.After(revoked) {
			issueTime = revoked.Add(time.Nanosecond)
		}
	}
	return issueTime
}

// excludeHolder returns a copy of the list without the revocation of holder.
func (l revocationList) excludeHolder(holder *gangpb.CertificateHolder) revocationList {
	return slices.DeleteFunc(slices.Clone(l), func(other *gangpb.Revocation) bool { return proto.Equal(other.GetHolder(), holder) })
}

// GetIssueTime returns the issue time for a new certificate. It is after every revocation, even if
// an earlier leader's clock was ahead.
func (c *Core) GetIssueTime() time.Time { return c.revocations.computeIssueTime(c.now) }

// RevokeCertificates implements gangpb.MembershipServer.RevokeCertificates.
func (c *Core) RevokeCertificates(holder *gangpb.CertificateHolder, administrator string) (*gangpb.Revocation, error) {
	if err := ValidateName("name", holder.GetName()); err != nil {
		return nil, status.Error(codes.InvalidArgument, err.Error())
	}
	if !holder.GetIsHost() && holder.GetName() == administrator {
		return nil, status.Errorf(codes.FailedPrecondition, "administrator %s cannot revoke their own credentials; use those of another administrator", administrator)
	}
	others := c.revocations.excludeHolder(holder)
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
