package daemon

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"strings"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/gang-cluster/gang/api/gangpb"
	"github.com/gang-cluster/gang/internal/base/pki"
	"github.com/gang-cluster/gang/internal/base/transport"
)

const (
	joinTokenPrefix = "gang1"
	// joinReportInterval is the time between log records while no manager answers.
	joinReportInterval = 5 * time.Second
)

// FormatJoinToken returns the text that a new agent needs: the secret that admits it, and the
// fingerprint by which it recognizes the managers.
func FormatJoinToken(token *gangpb.CreateJoinTokenResponse) string {
	return strings.Join([]string{joinTokenPrefix, token.GetAuthorityFingerprint(), token.GetSecret()}, ".")
}

func parseJoinToken(text string) (fingerprint, secret string, err error) {
	fields := strings.SplitN(strings.TrimSpace(text), ".", 3)
	if len(fields) != 3 || fields[0] != joinTokenPrefix || len(fields[1]) != 2*sha256.Size || fields[2] == "" {
		return "", "", errors.New("the join token does not have the form " + joinTokenPrefix + ".FINGERPRINT.SECRET; create one with `gang token`")
	}
	return fields[1], fields[2], nil
}

// joinCluster exchanges a token for credentials. It waits for managers that are not up yet. announced are the
// managers that the host has learned of earlier.
func (p Process) joinCluster(ctx context.Context, managers, announced []string, token string) (*pki.Credentials, error) {
	fingerprint, secret, err := parseJoinToken(token)
	if err != nil {
		return nil, err
	}
	request, err := pki.NewRequest()
	if err != nil {
		return nil, err
	}
	conn, err := transport.DialJoin(managers, fingerprint)
	if err != nil {
		return nil, err
	}
	defer conn.Close()
	conn.SetManagers(announced)
	conn.SetRetryTimeout(joinReportInterval)
	for {
		issued, err := gangpb.NewMembershipClient(conn).Join(ctx, &gangpb.JoinRequest{Secret: secret, Host: p.Name, SigningRequest: request.DER})
		switch status.Code(err) {
		case codes.OK:
			return request.BuildCredentials(issued.GetCertificate(), issued.GetAuthorityCertificate())
		case codes.Unavailable:
			p.Logger.Warn("waiting for a manager to join", "managers", conn.GetManagers(), "error", err)
		default:
			return nil, fmt.Errorf("join the cluster as %s: %w", p.Name, err)
		}
	}
}
