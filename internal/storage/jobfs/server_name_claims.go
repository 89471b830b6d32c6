package jobfs

import (
	"context"
	"fmt"
	"maps"
	"path"
	"slices"
	"time"

	"golang.org/x/sys/unix"

	"github.com/gang-cluster/gang/internal/base/retry"
	"github.com/gang-cluster/gang/internal/storage/jobfs/dirformat"
	"github.com/gang-cluster/gang/internal/storage/jobfs/jobfspb"
	"github.com/gang-cluster/gang/internal/storage/jobfs/livebase"
	"github.com/gang-cluster/gang/internal/storage/jobfs/wire"
)

// mkdir and the rename of a file of the base need a claim. The loser does not wait, because no cut can interrupt those calls. While the
// winner's claim lasts, the loser's examinations of the base have its result: an empty placeholder directory, or no file.

const (
	// placeholderBirthTime marks the reference of a placeholder.
	placeholderBirthTime = -1
	// maxLostNameCount bounds each level of claimState.lostNames.
	maxLostNameCount = 1 << 14
	// lostNameTimeout bounds the wait of an examination for the arbiter.
	lostNameTimeout = time.Second
	// rolledBackClaimTimeout exceeds the time between the early cuts of most jobs, which a replay needs to reach its operations.
	rolledBackClaimTimeout = 5 * time.Minute
	maxMarkerBytes         = 32
)

// nameClaim belongs to a call.
type nameClaim struct {
	Claim
	isGranted, isDenied bool
}

// lostName is a path for which another job has a claim.
type lostName struct {
	kind     claimKind
	truePath string
	// placeholder is nil for a rename, and once the job has removed the directory.
	placeholder *livebase.Status
	// queryTime is when the arbiter last confirmed the claim.
	queryTime time.Time
}

// claimName returns whether another job has the claim for lost.truePath, which is in directory. If so, and isVisible is set, the job sees that job's result from then on.
func (s *Server) claimName(c *call, directory *Inode, lost *lostName, isVisible bool) (isDenied bool, err error) {
	key := lost.kind.computeKey(lost.truePath)
	// A claim must not end with a snapshot that lacks its operation.
	if claim := c.base.claim; claim != nil && claim.Key == key && (!claim.isGranted || claim.Sequence > s.publication.saved) {
		return claim.isDenied, nil
	}
	if s.claims.overdueCount >= maxLostNameCount {
		return false, nil
	}
	claim, name := &nameClaim{Claim: Claim{Key: key, Sequence: s.tree.takeSequence(), IsRename: lost.kind == claimRename}}, path.Base(lost.truePath)
	claim.FollowsRemoval, c.base.claim = directory.Children.Whiteouts[name] != nil, claim
	var result ClaimResult
	return false, s.startArbiterTask(c, func() {
		// An error means that the incarnation has ended.
		if result, _ = s.config.Arbiter.RequestClaim(s.ctx, claim.Claim); !result.IsDenied {
			_ = s.config.Base.Revalidate(s.ctx, "/", lost.truePath) // The examination reports an error.
		}
	}, func(isLate bool) {
		entry := directory.Children.ByName[name]
		if !isLate {
			claim.isGranted, claim.isDenied, c.base.byQuery = !result.IsDenied, result.IsDenied, nil
		}
		switch {
		case !result.IsDenied:
			s.requirePublication(claim.Sequence)
		case isLate && lost.kind == claimMkdir && entry != nil && entry.Child.IsCreatedDirectory():
			s.tree.addContestedDirectory(entry.Child)
		case !isLate && isVisible:
			lost.queryTime = time.Now()
			s.addLostName(lost)
			for _, cached := range []*Inode{directory, entry.getChild()} {
				if cached != nil {
					recallLeases(cached, func(*session, heldLease) bool { return true })
				}
			}
		}
	})
}

// claimMkdir precedes the creation of a directory. A program that has just found the name missing, or has removed it, expects
// no EEXIST. Its call therefore succeeds even without the claim, and the directory is contested.
func (s *Server) claimMkdir(c *call, create *jobfspb.Create) (isContested bool, err error) {
	name := string(create.Name)
	truePath := s.findClaimedPath(c.node, name)
	if truePath == "" || !dirformat.IsDirectory(create.Mode) || create.IsCopy {
		return false, nil
	}
	previous := s.claims.lostNames[path.Dir(truePath)][name]
	expectsSuccess := create.FollowsCheck || c.node.Children.Whiteouts[name].GetSequence() > s.publication.published ||
		previous != nil && previous.kind == claimMkdir && previous.placeholder == nil
	isDenied, err := s.claimName(c, c.node, &lostName{kind: claimMkdir, truePath: truePath, placeholder: describePlaceholder(c.node, create.Mode)}, !expectsSuccess)
	if isDenied && !expectsSuccess {
		return false, wire.GuestError(unix.EEXIST)
	}
	return isDenied, err
}

// recordMkdir follows the creation of node, which may be of any type but a regular file.
func (s *Server) recordMkdir(c *call, node *Inode, create *jobfspb.Create) {
	claim := c.base.claim
	if claim != nil {
		delete(s.claims.rolledBackNames, claim.Key)
	}
	// After a test, every job gets the directory. If each took it for its own, they write the same markers, which must then conflict even if they are equal.
	if claim != nil && create.FollowsCheck {
		node.updateLiveState(func(live *jobfspb.LiveState) { live.FollowsTest = true })
	}
}

// isExclusiveFile reports whether an equal file of another job is a conflict. In a directory that followed a test, that also holds for a marker or a PID file, but no larger one:
// the tasks of an array may each save one configuration there.
func (n *Inode) isExclusiveFile() bool {
	return n.live.GetIsExclusive() || n.live.GetFollowsTest() && n.size <= maxMarkerBytes
}

// mayBePublished reports whether a snapshot has had the job's own entry at its path, and complete. Other jobs may find that before the server learns of its publication.
func (s *Server) mayBePublished(entry *Link) bool {
	node, saved := entry.Child, max(s.publication.saved, s.publication.loaded)
	state := node.closeState
	wasComplete := !dirformat.IsRegular(node.Mode) || state.sequence > 0 && state.firstSequence <= saved || node.getSharing().publishedSequence > 0
	return wasComplete && entry.findPathSequence() <= saved
}

// claimRename precedes the renaming of source.
func (s *Server) claimRename(c *call, source *Link) error {
	if !source.isBase && !source.isInputOfBase() && !s.mayBePublished(source) {
		return nil
	}
	truePath := s.findClaimedPath(source.Parent, source.Name)
	if truePath == "" {
		return nil
	}
	// A loser that has only touched the file must not publish that, or the winner would take it for someone else's change.
	node := source.Child
	isTouched := source.isInputOfBase() && dirformat.IsRegular(node.Mode) && node.Version == 0 && len(node.Links) == 1
	isDenied, err := s.claimName(c, source.Parent, &lostName{kind: claimRename, truePath: truePath}, source.isBase || isTouched)
	// The winner's claim may have ended since the touch. The base need not have an input that a resume has restored or the job has inherited.
	if err == nil && !isDenied && isTouched && source.baseSequence > 0 && source.sequence == 0 {
		isDenied, err = s.isMissingFromBase(c, source)
	}
	if !isDenied {
		return err
	}
	if isTouched {
		if err := prepareChange(c, source.Parent, node); err != nil {
			return err
		}
		s.supersedeEntry(source)
	}
	return wire.GuestError(unix.ENOENT)
}

// isMissingFromBase is false if the examination fails, or the base lacks the directory of entry too.
func (s *Server) isMissingFromBase(c *call, entry *Link) (bool, error) {
	result, err := s.examineBase(c, baseQuery{node: entry.Parent, name: entry.Name})
	return err == nil && entry.Parent.canRepresent(result.status) && result.entries[entry.Name] == nil, ignoreGuestError(err)
}

func describePlaceholder(parent *Inode, mode uint32) *livebase.Status {
	now := time.Now().UnixNano()
	return &livebase.Status{
		Mode: mode | parent.Mode&unix.S_ISGID, GroupID: parent.describeVersion().GetGroupId(), LinkCount: 2, BirthTime: placeholderBirthTime,
		AccessTime: now, ModificationTime: now, ChangeTime: now, IsOwned: true,
	}
}

func (n *Inode) isPlaceholder() bool {
	return n.Children != nil && n.Base.getReference().GetBirthTime() == placeholderBirthTime && n.Base.reference.Inode == 0
}

func (s *Server) addLostName(lost *lostName) {
	directory := path.Dir(lost.truePath)
	if s.claims.lostNames == nil || len(s.claims.lostNames) >= maxLostNameCount {
		s.claims.lostNames = map[string]map[string]*lostName{}
	}
	if names := s.claims.lostNames[directory]; names == nil || len(names) >= maxLostNameCount {
		s.claims.lostNames[directory] = map[string]*lostName{}
	}
	s.claims.lostNames[directory][path.Base(lost.truePath)] = lost
}

// restoreNameClaims follows the loading of the tree.
func (s *Server) restoreNameClaims(ctx context.Context) {
	if s.config.IsRestarted {
		ctx, cancel := context.WithTimeout(ctx, s.claims.timeout)
		defer cancel()
		own, _ := s.config.Arbiter.DescribeOwnClaims(ctx, new(s.tree.lastSequence)) // A job must start without the arbiter too.
		s.claims.rolledBackNames = map[uint64]uint64{}
		var lastClaimSequence uint64
		for _, claim := range own.Names {
			if lastClaimSequence = max(lastClaimSequence, claim.Sequence); claim.Sequence > s.tree.lastSequence && !claim.FollowsRemoval {
				s.claims.rolledBackNames[claim.Key] = claim.Sequence
			}
		}
		if lastClaimSequence > s.tree.lastSequence && lastClaimSequence != HeldSequence {
			go s.endRolledBackClaims(lastClaimSequence, rolledBackClaimTimeout)
		}
	}
	for _, node := range s.tree.Inodes {
		if node.isPlaceholder() {
			s.addLostName(&lostName{kind: claimMkdir, truePath: node.Base.getPath(), placeholder: describePlaceholder(node, node.Mode)})
		}
	}
}

// endRolledBackClaims lets a publication reach sequence after timeout, because the replay need not repeat an operation. It takes the lock.
func (s *Server) endRolledBackClaims(sequence uint64, timeout time.Duration) {
	if retry.Sleep(s.ctx, timeout) != nil {
		return
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.tree.lastSequence < sequence {
		s.tree.lastSequence = sequence
		s.requirePublication(sequence)
	}
}

// removePlaceholder precedes the removal or renaming of entry.
func (s *Server) removePlaceholder(entry *Link) {
	if len(s.claims.lostNames) == 0 || entry.Parent.Base == nil {
		return
	}
	if lost := s.claims.lostNames[entry.Parent.Base.getPath()][entry.Name]; lost != nil && lost.placeholder != nil {
		s.addLostName(&lostName{kind: claimMkdir, truePath: lost.truePath})
	}
}

// adoptPlaceholder makes the placeholder of entry a directory that the job has created. The winner's output may follow this job's.
func (t *Tree) adoptPlaceholder(entry *Link) {
	node := entry.Child
	node.Base, node.groupID, node.record = &baseState{reference: &jobfspb.BaseReference{Path: node.Base.reference.Path}}, nil, nil
	node.inheritGroup(entry.Parent)
	entry.isBase, entry.sequence = false, t.takeSequence()
}

// listLostNames returns those that the result of query depends on.
func (s *Server) listLostNames(query baseQuery) (names []*lostName) {
	if len(s.claims.lostNames) == 0 || query.node.Children == nil {
		return nil
	}
	truePath := query.node.Base.getPath()
	if query.isListing {
		names = slices.Collect(maps.Values(s.claims.lostNames[truePath]))
	} else if lost := s.claims.lostNames[truePath][query.name]; lost != nil {
		names = []*lostName{lost}
	}
	if lost := s.claims.lostNames[path.Dir(truePath)][path.Base(truePath)]; lost != nil && query.node.isPlaceholder() {
		names = append(names, lost)
	}
	return names
}

// confirmLostNames precedes an examination, and returns those of names whose claims have not ended. It takes the lock.
func (s *Server) confirmLostNames(names []*lostName) []*lostName {
	if len(names) == 0 {
		return nil
	}
	outdated, startTime := map[uint64]*lostName{}, time.Now()
	s.mu.Lock()
	for _, lost := range names {
		if startTime.Sub(lost.queryTime) > claimQueryLifetime && !s.isArbiterUnreachable() {
			outdated[lost.kind.computeKey(lost.truePath)] = lost
		}
	}
	s.mu.Unlock()
	if len(outdated) == 0 {
		return names
	}
	ctx, cancel := context.WithTimeout(s.ctx, lostNameTimeout)
	defer cancel()
	keys := slices.Collect(maps.Keys(outdated))
	if claimedKeys, err := s.config.Arbiter.ListClaimedKeys(ctx, keys); err == nil {
		keys = claimedKeys
	} else {
		startTime = time.Now().Add(arbiterTimeout) // No publication ends a claim meanwhile.
	}
	confirmed := make([]*lostName, len(keys))
	for index, key := range keys {
		confirmed[index] = outdated[key]
		delete(outdated, key)
	}
	for _, lost := range outdated {
		_ = s.config.Base.Revalidate(s.ctx, "/", lost.truePath) // The examination reports an error.
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, lost := range confirmed {
		lost.queryTime = startTime
	}
	for _, lost := range outdated {
		directory, name := path.Dir(lost.truePath), path.Base(lost.truePath)
		if siblings := s.claims.lostNames[directory]; siblings[name] == lost {
			if delete(siblings, name); len(siblings) == 0 {
				delete(s.claims.lostNames, directory)
			}
		}
	}
	return slices.DeleteFunc(names, func(lost *lostName) bool { return outdated[lost.kind.computeKey(lost.truePath)] != nil })
}

// applyLostNames gives the result of an examination of the directory at truePath the results of the other jobs' operations.
func (r *baseResult) applyLostNames(truePath string, names []*lostName) {
	for _, lost := range names {
		switch name := path.Base(lost.truePath); {
		case lost.truePath == truePath:
			if r.status == nil {
				r.status = lost.placeholder
			}
		case lost.kind == claimRename:
			delete(r.entries, name)
		case r.entries[name] == nil && lost.placeholder != nil:
			if r.entries == nil {
				r.entries = map[string]*livebase.Status{}
			}
			r.entries[name] = lost.placeholder
		}
	}
}

// hideRolledBackDirectories removes from result what the losers of the job's rolled-back mkdir have published, so that the replay wins again.
func (s *Server) hideRolledBackDirectories(directory *Inode, truePath string, result *baseResult) {
	if len(s.claims.rolledBackNames) == 0 {
		return
	}
	maps.DeleteFunc(result.entries, func(name string, status *livebase.Status) bool {
		return status != nil && dirformat.IsDirectory(status.Mode) && directory.Children.ByName[name] == nil &&
			s.claims.rolledBackNames[claimMkdir.computeKey(path.Join(truePath, name))] > s.publication.published
	})
}

func (t *Tree) addContestedDirectory(node *Inode) {
	if node.Base != nil && len(t.contestedDirectories) < maxLostNameCount {
		t.contestedDirectories = append(t.contestedDirectories, &jobfspb.ContestedDirectory{Inode: node.number, TruePath: node.Base.reference.Path})
	}
}

// addContestedLock lists a lock that a restarted job holds while another job does too. It has no inode.
func (t *Tree) addContestedLock(truePath string) {
	t.contestedDirectories = append(t.contestedDirectories, &jobfspb.ContestedDirectory{TruePath: []byte(truePath)})
}

// pruneContestedDirectories precedes a snapshot. A directory that has had an entry is a place for files, whose own conflicts are detected.
func (t *Tree) pruneContestedDirectories() {
	t.contestedDirectories = slices.DeleteFunc(slices.Clone(t.contestedDirectories), func(contested *jobfspb.ContestedDirectory) bool {
		node := t.Inodes[contested.Inode]
		return node != nil && node.Children.lastCookie > parentCookie
	})
}

// describeContestedDirectories returns a conflict for each, because the job may have used it as a lock.
func (t *Tree) describeContestedDirectories() (warnings []string) {
	for _, contested := range t.contestedDirectories {
		format := "another job had already created the directory %q, and this job's mkdir succeeded too; mkdir excludes other jobs only if no test for the name precedes it"
		if contested.Inode == 0 {
			format = "the job restarted with the lock of %q, which another job had taken meanwhile"
		}
		warnings = append(warnings, dirformat.ConflictPrefix+fmt.Sprintf(format, contested.TruePath))
	}
	return slices.Compact(warnings)
}
