package client

import (
	"context"
	"math/rand/v2"
	"slices"
	"time"

	"google.golang.org/protobuf/types/known/emptypb"

	"github.com/gang-cluster/gang/api/gangpb"
	"github.com/gang-cluster/gang/internal/base/pathname"
	"github.com/gang-cluster/gang/internal/storage/jobfs/livebase"
)

const (
	// uploadRootsVariable, if it is 1, makes a submission upload the roots that could have a live base.
	uploadRootsVariable = "GANG_UPLOAD_ROOTS"
	// maxCheckedHostCount bounds the hosts that one submission asks. A job fails by name on another that lacks a live base.
	maxCheckedHostCount = 32
	// firstAnswerTimeout bounds the wait for any host, and laterAnswerTimeout that for the others.
	firstAnswerTimeout = 20 * time.Second
	laterAnswerTimeout = time.Second
)

// sharingChecker finds out which of this machine's directories the hosts share. It is for one goroutine.
type sharingChecker struct {
	client *Client
	// addresses loses each host that does not answer.
	addresses   []*gangpb.HostAddress
	sharedPaths []string
	results     map[string]bool
}

func (c *Client) newSharingChecker(ctx context.Context, spec *gangpb.JobSpec) (*sharingChecker, error) {
	response, err := c.ListHosts(ctx, &emptypb.Empty{})
	if err != nil {
		return nil, err
	}
	checker := &sharingChecker{client: c, results: map[string]bool{}}
	for _, name := range response.GetSharedPaths() {
		if realPath, err := getRealPath(name); err == nil {
			checker.sharedPaths = append(checker.sharedPaths, realPath)
		}
	}
	for _, host := range response.GetHosts() {
		if host.GetState() != gangpb.HostState_HOST_STATE_DOWN && host.GetState() != gangpb.HostState_HOST_STATE_SUSPECTED && (spec.GetHost() == "" || spec.GetHost() == host.GetDescription().GetName()) {
			checker.addresses = append(checker.addresses, host.GetDescription().GetAddress())
		}
	}
	rand.Shuffle(len(checker.addresses), func(i, j int) {
		checker.addresses[i], checker.addresses[j] = checker.addresses[j], checker.addresses[i]
	})
	checker.addresses = checker.addresses[:min(len(checker.addresses), maxCheckedHostCount)]
	return checker, nil
}

// isShared reports whether some host answers, and every one that does has the same directory.
func (s *sharingChecker) isShared(ctx context.Context, directory string) bool {
	isShared, isKnown := s.results[directory]
	if !isKnown {
		request := &gangpb.CheckSharedDirectoryRequest{Path: directory}
		request.IsDeclaredShared = slices.ContainsFunc(s.sharedPaths, func(shared string) bool { return pathname.IsWithin(directory, shared) })
		var err error
		request.Identity, err = livebase.IdentifyDirectory(directory, request.IsDeclaredShared)
		isShared = err == nil && s.askHosts(ctx, request)
		s.results[directory] = isShared
	}
	return isShared
}

func (s *sharingChecker) askHosts(ctx context.Context, request *gangpb.CheckSharedDirectoryRequest) bool {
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
	isShared := true
	var answered []*gangpb.HostAddress
	for range s.addresses {
		if result := <-answers; result.response != nil {
			if answered = append(answered, result.address); len(answered) == 1 {
				timer.Reset(laterAnswerTimeout)
			}
			isShared = isShared && result.response.GetIsShared()
		}
	}
	s.addresses = answered
	return isShared && len(answered) > 0
}
