package store

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"maps"
	"net"
	"path/filepath"
	"regexp"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/gang-cluster/gang/internal/storage/diskio"
	"github.com/gang-cluster/gang/internal/storage/diskspace"
	"github.com/gang-cluster/gang/internal/storage/pacing"
	"github.com/gang-cluster/gang/internal/storage/store/vfs"
)

var jobIDPattern = regexp.MustCompile(`^[A-Za-z0-9_][A-Za-z0-9_.-]{0,127}$`)

// Config configures a Store.
type Config struct {
	// Directory is on a file system that can punch holes, such as ext4, XFS, Btrfs or tmpfs.
	Directory string
	// Dial opens an authenticated connection to the listener that another store serves.
	Dial   func(ctx context.Context, address string) (net.Conn, error)
	Logger *slog.Logger
	// OnDamage is optional. It is called on its own goroutine when a block of a pinned image fails
	// verification, and again whenever the job's floor rises, until a Pin has repaired it. generation is
	// the image's highest.
	OnDamage func(jobID string, reference Reference, generation Generation)
	// Pacer, unless it is nil, schedules what the store sends, by the pacing.Demand of each operation's context.
	Pacer *pacing.Pacer
	// Address is where other hosts reach this one, whose path they probe while it reads from them.
	Address string
	// OverlayMemoryBytes bounds the new data that the host keeps in memory while its disk is faulty.
	OverlayMemoryBytes uint64
	// FS replaces the operating system's file system in tests.
	FS vfs.FS
}

// Store holds the images of one host. It is safe for concurrent use.
type Store struct {
	config Config
	fs     vfs.FS
	logger *slog.Logger
	// headroomBytes of the disk are left to other writers.
	headroomBytes uint64
	// pendingBytes are being written, so the free space may not reflect them.
	pendingBytes atomic.Int64

	ctx        context.Context // Ends at Close.
	cancel     context.CancelFunc
	goroutines sync.WaitGroup

	nodes            nodeCache
	writeback        writebackQueue
	pool             *connectionPool
	writeSlots       taskSlots
	readSlots        taskSlots
	collectionWakeup chan struct{}
	// defaultTransfers holds, by class, the transfer of all replies and of all contexts without one.
	defaultTransfers map[pacing.Class]*pacing.Transfer
	// isSpaceScarce is set if the store took more than the free space at the latest collection.
	isSpaceScarce atomic.Bool
	// deferralCount counts the calls of DeferCollection that are in force.
	deferralCount atomic.Int64
	// diskFullTime is the time of the latest write that found the disk full, or nil.
	diskFullTime atomic.Pointer[time.Time]
	// extraSources maps lineage IDs to the addresses from SetExtraSources.
	extraSources atomic.Pointer[map[uint64][]string]

	disk         *diskio.Disk
	memoryStores memoryStoreSet

	mu   sync.Mutex
	id   string // Empty while the directory cannot be loaded.
	jobs map[string]*job
}

// Open opens the store in config.Directory, and creates it if necessary.
func Open(config Config) (*Store, error) {
	s := &Store{
		config:           config,
		disk:             diskio.NewDisk(config.OverlayMemoryBytes),
		logger:           config.Logger,
		pool:             newConnectionPool(config.Dial),
		writeSlots:       make(taskSlots, sharedSlotCount),
		readSlots:        make(taskSlots, sharedSlotCount),
		collectionWakeup: make(chan struct{}, 1),
		defaultTransfers: map[pacing.Class]*pacing.Transfer{},
	}
	for class := pacing.Repair; class <= pacing.Urgent; class++ {
		s.defaultTransfers[class] = pacing.NewTransfer(pacing.Demand{Class: class})
	}
	s.fs = vfs.Guarded{Base: cmp.Or[vfs.FS](config.FS, vfs.OS{}), Disk: s.disk}
	if s.logger == nil {
		s.logger = slog.New(slog.DiscardHandler)
	}
	if err := s.loadLocked(); err != nil {
		return nil, fmt.Errorf("open store %s: %w", config.Directory, err)
	}
	if err := s.checkHolePunching(); err != nil && len(s.jobs) == 0 {
		return nil, fmt.Errorf("open store %s: %w", config.Directory, err)
	} else if err != nil {
		// The store may have the only copies of images, so it must serve them.
		s.logger.Error("the store grows with every checkpoint; drain the host and move its data directory", "error", err)
	}
	s.headroomBytes = diskspace.GetHeadroom(config.Directory)
	s.ctx, s.cancel = context.WithCancel(context.Background())
	s.goroutines.Go(s.runCollector)
	return s, nil
}

// checkHolePunching returns an error only if the file system answers that it cannot. It needs no free space.
func (s *Store) checkHolePunching() error {
	if file, err := s.fs.Open(s.getPath(identityFileName)); err == nil {
		defer file.Close()
		// The range is beyond the end of the file.
		if err := file.PunchHole(pageSize, pageSize); errors.Is(err, errors.ErrUnsupported) {
			return fmt.Errorf("the file system cannot punch holes in files, so old checkpoints would never be freed; use ext4, XFS, Btrfs or tmpfs: %w", err)
		}
	}
	return nil
}

// Close stops serving and collecting. Later operations fail with ErrClosed.
func (s *Store) Close() error {
	s.mu.Lock()
	s.cancel()
	s.closeJobsLocked(fmt.Errorf("store is %w", ErrClosed))
	s.mu.Unlock()
	s.pool.close()
	s.goroutines.Wait()
	return nil
}

// GetID returns the store's identity, which changes when its directory is wiped. It is empty while
// a wiped directory cannot be initialized again.
func (s *Store) GetID() string {
	id, _ := s.checkIdentity() // The ID is current whatever the error.
	return id
}

// GetUsage returns the bytes that blocks occupy, and the bytes that further ones may.
func (s *Store) GetUsage() (usedBytes, freeBytes uint64) {
	bytesByJob, freeBytes := s.MeasureJobs()
	for _, byteCount := range bytesByJob {
		usedBytes += byteCount
	}
	return usedBytes, freeBytes
}

// checkSpace returns ErrDiskFull if byteCount more bytes of blocks would take the headroom.
func (s *Store) checkSpace(byteCount uint64) error {
	if s.headroomBytes == 0 {
		return nil
	}
	// If the free space is unknown, the write reports its own error.
	if freeBytes, err := s.fs.GetFreeBytes(s.config.Directory); err == nil && freeBytes < s.headroomBytes+byteCount {
		return fmt.Errorf("%w: %w, but for the %d bytes that running jobs may need", ErrDiskFull, syscall.ENOSPC, s.headroomBytes)
	}
	return nil
}

// ListJobs returns the sorted IDs of the jobs that have state in the store.
func (s *Store) ListJobs() []string {
	s.mu.Lock()
	defer s.mu.Unlock()
	return slices.Sorted(maps.Keys(s.jobs))
}

// Release durably drops the job's pins below floor, and refuses such pins from now on. Their blocks
// are collected in the background, even if the disk is too full to record the floor.
func (s *Store) Release(jobID string, floor Generation) error {
	j, err := s.getJob(jobID)
	if err == nil {
		err = j.raiseFloor(floor)
	}
	if err != nil {
		return fmt.Errorf("release pins of job %s below generation %v: %w", jobID, floor, err)
	}
	return nil
}

// RemoveJob removes all pins and blocks of a job. Its open images and writers fail afterwards.
func (s *Store) RemoveJob(jobID string) error {
	trashPath := s.getPath(trashDirectoryName, rand.Text())
	if err := errors.Join(s.detachJob(jobID, trashPath), s.fs.RemoveAll(trashPath)); err != nil {
		return fmt.Errorf("remove job %s: %w", jobID, err)
	}
	return nil
}

// detachJob closes a job and moves its directory to trashPath, which is fast and atomic.
func (s *Store) detachJob(jobID, trashPath string) error {
	s.mu.Lock()
	defer s.mu.Unlock()
	if err := s.checkJobID(jobID); err != nil {
		return err
	}
	j := s.jobs[jobID]
	if j == nil {
		return nil
	}
	j.close(fmt.Errorf("job %s was removed and is %w", jobID, ErrClosed))
	if err := s.fs.Rename(j.directory, trashPath); err != nil && !errors.Is(err, fs.ErrNotExist) {
		// A full disk may have no space for the new directory entry.
		if err := s.fs.RemoveAll(j.directory); err != nil {
			return err
		}
	}
	delete(s.jobs, jobID)
	return nil
}

func (s *Store) getTransfer(ctx context.Context, defaultClass pacing.Class) *pacing.Transfer {
	return pacing.GetTransfer(ctx, s.defaultTransfers[defaultClass])
}

func (s *Store) getPath(names ...string) string {
	return filepath.Join(s.config.Directory, filepath.Join(names...))
}

func (s *Store) checkJobID(jobID string) error {
	if s.ctx.Err() != nil {
		return fmt.Errorf("store is %w", ErrClosed)
	}
	if !jobIDPattern.MatchString(jobID) {
		return fmt.Errorf("job ID %.140q does not match %s: %w", jobID, jobIDPattern, ErrInvalid)
	}
	return nil
}

// getJob returns the job with the given ID, and creates it in memory if necessary.
func (s *Store) getJob(jobID string) (*job, error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if err := s.checkJobID(jobID); err != nil {
		return nil, err
	}
	if err := s.checkIdentityLocked(); err != nil && !errors.Is(err, ErrWiped) {
		return nil, err
	}
	if s.jobs[jobID] == nil {
		s.jobs[jobID] = newJob(s, jobID)
	}
	return s.jobs[jobID], nil
}

// acquireLineage returns a lineage, which the caller must release.
func (s *Store) acquireLineage(jobID string, lineageID uint64) (*lineage, error) {
	j, err := s.getJob(jobID)
	if err != nil {
		return nil, err
	}
	j.mu.Lock()
	defer j.mu.Unlock()
	l := j.getLineageLocked(lineageID)
	l.userCount++
	return l, nil
}

// findLineage returns a lineage for reading, or nil if the store has none of its blocks.
func (s *Store) findLineage(jobID string, lineageID uint64) *lineage {
	s.mu.Lock()
	j := s.jobs[jobID]
	s.mu.Unlock()
	if j == nil {
		return nil
	}
	j.mu.Lock()
	defer j.mu.Unlock()
	return j.lineages[lineageID]
}

func (s *Store) listLineages() []*lineage {
	s.mu.Lock()
	defer s.mu.Unlock()
	var lineages []*lineage
	for _, j := range s.jobs {
		j.mu.Lock()
		lineages = slices.AppendSeq(lineages, maps.Values(j.lineages))
		j.mu.Unlock()
	}
	return lineages
}

func (s *Store) closeJobsLocked(reason error) {
	for _, j := range s.jobs {
		j.close(reason)
	}
}

// startGoroutine runs function on a goroutine for which Close waits, unless the store is closed.
func (s *Store) startGoroutine(function func()) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.ctx.Err() != nil {
		return false
	}
	s.goroutines.Go(function)
	return true
}
