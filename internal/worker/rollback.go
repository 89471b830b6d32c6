package worker

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/gang-cluster/gang/internal/sparse"
	"github.com/gang-cluster/gang/internal/store"
)

// A VM that survives a failure rolls back from its own memory. It stays frozen while its successor loads,
// and each page that still has the hash that the checkpoint names moves to the successor. Only the others
// are read from the store. Without a predecessor, a restart is slower and has the same result.
// See journal/rollback.md.

const (
	// retireTimeout bounds the freeze of a VM whose incarnation has ended.
	retireTimeout = time.Second
	// successorTimeout is how long a predecessor keeps its slots for a job that does not restart.
	successorTimeout = 3 * time.Second
	// A successor allocates what its predecessor lacks while both exist. That may be minExcessBytes, or
	// 1/excessDivisor of its image.
	minExcessBytes = 64 << 20
	excessDivisor  = 16
)

// Retirer is a Rank that can become a Predecessor.
type Retirer interface {
	// Retire follows Abandon, and only Close follows it. It freezes the rank for good, or returns nil.
	Retire(ctx context.Context) Predecessor
}

// Predecessor is a VM of an ended incarnation, until its rank is closed. It is safe for concurrent use.
type Predecessor interface {
	// CountCommonBytes returns how much of the data in image is at offsets that TakePages supplies.
	CountCommonBytes(ctx context.Context, image sparse.Reader) (uint64, error)
	// TakePages copies into buffer what the VM now has at offset of its image, and frees that memory.
	// It reports false if it copied nothing.
	TakePages(buffer []byte, offset uint64) bool
	// VacateSlots lets the successor reserve the VM's CPUs and memory.
	VacateSlots()
}

// retiredMember is a member that is a Predecessor.
type retiredMember struct {
	Predecessor
	// release has the member closed in the background. It is idempotent.
	release func()
}

// predecessorSet holds the retired members of one incarnation. A nil set is empty.
type predecessorSet struct {
	// closing counts the members that are not closed.
	closing sync.WaitGroup

	mu sync.Mutex
	// unclaimed is keyed by the VM's index.
	unclaimed map[int]*retiredMember
}

// retireMembers returns once each of members is either in the set or closed.
func retireMembers(members []*member) *predecessorSet {
	ctx, cancel := context.WithTimeout(context.Background(), retireTimeout)
	defer cancel()
	set := &predecessorSet{unclaimed: map[int]*retiredMember{}}
	var tasks sync.WaitGroup
	for _, m := range members {
		tasks.Go(func() {
			m.Abandon()
			if retirer, ok := m.Rank.(Retirer); !ok || !set.add(m, retirer.Retire(ctx)) {
				m.close()
			}
		})
	}
	tasks.Wait()
	time.AfterFunc(successorTimeout, set.releaseUnclaimed)
	return set
}

func (s *predecessorSet) add(m *member, predecessor Predecessor) (isAdded bool) {
	if predecessor == nil {
		return false
	}
	released := make(chan struct{})
	s.closing.Go(func() {
		<-released
		m.close()
	})
	s.mu.Lock()
	defer s.mu.Unlock()
	s.unclaimed[m.index] = &retiredMember{Predecessor: predecessor, release: sync.OnceFunc(func() { close(released) })}
	return true
}

// claim returns the predecessor of the VM with this index, which the caller releases, or nil.
func (s *predecessorSet) claim(index int) *retiredMember {
	if s == nil {
		return nil
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	defer delete(s.unclaimed, index)
	return s.unclaimed[index]
}

func (s *predecessorSet) releaseUnclaimed() {
	if s == nil {
		return
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, retired := range s.unclaimed {
		retired.release()
	}
	clear(s.unclaimed)
}

// ExpectRestarts names the jobs that had ranks here and wait for their next incarnation. It precedes Assign.
func (h *Host) ExpectRestarts(jobIDs []string) {
	h.mu.Lock()
	defer h.mu.Unlock()
	h.restartingJobIDs = jobIDs
}

func (h *Host) expectsSuccessor(j *job) bool {
	h.mu.Lock()
	defer h.mu.Unlock()
	return h.assigned[j.id] > j.incarnation || slices.Contains(h.restartingJobIDs, j.id)
}

// retireJob lets the job's next incarnation begin, and frees the rest of j when that has loaded its ranks.
func (h *Host) retireJob(j *job) {
	retired := retireMembers(j.listMembers())
	j.closeShared()
	h.mu.Lock()
	h.predecessors[j.id] = retired
	h.removeJobLocked(j)
	h.mu.Unlock()

	retired.closing.Wait()
	j.releaseResources()
	h.mu.Lock()
	defer h.mu.Unlock()
	if h.predecessors[j.id] == retired {
		delete(h.predecessors, j.id)
	}
}

// handOver vacates the slots of a predecessor that has nearly all the memory of image, which keeps it and
// its successor within those slots. It releases any other predecessor, and reports false.
func (retired *retiredMember) handOver(ctx context.Context, image *store.Image) bool {
	commonBytes, err := retired.CountCommonBytes(ctx, image)
	if size := image.GetSizeBytes(); err != nil || commonBytes+max(minExcessBytes, size/excessDivisor) < size {
		retired.release()
		return false
	}
	retired.VacateSlots()
	return true
}

// rollbackReader reads an image with the help of a predecessor, if it has one.
type rollbackReader struct {
	*store.Image
	predecessor Predecessor
	keptBytes   atomic.Uint64
}

// ReadAt implements sparse.Reader.
func (r *rollbackReader) ReadAt(ctx context.Context, buffer []byte, offset uint64) error {
	if r.predecessor == nil || !r.predecessor.TakePages(buffer, offset) {
		return r.Image.ReadAt(ctx, buffer, offset)
	}
	keptBytes, err := r.ReadDifferences(ctx, buffer, offset)
	r.keptBytes.Add(keptBytes)
	return err
}
