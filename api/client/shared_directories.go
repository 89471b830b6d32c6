package client

import (
	"context"
	"math/rand/v2"
	"os"
	"slices"
	"sync"
	"time"

	"google.golang.org/protobuf/types/known/emptypb"

	"github.com/gang-cluster/gang/api/gangpb"
	"github.com/gang-cluster/gang/internal/base/pathname"
	"github.com/gang-cluster/gang/internal/storage/jobfs/livebase"
	"github.com/gang-cluster/gang/internal/storage/jobfs/transfer"
)

const (
	// uploadRootsVariable, if it is 1, makes a submission upload the roots that could have a live base.
	uploadRootsVariable = "GANG_UPLOAD_ROOTS"
	// maxCheckedHostCount bounds the hosts that one submission asks. A job fails by name on another that lacks a live base.
	maxCheckedHostCount = 32
	// firstAnswerTimeout bounds the wait for any host, and laterAnswerTimeout that for the others.
	firstAnswerTimeout     = 20 * time.Second
	laterAnswerTimeout     = time.Second
	sharingCheckerLifetime = time.Minute
)

// sharingChecker finds out which of this machine's directories the hosts share.
type sharingChecker struct {
	client      *Client
	sharedPaths []string
	// host is that of the batch job for which it was created, or "".
	host     string
	expiry   time.Time
	software transfer.SoftwareCache

	mu sync.Mutex
	// addresses loses each host that does not answer.
	addresses []*gangpb.HostAddress
	results   map[string]*gangpb.CheckSharedDirectoryResponse
}

// getSharingChecker lets the members of an ensemble or a series use one checker.
func (c *Client) getSharingChecker(ctx context.Context, spec *gangpb.JobSpec, isInSeries bool) (*sharingChecker, error) {
	pinnedHost := ""
	if spec.IsPinned() {
		pinnedHost = spec.GetHost()
	}
	if checker := c.sharingChecker.Load(); checker != nil && checker.host == pinnedHost && time.Now().Before(checker.expiry) && (isInSeries || spec.GetEnsemble() != nil) {
		return checker, nil
	}
	response, err := c.ListHosts(ctx, &emptypb.Empty{})
	if err != nil {
		return nil, err
	}
	checker := &sharingChecker{client: c, host: pinnedHost, expiry: time.Now().Add(sharingCheckerLifetime), results: map[string]*gangpb.CheckSharedDirectoryResponse{}}
	for _, name := range response.GetSharedPaths() {
		if realPath, err := getRealPath(name); err == nil {
			checker.sharedPaths = append(checker.sharedPaths, realPath)
		}
	}
	for _, host := range response.GetHosts() {
		if host.GetState() != gangpb.HostState_HOST_STATE_DOWN && host.GetState() != gangpb.HostState_HOST_STATE_SUSPECTED && (pinnedHost == "" || pinnedHost == host.GetDescription().GetName()) {
			checker.addresses = append(checker.addresses, host.GetDescription().GetAddress())
		}
	}
	rand.Shuffle(len(checker.addresses), func(i, j int) {
		checker.addresses[i], checker.addresses[j] = checker.addresses[j], checker.addresses[i]
	})
	checker.addresses = checker.addresses[:min(len(checker.addresses), maxCheckedHostCount)]
	c.sharingChecker.Store(checker)
	return checker, nil
}

// checkDirectory returns what all hosts that answer agree on. It may be nil.
func (s *sharingChecker) checkDirectory(ctx context.Context, directory string) *gangpb.CheckSharedDirectoryResponse {
	s.mu.Lock()
	defer s.mu.Unlock()
	result, isKnown := s.results[directory]
	if !isKnown {
		request := &gangpb.CheckSharedDirectoryRequest{Path: directory, Uid: uint32(os.Geteuid())}
		request.IsDeclaredShared = slices.ContainsFunc(s.sharedPaths, func(shared string) bool { return pathname.IsWithin(directory, shared) })
		if identity, err := livebase.IdentifyDirectory(directory, request.IsDeclaredShared); err == nil {
			request.Identity, request.Access = identity.Text, identity.Access
			result = s.askHosts(ctx, request)
		}
		s.results[directory] = result
	}
	return result
}

func (s *sharingChecker) askHosts(ctx context.Context, request *gangpb.CheckSharedDirectoryRequest) *gangpb.CheckSharedDirectoryResponse {
	type answer struct {
		address  *gangpb.HostAddress
		response *gangpb.CheckSharedDirectoryResponse
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	timer := time.AfterFunc(firstAnswerTimeout, cancel)
	defer timer.Stop()
	answers := make(chan answer, len(s.addresses))
	for _, address := range s.addresses {
		go func() {
			result := answer{address: address}
			if agent, err := s.client.connectToAgent(address); err == nil {
				result.response, _ = agent.CheckSharedDirectory(ctx, request) // A host that is down has no say.
			}
			answers <- result
		}()
	}
	agreed := &gangpb.CheckSharedDirectoryResponse{IsShared: true, HasSameAccess: true}
	var answered []*gangpb.HostAddress
	for range s.addresses {
		if result := <-answers; result.response != nil {
			if answered = append(answered, result.address); len(answered) == 1 {
				timer.Reset(laterAnswerTimeout)
			}
			agreed.IsShared, agreed.HasSameAccess = agreed.IsShared && result.response.IsShared, agreed.HasSameAccess && result.response.HasSameAccess
		}
	}
	if s.addresses = answered; len(answered) == 0 {
		return nil
	}
	return agreed
}
