package client

import (
	"cmp"
	"context"
	"math/rand/v2"
	"os"
	"slices"
	"sync"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"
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
	// unansweredDirectory is one about which no host has answered. The checker's results are then void.
	unansweredDirectory string
}

func (s *sharingChecker) getUnansweredDirectory() string {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.unansweredDirectory
}

// callWithSharingChecker repeats call until hosts have answered each of its questions, because silence does not mean that a directory is not shared.
func (c *Client) callWithSharingChecker(ctx context.Context, spec *gangpb.JobSpec, isInSeries bool, call func(*sharingChecker) error) error {
	var permanentErr error
	err := repeatTransfer(ctx, func() error {
		checker, err := c.getSharingChecker(ctx, spec, isInSeries)
		if err == nil {
			err = call(checker)
		}
		if checker == nil || checker.getUnansweredDirectory() == "" {
			permanentErr = err
			return nil
		}
		c.sharingChecker.CompareAndSwap(checker, nil)
		// The leader waits for hosts that may still connect, and says why the job is refused if none does.
		query := proto.CloneOf(spec)
		query.Roots, query.After = nil, nil
		if _, err := c.CreateJob(ctx, &gangpb.CreateJobRequest{Spec: query, DryRun: true}); err != nil {
			return err
		}
		return status.Errorf(codes.Unavailable, "no host has answered whether it shares %s with this machine", checker.getUnansweredDirectory())
	})
	return cmp.Or(err, permanentErr)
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
		if host.GetState() == gangpb.HostState_HOST_STATE_DOWN || host.GetState() == gangpb.HostState_HOST_STATE_SUSPECTED {
			continue
		}
		checker.addresses = append(checker.addresses, host.GetDescription().GetAddress())
		if host.GetDescription().GetName() == pinnedHost {
			// The other hosts answer in its place only while it is down.
			checker.addresses = checker.addresses[len(checker.addresses)-1:]
			break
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
			if result = s.askHosts(ctx, request); result == nil {
				s.unansweredDirectory = cmp.Or(s.unansweredDirectory, directory)
			}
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
