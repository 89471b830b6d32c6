package worker

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/gang-cluster/gang/api/gangpb"
	"github.com/gang-cluster/gang/internal/storage/sparse"
	"github.com/gang-cluster/gang/internal/storage/store"
)

// A VM that survives a failure rolls back from its own memory. It stays frozen in its slots until the next
// incarnation names the checkpoint, leaves its unchanged memory in staging memory, and is reaped (P4). Its
// successor takes each of those pages that has the hash in the image, and reads only the others from the
// store. Without them, a restart is slower and has the same result. See journal/rollback.md.

const (
	// retireTimeout bounds the freeze of a VM whose incarnation has ended.
	retireTimeout = time.Second
	// successorTimeout is how long a predecessor keeps its slots for a job that does not restart.
	successorTimeout = 3 * time.Second
)

// Predecessor is a Rank that can leave memory to the VM that restores it on the same host.
type Predecessor interface {
	// Retire follows Disconnect, and freezes the rank for good. Only KeepPages, if it succeeds, and Close follow it.
	Retire(ctx context.Context) (isRetired bool)
	// KeepPages copies the memory that seems unchanged since image. The copy outlives the rank.
	KeepPages(ctx context.Context, image HashedImage) KeptPages
}

// HashedImage is an image that recognizes its pages without reading them.
type HashedImage interface {
	sparse.Reader
	MatchesPage(ctx context.Context, page []byte, offset uint64) bool
}

// KeptPages is memory of a Predecessor, any part of which may have changed. It is safe for concurrent use.
type KeptPages interface {
	// CopyTo copies what is kept of the range at offset of the image, and reports whether there was any.
	CopyTo(buffer []byte, offset uint64) bool
	Release()
}

// predecessorSet holds the retired members of one incarnation.
type predecessorSet struct {
	// open counts the members that are not closed.
	open sync.WaitGroup

	mu        sync.Mutex
	unclaimed []*member
}

// retireMembers returns once each of members is either in the set or closed.
func retireMembers(members []*member) *predecessorSet {
	ctx, cancel := context.WithTimeout(context.Background(), retireTimeout)
	defer cancel()
	set := &predecessorSet{}
	var tasks sync.WaitGroup
	for _, m := range members {
		tasks.Go(func() {
			m.Disconnect()
			if predecessor, ok := m.Rank.(Predecessor); !ok || !predecessor.Retire(ctx) {
				m.close()
				return
			}
			set.mu.Lock()
			defer set.mu.Unlock()
			set.open.Add(1)
			set.unclaimed = append(set.unclaimed, m)
		})
	}
	tasks.Wait()
	time.AfterFunc(successorTimeout, set.discard)
	return set
}

// closeAfter passes each member to use and then closes it, in the background. Only the first call has an effect.
func (s *predecessorSet) closeAfter(use func(*member)) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, m := range s.unclaimed {
		go func() {
			defer s.open.Done()
			use(m)
			m.close()
		}()
	}
	s.unclaimed = nil
}

func (s *predecessorSet) discard() { s.closeAfter(func(*member) {}) }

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

// retireJob lets the job's next incarnation begin, and frees the rest of j once its members are closed.
func (h *Host) retireJob(j *job) {
	retired := retireMembers(j.listMembers())
	j.closeShared()
	h.mu.Lock()
	if earlier := h.predecessors[j.id]; earlier != nil {
		earlier.discard()
	}
	h.predecessors[j.id] = retired
	h.removeJobLocked(j)
	h.mu.Unlock()

	retired.open.Wait()
	j.releaseResources()
	h.mu.Lock()
	defer h.mu.Unlock()
	if h.predecessors[j.id] == retired {
		delete(h.predecessors, j.id)
	}
}

// reapPredecessors returns what they have kept, indexed like description.Ranks. The caller releases it.
func (j *job) reapPredecessors(ctx context.Context, description *gangpb.Job) []KeptPages {
	kept, images := make([]KeptPages, len(description.Ranks)), description.Checkpoint.GetRanks()
	if j.predecessors == nil {
		return kept
	}
	j.predecessors.closeAfter(func(m *member) {
		if m.index >= len(images) || description.Ranks[m.index].Host != j.config.Name {
			return
		}
		// The restore reports an image that cannot be opened.
		if image, err := OpenSavedImage(ctx, j.config.Store, description, images[m.index]); err == nil {
			defer image.Close()
			kept[m.index] = m.Rank.(Predecessor).KeepPages(ctx, image)
		}
	})
	j.predecessors.open.Wait()
	return kept
}

// rollbackReader reads an image with the help of kept, which may be nil.
type rollbackReader struct {
	*store.Image
	kept      KeptPages
	keptBytes atomic.Uint64
}

// ReadAt implements sparse.Reader.
func (r *rollbackReader) ReadAt(ctx context.Context, buffer []byte, offset uint64) error {
	if r.kept == nil || (offset|uint64(len(buffer)))%sparse.PageSize != 0 || !r.kept.CopyTo(buffer, offset) {
		return r.Image.ReadAt(ctx, buffer, offset)
	}
	keptBytes, err := r.ReadDifferences(ctx, buffer, offset)
	r.keptBytes.Add(keptBytes)
	return err
}
