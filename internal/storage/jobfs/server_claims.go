package jobfs

import (
	"context"
	"math"
	"path"
	"time"

	"github.com/gang-cluster/gang/internal/storage/jobfs/dirformat"
)

// A job changes a live base privately until a publication, so an operation that only one job may win needs an arbiter. A claim
// bridges that delay: it begins before the operation, and ends once the base has its result. The next winner then examines the base
// again, so no two succeed. See journal/claims.md.

const (
	// HeldSequence keeps a Claim until the job's next call for its key.
	HeldSequence = math.MaxUint64
	// arbiterTimeout is the time after which calls proceed without a claim, until the arbiter answers again. It covers an election.
	arbiterTimeout = 10 * time.Second
	// claimQueryLifetime is how long the answer to Arbiter.ListClaimedKeys is used.
	claimQueryLifetime = 50 * time.Millisecond
)

// Claim is gangpb.Claim.
type Claim struct {
	Key, Sequence                    uint64
	IsLock, IsRename, FollowsRemoval bool
}

// OwnClaims describes a job's claims.
type OwnClaims struct {
	Names []Claim
	// IsLockAwaited means that another job waits for one of a lock.
	IsLockAwaited bool
}

// ClaimResult is gangpb.ClaimResult for one key.
type ClaimResult struct{ IsDenied, IsEnding, IsContended bool }

// Arbiter decides between the jobs that share directories. Its methods repeat a call until it is answered or ctx ends.
type Arbiter interface {
	RequestClaim(ctx context.Context, claim Claim) (ClaimResult, error)
	// ListClaimedKeys returns those of keys that other jobs have claimed.
	ListClaimedKeys(ctx context.Context, keys []uint64) ([]uint64, error)
	// DescribeOwnClaims takes gangpb.ClaimQuery.RestartSequence, which may be nil.
	DescribeOwnClaims(ctx context.Context, restartSequence *uint64) (OwnClaims, error)
	// RequestCut says that GetPublicationDemand has risen.
	RequestCut()
}

// claimKind is an operation that needs a claim.
type claimKind string

const (
	claimMkdir  claimKind = "mkdir "
	claimRename claimKind = dirformat.RenameClaimKind
	claimLock   claimKind = "lock "
)

func (k claimKind) computeKey(truePath string) uint64 {
	return dirformat.ComputeClaimKey(string(k), truePath)
}

// claimState is a server's part of the arbitration.
type claimState struct {
	// timeout is arbiterTimeout, and overdueCount the number of unanswered calls that have exceeded it.
	timeout      time.Duration
	overdueCount int
	// lostNames is indexed by the true path of a directory, and then by name.
	lostNames map[string]map[string]*lostName
	locks     map[uint64]*lockClaim // by key
	// guardedChangeCount counts the changes that the next holder of one of the job's locks must see.
	guardedChangeCount uint64
	// lockEndTime is when a claim of a lock last ended.
	lockEndTime time.Time
	// watchedSequence is that of the newest such claim. isWatching is set while watchEndingLocks runs.
	watchedSequence uint64
	isWatching      bool
	// rolledBackNames has, by key, the sequences of the claims of operations that the job has yet to repeat.
	rolledBackNames map[uint64]uint64
	// lockVersions is indexed by true path. sweptLockPathCount is its size after the last sweep.
	lockVersions       map[string]lockVersions
	sweptLockPathCount int
	// readsSinceLock has the paths in Tree.lockedReads that the job has read since it last took a lock. It is nil until this server has granted one.
	readsSinceLock map[string]bool
}

// findClaimedPath returns the true path of name in directory, or "" if the job's changes of it need no claim.
func (s *Server) findClaimedPath(directory *Inode, name string) string {
	if s.config.Arbiter == nil || directory == nil || directory.Base == nil || s.config.PublishedPaths.IsEmpty() {
		return ""
	}
	if jobPath := path.Join(directory.GetJobPath(), name); !s.config.PublishedPaths.contains(jobPath) || !s.isPublishedToBase(jobPath) {
		return ""
	}
	return path.Join(directory.Base.getPath(), name)
}

func (s *Server) isArbiterUnreachable() bool { return s.claims.overdueCount > 0 }

// callArbiter runs request without the lock. If that exceeds the timeout, it calls onOverdue with the lock, and keeps waiting.
func (s *Server) callArbiter(request, onOverdue func()) {
	var isDone, isOverdue bool
	timer := time.AfterFunc(s.claims.timeout, func() {
		s.mu.Lock()
		defer s.mu.Unlock()
		if isOverdue = !isDone; isOverdue {
			s.claims.overdueCount++
			onOverdue()
		}
	})
	s.mu.Unlock()
	request()
	s.mu.Lock()
	if isDone = true; isOverdue {
		s.claims.overdueCount--
	}
	timer.Stop()
}

// startArbiterTask defers c until request, which runs without the lock, has returned or is overdue. finish follows request, with the lock.
// With isLate, c has not waited for it.
func (s *Server) startArbiterTask(c *call, request func(), finish func(isLate bool)) error {
	isLate := s.isArbiterUnreachable()
	go func() {
		s.mu.Lock()
		defer s.mu.Unlock()
		s.callArbiter(request, func() {
			if !isLate {
				isLate = true
				s.finishBaseTask(c)
			}
		})
		if finish(isLate); !isLate {
			s.finishBaseTask(c)
		}
	}()
	if isLate {
		return nil
	}
	c.base.pendingCount++
	return errDeferred
}

// requirePublication makes sure that a publication reaches sequence, at which a claim ends.
func (s *Server) requirePublication(sequence uint64) {
	s.tree.claimSequence, s.publication.lastChange = max(s.tree.claimSequence, sequence), max(s.publication.lastChange, sequence)
}
