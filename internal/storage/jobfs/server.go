package jobfs

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"sync"

	"github.com/gang-cluster/gang/internal/storage/diskio"
	"github.com/gang-cluster/gang/internal/storage/diskspace"
	"github.com/gang-cluster/gang/internal/storage/jobfs/blockmap"
	"github.com/gang-cluster/gang/internal/storage/jobfs/jobfspb"
	"github.com/gang-cluster/gang/internal/storage/jobfs/livebase"
	"github.com/gang-cluster/gang/internal/storage/jobfs/wire"
	"github.com/gang-cluster/gang/internal/storage/sparse"
)

var (
	// ErrMappingConflict reports that a rank wrote a file through a shared mapping while another
	// rank had the file mapped or changed the same page. Page writeback cannot merge their changes.
	ErrMappingConflict = errors.New("conflicting use of a shared file mapping by two ranks")
)

// ServerConfig configures a Server. The callbacks are optional and run on their own goroutine.
// After any error but ErrMappingConflict and ErrBaseChanged, the server serves nothing and takes no snapshot.
type ServerConfig struct {
	// Image is the result of ImportInput or of a snapshot.
	Image sparse.Reader
	// SharedInputs are the images of the job's shared inputs, in order.
	SharedInputs []sparse.Reader
	// Base reads the live bases of the job's roots, if it has any. The server closes it.
	Base *livebase.Reader
	// ReadLaterOutput, if set, calls read with the directory image of an output that the job had before it was resumed from Image.
	ReadLaterOutput func(read func(sparse.Reader) error) error
	// EarlierPublication applies to that output, and without one to Image.
	EarlierPublication EarlierPublication
	// UnlistedPaths are the true paths of the directories whose listings omit what only their live base has.
	UnlistedPaths []string
	// ScratchDirectory holds the server's writes since the last accepted snapshot, in an unlinked file.
	ScratchDirectory string
	// Disk, if set, is that of ScratchDirectory.
	Disk *diskio.Disk
	// PublishedPaths call for a cut when they change. TracksCloses lets WaitForPublication work without any.
	PublishedPaths PublishedPaths
	TracksCloses   bool
	// Arbiter, if set, lets only one job win a mkdir, a rename or a lock in the published paths of a live base.
	Arbiter Arbiter
	// IsRestarted means that an earlier incarnation may have left claims.
	IsRestarted bool
	// AdmitWrite, if set, may refuse a write to that file, which is then a storage error.
	AdmitWrite diskspace.AdmitFunc
	Logger     *slog.Logger
	// OnFailure reports a storage error or a lost client. The job must restart.
	OnFailure func(error)
	// OnFatal reports an error of the program, such as ErrMappingConflict, that a restart would repeat.
	OnFatal func(error)
}

// Server owns the names, locks and extent maps of a job directory for one incarnation of a job.
type Server struct {
	config ServerConfig
	ctx    context.Context
	cancel context.CancelFunc

	storage *serverStorage

	mu   sync.Mutex
	tree *Tree
	// namespace holds the leases on namespaceInode.
	namespace         Inode
	sessions          map[*session]struct{}
	lastSessionNumber uint64
	// failure is the reason why the server has stopped, or nil.
	failure  error
	snapshot *Snapshot
	// conflict is the first ErrMappingConflict or ErrBaseChanged. No snapshot is taken while there are conflictingCalls.
	conflict         error
	conflictingCalls []*call
	splitPipes       map[*Inode]*splitPipe

	publication publicationState
	claims      claimState

	lockedInodes map[*Inode]struct{}
	// baseLocks has those in live bases.
	baseLocks map[*Inode]struct{}
	lockCount int
	// inheritedOpens lists, by rank, the inodes that are kept for the rank's next mount.
	inheritedOpens map[uint32][]*Inode
	replacedInodes []replacedInode

	// openBaseFiles contains at least the inodes with an open file of a live base.
	openBaseFiles map[*Inode]struct{}
	// openBaseIdentities indexes those.
	openBaseIdentities map[baseIdentity]*Inode
	lastBaseSequence   uint64
	nextEvictionBytes  int
	// isPrivatePath is the result of findPrivatePaths, if the job has a live base.
	isPrivatePath func(jobPath string) bool
	// pendingAppends has, for the true paths of the files that publications append to and of their ancestors, the sequence of the newest saved append.
	pendingAppends map[string]uint64
	// inputID is jobfspb.InputManifest.Id, if the job has a live base.
	inputID string
	// isOwnInputID reports whether a transfer with that ID may be one of this job or of an ancestor, if the job has a live base.
	isOwnInputID func(inputID string) bool
	// uploadedBaseInputs has the entries of the manifest that are in directories with a base.
	uploadedBaseInputs []*jobfspb.Entry
}

// NewServer loads the directory in config.Image. ctx bounds only the loading.
func NewServer(ctx context.Context, config ServerConfig) (*Server, error) {
	config.Logger = cmp.Or(config.Logger, slog.Default())
	loaded, saved, err := ReadTree(ctx, config.Image)
	if err != nil {
		return nil, err
	}
	s := &Server{
		namespace:          Inode{number: wire.NamespaceInode},
		config:             config,
		claims:             claimState{timeout: arbiterTimeout, locks: map[uint64]*lockClaim{}},
		tree:               loaded,
		sessions:           map[*session]struct{}{},
		baseLocks:          map[*Inode]struct{}{},
		lockedInodes:       map[*Inode]struct{}{},
		openBaseFiles:      map[*Inode]struct{}{},
		openBaseIdentities: map[baseIdentity]*Inode{},
		inheritedOpens:     map[uint32][]*Inode{},
	}
	s.config.Image = nil // Accept replaces the image, and the first one must not stay referenced.
	s.startPublication()
	s.restorePipeUses(saved.UsedPipes)
	if err := s.restoreLocks(saved.Locks); err != nil {
		return nil, err
	}
	for _, record := range saved.Inodes {
		for _, rank := range record.OpenRanks {
			s.addInheritedOpen(loaded.Inodes[record.Attributes.Inode], rank)
		}
	}
	scratch, err := blockmap.NewScratch(config.Disk, config.ScratchDirectory)
	if err != nil {
		return nil, fmt.Errorf("start job directory server: %w", err)
	}
	scratch.AdmitWrite = config.AdmitWrite
	s.ctx, s.cancel = context.WithCancel(context.Background())
	s.storage = startServerStorage(s.ctx, blockmap.Backing{Scratch: scratch, Image: config.Image}, config.SharedInputs, s.fail)
	s.mu.Lock()
	err = s.continueFrom(ctx, config.Image, saved)
	if s.mu.Unlock(); err != nil {
		s.Close()
		return nil, err
	}
	return s, nil
}

// continueFrom follows the decoding of saved.
func (s *Server) continueFrom(ctx context.Context, image sparse.Reader, saved *jobfspb.Tree) error {
	later, err := s.readLaterOutput(ctx)
	if err != nil {
		return err
	}
	if later != nil {
		s.tree.recordRolledBackOutputs(later)
	}
	// With a live base, the host's renames are replayed first.
	if s.continueSequences(later); later == nil || !s.tree.HasLiveBase {
		s.renumberUndoneChanges(later)
	}
	if err := s.openBase(ctx, image, saved, later); err != nil {
		return err
	}
	s.restorePublication()
	if s.config.Arbiter != nil && s.tree.HasLiveBase && !s.config.PublishedPaths.IsEmpty() {
		s.restoreNameClaims(ctx)
		s.restoreLockClaims()
		s.restoreLockVersions(saved.LockVersionInodes)
	}
	return nil
}

// Close closes all connections and deletes the scratch file. Afterwards the image is no longer used.
func (s *Server) Close() {
	s.cancel()
	s.mu.Lock()
	s.failure = cmp.Or(s.failure, wire.ErrClosed)
	s.closeSessionsLocked()
	s.mu.Unlock()
	s.storage.close()
	s.closeBaseFiles()
}

func (s *Server) fail(err error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.failLocked(err)
}

// rejectCall fails the job. c stays unanswered until its rank is killed, so that the rank does not run on and no cut
// completes. It then gets killResult. The server keeps serving, so that the job's files and logs can be saved.
func (s *Server) rejectCall(c *call, conflict, killResult error) error {
	if c.mount.isBeingKilled {
		return killResult
	}
	if s.conflict == nil {
		s.conflict = fmt.Errorf("job directory: %w", conflict)
		s.config.Logger.Warn("job directory rejected a call", "error", conflict)
		if s.config.OnFatal != nil {
			go s.config.OnFatal(s.conflict)
		}
	}
	s.conflictingCalls = append(s.conflictingCalls, c)
	return errDeferred
}

// IsPermanent reports whether err, a result of Server.Snapshot, would also be that of every later one.
func IsPermanent(err error) bool { return errors.Is(err, blockmap.ErrTooManyChunks) }

func (s *Server) closeSessionsLocked() {
	for session := range s.sessions {
		session.cancel()
	}
}

// failLocked stops the server. Only a lost client closes the other connections. After an error of the
// program or of the storage, their reports would compete with the real cause.
func (s *Server) failLocked(err error) {
	if s.failure != nil || s.ctx.Err() != nil {
		return
	}
	s.failure = fmt.Errorf("job directory: %w", err)
	s.config.Logger.Warn("job directory server stopped", "error", err)
	callback := s.config.OnFatal
	if !IsPermanent(err) {
		callback = s.config.OnFailure
	}
	if errors.Is(err, wire.ErrDisconnected) {
		s.closeSessionsLocked()
	} else {
		for session := range s.sessions {
			session.queue.Push(&jobfspb.Response{Failure: s.failure.Error()}, nil)
		}
	}
	if callback != nil {
		go callback(s.failure)
	}
}
