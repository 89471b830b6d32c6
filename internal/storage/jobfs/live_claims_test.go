package jobfs

import (
	"context"
	"errors"
	"fmt"
	"math"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/gang-cluster/gang/internal/storage/jobfs/dirformat"
)

const testClaimExtension = 1 << 40

// testClaims is the leader's table for the jobs of a sharedModel.
type testClaims struct {
	mu        sync.Mutex
	holders   map[uint64]*testArbiter
	sequences map[uint64]uint64
	// followsRemoval has Claim.FollowsRemoval by key.
	followsRemoval sync.Map
	isLock         map[uint64]bool
	// outage is held while no call is answered.
	outage sync.RWMutex
}

type testArbiter struct {
	*testClaims
	published   uint64
	denialCount int
	isAwaited   bool
}

func (a *testArbiter) isClaimedByOther(key uint64) bool {
	holder := a.holders[key]
	return holder != nil && holder != a && a.sequences[key] > holder.published
}

func (a *testArbiter) RequestClaim(_ context.Context, claim Claim) (ClaimResult, error) {
	a.outage.RLock()
	defer a.outage.RUnlock()
	a.mu.Lock()
	defer a.mu.Unlock()
	if a.isClaimedByOther(claim.Key) {
		a.denialCount, a.holders[claim.Key].isAwaited = a.denialCount+1, true
		return ClaimResult{IsDenied: true, IsEnding: a.sequences[claim.Key] != HeldSequence}, nil
	}
	if a.followsRemoval.Store(claim.Key, claim.FollowsRemoval); a.isLock == nil {
		a.isLock = map[uint64]bool{}
	}
	a.isLock[claim.Key] = claim.IsLock
	a.holders[claim.Key], a.sequences[claim.Key] = a, claim.Sequence
	return ClaimResult{}, nil
}

func (a *testArbiter) ListClaimedKeys(_ context.Context, keys []uint64) ([]uint64, error) {
	a.mu.Lock()
	defer a.mu.Unlock()
	return slices.DeleteFunc(slices.Clone(keys), func(key uint64) bool { return !a.isClaimedByOther(key) }), nil
}

func (a *testArbiter) DescribeOwnClaims(_ context.Context, restartSequence *uint64) (own OwnClaims, _ error) {
	a.mu.Lock()
	defer a.mu.Unlock()
	for key, holder := range a.holders {
		if holder == a && a.sequences[key] > a.published {
			if restartSequence != nil && a.sequences[key] > *restartSequence && a.sequences[key] != HeldSequence && !a.isLock[key] {
				a.sequences[key] = *restartSequence + testClaimExtension
			}
			followsRemoval, _ := a.followsRemoval.Load(key)
			own.Names = append(own.Names, Claim{Key: key, Sequence: a.sequences[key], FollowsRemoval: followsRemoval == true})
		}
	}
	own.IsLockAwaited = a.isAwaited
	return own, nil
}

func (a *testArbiter) RequestCut() {}

func (a *testArbiter) getDenialCount() int {
	a.mu.Lock()
	defer a.mu.Unlock()
	return a.denialCount
}

// recordPublication ends the claims of j up to its sequence, and makes the servers of jobs ask again.
func (j *sharedJob) recordPublication(jobs []*sharedJob) {
	j.claims.mu.Lock()
	j.claims.published = j.sequence
	j.claims.mu.Unlock()
	for _, other := range jobs {
		inspectServer(other.TestJob, func(s *Server) bool {
			for _, names := range s.claims.lostNames {
				for _, lost := range names {
					lost.queryTime = time.Time{}
				}
			}
			return true
		})
	}
}

// waitForLockClaims returns once the job has told the arbiter of all its unlocks.
func (j *sharedJob) waitForLockClaims(t *testing.T) {
	j.mount.flush()
	waitUntil(t, "the claims of locks have ended", func() bool {
		return inspectServer(j.TestJob, func(s *Server) bool { return len(s.claims.locks) == 0 })
	})
}

func TestOnlyOneJobWinsAMkdirOrARename(t *testing.T) {
	m := startSharedModel(t, 0, "mkdir queue taken; touch queue/1 queue/2")
	north, south := m.jobs[0], m.jobs[1]
	const script = "for name in $0; do mkdir claims 2>/dev/null || true; mkdir claims/$name 2>/dev/null && echo mkdir-$name; mv queue/$name taken 2>/dev/null && echo mv-$name; done; ls claims queue"
	south.mount.RunScript(t, "ls -l queue")
	north.mount.RunScript(t, strings.ReplaceAll(script, "$0", "1"))
	ExpectEqual(t, "the second job's output", south.mount.RunScript(t, strings.ReplaceAll(script, "$0", "1 2")), "mkdir-2 mv-2 claims: 1 2 queue:")
	// The loser's output may precede the winner's.
	m.publish(south, false)
	south.restart()
	south.mount.RunScript(t, "test -d claims/1")
	m.publish(north, true)
	m.publish(south, true)
	ExpectEqual(t, "the warnings", strings.Join(m.warnings, "; "), "")
	ExpectEqual(t, "the directory", runInDirectory(t, m.base, "echo */*"), "claims/1 claims/2 taken/1 taken/2")
}

func TestLockDirectoryIsFreeOnceWhatItGuardedIsPublished(t *testing.T) {
	m := startSharedModel(t, 0, "echo 0 >count")
	const update = "mkdir lock; echo $(($(cat count) + 1)) >count; rmdir lock"
	for round := range 4 {
		holder, waiter := m.jobs[round%2], m.jobs[1-round%2]
		holder.waitForCaches()
		holder.mount.RunScript(t, update)
		waiter.mount.RunScript(t, "! mkdir lock && ! mkdir lock")
		m.publish(holder, false)
	}
	ExpectEqual(t, "the directory", runInDirectory(t, m.base, "ls; cat count"), "count 4")
}

func TestMkdirAfterATestSucceedsAndIsAConflictOnlyIfTheDirectoryStaysEmpty(t *testing.T) {
	m := startSharedModel(t, 0, "true")
	for _, j := range m.jobs {
		j.mount.RunScript(t, "for name in results claim; do test -d $name || mkdir $name; done; test -d unused || mkdir -p unused; touch results/"+j.name)
	}
	for _, j := range m.jobs {
		m.publish(j, true)
	}
	if len(m.warnings) != 1 || !dirformat.IsConflict(m.warnings[0]) || !strings.Contains(m.warnings[0], `/claim"`) {
		t.Errorf("the warnings are %q, expected a conflict for claim", m.warnings)
	}
}

func TestMkdirProceedsWithoutTheArbiterAndIsCheckedLater(t *testing.T) {
	m := startSharedModel(t, 0, "true")
	north, south := m.jobs[0], m.jobs[1]
	north.mount.RunScript(t, "mkdir claim")
	inspectServer(south.TestJob, func(s *Server) bool { s.claims.timeout = time.Millisecond; return true })
	south.claims.outage.Lock()
	south.mount.RunScript(t, "mkdir claim own; flock lock true")
	south.claims.outage.Unlock()
	waitUntil(t, "all calls are answered", func() bool {
		return !inspectServer(south.TestJob, (*Server).isArbiterUnreachable) && south.claims.getDenialCount() > 0
	})
	m.publish(south, true)
	if len(m.warnings) != 1 || !strings.Contains(m.warnings[0], `/claim"`) {
		t.Errorf("the warnings are %q, expected a conflict for claim", m.warnings)
	}
}

func TestLockWaitsForThePreviousHoldersPublicationAndMovesTheDescriptor(t *testing.T) {
	m := startSharedModel(t, 0, "printf 0 >count")
	descriptors := []int{m.jobs[0].mount.open("count", unix.O_RDWR), m.jobs[1].mount.open("count", unix.O_RDWR)}
	Check(unix.Flock(descriptors[0], unix.LOCK_EX))
	ExpectEqual(t, "the other job's attempt", unix.Flock(descriptors[1], unix.LOCK_EX|unix.LOCK_NB), error(unix.EAGAIN))
	for round := range 4 {
		holder, waiter := m.jobs[round%2], m.jobs[1-round%2]
		count := Must(readDescriptor(descriptors[round%2]))
		Must(unix.Pwrite(descriptors[round%2], []byte{count[0] + 1}, 0))
		Check(unix.Flock(descriptors[round%2], unix.LOCK_UN))
		holder.waitForLockClaims(t)
		denialCount, results := waiter.claims.getDenialCount(), make(chan error)
		go func() { results <- unix.Flock(descriptors[1-round%2], unix.LOCK_EX) }()
		waitUntil(t, "the waiter is denied", func() bool { return waiter.claims.getDenialCount() > denialCount })
		m.publish(holder, false)
		Check(<-results)
	}
	Check(errors.Join(unix.Close(descriptors[0]), unix.Close(descriptors[1])))
	for _, j := range m.jobs {
		m.publish(j, true)
	}
	ExpectEqual(t, "the warnings and the directory", strings.Join(m.warnings, "; ")+runInDirectory(t, m.base, "ls; cat count"), "count 4")
}

func TestJobThatWaitsForAnEndedLockBringsTheHoldersCutForward(t *testing.T) {
	m := startSharedModel(t, 0, "touch lock ledger")
	holder, waiter := m.jobs[0], m.jobs[1]
	holder.mount.RunScript(t, "flock lock sh -c 'echo line >>ledger'")
	holder.waitForLockClaims(t)
	ExpectEqual(t, "the demand without a waiter", holder.server.GetPublicationDemand(), DemandChanged)
	waitUntil(t, "the holder's cut is awaited", func() bool {
		waiter.mount.RunScript(t, "! flock -w 0.1 lock true")
		return holder.server.GetPublicationDemand() == DemandAwaited
	})
}

func TestLockedFileMayBeNewOrEmptied(t *testing.T) {
	m := startSharedModel(t, 0, "true")
	var descriptors []int
	for _, j := range m.jobs {
		descriptors = append(descriptors, j.mount.open("queue", unix.O_RDWR|unix.O_CREAT))
		defer unix.Close(descriptors[len(descriptors)-1])
	}
	contents := []string{"", "item", "", "next"}
	for round := range len(contents) - 1 {
		holder, descriptor := m.jobs[round%2], descriptors[round%2]
		Check(unix.Flock(descriptor, unix.LOCK_EX))
		ExpectEqual(t, "the queue", string(Must(readDescriptor(descriptor))), contents[round])
		Check(unix.Ftruncate(descriptor, 0))
		Must(unix.Pwrite(descriptor, []byte(contents[round+1]), 0))
		Check(unix.Flock(descriptor, unix.LOCK_UN))
		holder.waitForLockClaims(t)
		m.publish(holder, false)
	}
	ExpectEqual(t, "the warnings", strings.Join(m.warnings, "; "), "")
}

func TestReplayWinsAMkdirAgainThatTheLoserHasPublished(t *testing.T) {
	m := startSharedModel(t, 0, "true")
	winner, loser := m.jobs[0], m.jobs[1]
	winner.mount.RunScript(t, "mkdir results")
	loser.mount.RunScript(t, "! mkdir results; touch results/loser")
	m.publish(loser, false)
	winner.restart()
	ExpectEqual(t, "the replay's output", winner.mount.RunScript(t, "mkdir results; ls results"), "loser")
}

func TestSQLiteTransactionThatHasReadAnOlderVersionBeginsAgain(t *testing.T) {
	m := startSharedModel(t, 0, "printf old >db")
	descriptor := m.jobs[0].mount.open("db", unix.O_RDWR)
	defer unix.Close(descriptor)
	setLock := func(kind int16, start, length int64) error {
		return unix.FcntlFlock(uintptr(descriptor), unix.F_OFD_SETLK, &unix.Flock_t{Type: kind, Start: start, Len: length})
	}
	Check(setLock(unix.F_RDLCK, sqlitePendingByte, 1))
	m.jobs[1].mount.WriteText("db", "new")
	m.publish(m.jobs[1], false)
	ExpectEqual(t, "the lock for writing", setLock(unix.F_WRLCK, sqliteReservedByte, 1), error(unix.EAGAIN))
	Check(errors.Join(setLock(unix.F_UNLCK, 0, math.MaxInt64), setLock(unix.F_RDLCK, sqlitePendingByte, 1), setLock(unix.F_WRLCK, sqliteReservedByte, 1)))
	ExpectEqual(t, "the contents", string(Must(readDescriptor(descriptor))), "new")
}

func TestEqualCopiesAreNoConflictUnlikeEqualLockFiles(t *testing.T) {
	m := startSharedModel(t, 0, "echo 7 >namelist")
	for _, j := range m.jobs {
		j.mount.RunScript(t, "cp namelist copy; set -C; echo 7 >pid")
	}
	for _, j := range m.jobs {
		m.publish(j, true)
	}
	ExpectEqual(t, "the directory", runInDirectory(t, m.base, "ls"), "copy namelist pid pid.replaced")
}

func TestReplacingADatabaseThatTheHostIsUsingIsAConflict(t *testing.T) {
	m := startSharedModel(t, 0, "echo old | tee held.db locked")
	for name, start := range map[string]int64{"held.db": dirformat.SQLiteSharedStart, "locked": 0} {
		descriptor := Must(unix.Open(m.base+"/"+name, unix.O_RDONLY|unix.O_CLOEXEC, 0))
		defer unix.Close(descriptor)
		Check(unix.FcntlFlock(uintptr(descriptor), unix.F_OFD_SETLK, &unix.Flock_t{Type: unix.F_RDLCK, Start: start}))
	}
	m.jobs[0].mount.RunScript(t, "sed -i s/old/new/ held.db locked")
	m.publish(m.jobs[0], true)
	ExpectEqual(t, "the directory", runInDirectory(t, m.base, "grep '' *"), "held.db:new held.db.replaced:old locked:new")
	if len(m.warnings) != 1 || !dirformat.IsConflict(m.warnings[0]) || !strings.Contains(m.warnings[0], "SQLite") {
		t.Errorf("the warnings are %q, expected a conflict for the database", m.warnings)
	}
}

func TestOpenWriteTransactionExcludesNoReaderOfAnotherJob(t *testing.T) {
	m := startSharedModel(t, 0, "printf old >db")
	for index, lock := range []unix.Flock_t{{Type: unix.F_WRLCK, Start: sqliteReservedByte, Len: 1}, {Type: unix.F_RDLCK, Start: sqlitePendingByte, Len: 1}} {
		descriptor := m.jobs[index].mount.open("db", unix.O_RDWR)
		defer unix.Close(descriptor)
		Check(unix.FcntlFlock(uintptr(descriptor), unix.F_OFD_SETLK, &lock))
	}
}

func TestRestartWithALockThatAnotherJobHasTakenIsAConflict(t *testing.T) {
	m := startSharedModel(t, 0, "touch lock")
	restarted, other := m.jobs[0], m.jobs[1]
	for _, j := range m.jobs {
		descriptor := j.mount.open("lock", unix.O_RDONLY)
		Check(unix.Flock(descriptor, unix.LOCK_EX))
		if j == other {
			defer unix.Close(descriptor)
			break
		}
		j.Checkpoint(j.mount)
		Check(unix.Close(descriptor))
		j.waitForLockClaims(t)
		other.mount.RunScript(t, "! flock -w 0.1 lock true")
		// The job waits for hosts until it has forfeited its claim.
		j.claims.mu.Lock()
		clear(j.claims.holders)
		j.claims.mu.Unlock()
	}
	restarted.restart()
	waitUntil(t, "the lock is contested", func() bool {
		return inspectServer(restarted.TestJob, func(s *Server) bool { return len(s.tree.contestedDirectories) > 0 })
	})
	m.publish(restarted, true)
	if len(m.warnings) != 1 || !dirformat.IsConflict(m.warnings[0]) || !strings.Contains(m.warnings[0], `/lock"`) {
		t.Errorf("the warnings are %q, expected a conflict for the lock", m.warnings)
	}
}

func TestLockMovesADescriptorThatARestartHasRestored(t *testing.T) {
	m := startSharedModel(t, 0, "printf old >db")
	j := m.jobs[0]
	descriptor := j.mount.open("db", unix.O_RDWR)
	number := getInodeNumber(descriptor)
	j.Checkpoint(j.mount)
	Check(unix.Close(descriptor))
	RunOnHost(m.base, "printf new >next; mv next db")
	j.restart()
	descriptor = j.mount.open(dirformat.GetReopenPath(number), unix.O_RDWR)
	defer unix.Close(descriptor)
	Check(unix.Flock(descriptor, unix.LOCK_EX))
	ExpectEqual(t, "the contents and the path's inode", string(Must(readDescriptor(descriptor)))+j.mount.RunScript(t, "stat -c %i db"), fmt.Sprint("new", number))
}

func TestCopiesAndMkdirWithParentsNeedNoClaim(t *testing.T) {
	m := startSharedModel(t, 0, "mkdir -p template/inner scratch work; echo 1 >template/inner/namelist")
	for _, j := range m.jobs {
		j.mount.RunScript(t, "cp -r template work/; rm -rf scratch; mkdir -p scratch")
	}
	for _, j := range m.jobs {
		m.publish(j, true)
	}
	ExpectEqual(t, "the warnings", strings.Join(m.warnings, "; "), "")
}

func TestLockFileThatEachJobTruncatesAndWritesIsNoConflict(t *testing.T) {
	m := startSharedModel(t, 0, "echo earlier >lock")
	var descriptors []int
	for _, j := range m.jobs {
		descriptors = append(descriptors, j.mount.open("lock", unix.O_WRONLY|unix.O_TRUNC))
	}
	for index, owner := range []string{"first job", "second"} {
		Check(unix.Flock(descriptors[index], unix.LOCK_EX))
		Must(unix.Write(descriptors[index], []byte(owner)))
		Check(unix.Close(descriptors[index]))
		if m.jobs[index].waitForLockClaims(t); index == 0 {
			m.publish(m.jobs[index], false)
		}
	}
	// The next wait for the lock begins before that publication.
	descriptor := m.jobs[1].mount.open("lock", unix.O_WRONLY|unix.O_TRUNC)
	m.publish(m.jobs[1], false)
	ExpectEqual(t, "whether the claim has ended", inspectServer(m.jobs[1].TestJob, func(s *Server) bool { return s.publication.includes(s.tree.claimSequence) }), true)
	Must(unix.Write(descriptor, []byte("third")))
	Check(unix.Close(descriptor))
	m.publish(m.jobs[1], true)
	ExpectEqual(t, "the warnings and the lock file", strings.Join(m.warnings, "; ")+runInDirectory(t, m.base, "cat lock*"), "third")
}

func TestOnlyATestForTheDirectoryItselfLetsALosingMkdirSucceed(t *testing.T) {
	for script, expected := range map[string]string{
		"test -e item/done || mkdir item":                           "lost",
		"cat item/pid || mkdir item":                                "lost",
		"test -d $PWD/item/ || mkdir item":                          "won",
		"(: >item/result) || mkdir item":                            "won",
		"test -d item/figures || mkdir -p item; mkdir item/figures": "won",
	} {
		m := startSharedModel(t, 0, "true")
		m.jobs[0].mount.RunScript(t, "mkdir item item/figures")
		ExpectEqual(t, script, m.jobs[1].mount.RunScript(t, "{ "+script+"; } 2>/dev/null && echo won || echo lost"), expected)
	}
}

func TestOnlyEqualMarkersInATestedDirectoryAreAConflict(t *testing.T) {
	m := startSharedModel(t, 0, "echo 1 >namelist")
	for _, j := range m.jobs {
		j.mount.RunScript(t, "test -d item || mkdir item; touch item/done; cp namelist item; seq 20 >item/settings; mkdir -p item/inner; touch item/inner/keep; flock -s item/lock true")
	}
	for _, j := range m.jobs {
		m.publish(j, true)
	}
	if len(m.warnings) != 1 || !dirformat.IsConflict(m.warnings[0]) || !strings.Contains(m.warnings[0], `item/done"`) {
		t.Errorf("the warnings are %q, expected a conflict for item/done", m.warnings)
	}
}

func TestRenameOfTheJobsOwnSavedEntryNeedsAClaim(t *testing.T) {
	m := startSharedModel(t, 0, "mkdir queue")
	creator, other := m.jobs[0], m.jobs[1]
	creator.mount.RunScript(t, "mkdir queue/directory; touch queue/file")
	// The server has not learned of this publication yet.
	creator.Checkpoint(creator.mount)
	Check(creator.startPausedTransfer(math.MaxInt64, Additions{Publication: &Publication{Paths: creator.publishedPaths}}).err)
	const script = "for name in directory file; do mv queue/$name . 2>/dev/null && echo $name; done; true"
	ExpectEqual(t, "the winners", creator.mount.RunScript(t, script)+";"+other.mount.RunScript(t, script), "directory file;")
}

func TestNextHolderSeesWhatWasWrittenToAnOpenFileUnderTheLock(t *testing.T) {
	m := startSharedModel(t, 0, "touch lock list")
	var lists []int
	for _, j := range m.jobs {
		lists = append(lists, j.mount.open("list", unix.O_RDWR|unix.O_APPEND))
	}
	for round := range 5 {
		holder, list := m.jobs[round%2], lists[round%2]
		lock := holder.mount.open("lock", unix.O_RDONLY)
		Check(unix.Flock(lock, unix.LOCK_EX))
		ExpectEqual(t, "the list", string(Must(readDescriptor(list))), "01234"[:round])
		Must(unix.Write(list, []byte(fmt.Sprint(round))))
		Check(errors.Join(unix.Flock(lock, unix.LOCK_UN), unix.Close(lock)))
		holder.waitForLockClaims(t)
		m.publish(holder, false)
	}
	Check(errors.Join(unix.Close(lists[0]), unix.Close(lists[1])))
	ExpectEqual(t, "the warnings", strings.Join(m.warnings, "; "), "")
}

func TestFirstLockKeepsUnpublishedWritesToAPublishedFile(t *testing.T) {
	m := startSharedModel(t, 0, "true")
	j := m.jobs[0]
	j.mount.WriteText("history", "closed ")
	m.publish(j, false)
	descriptor := j.mount.open("history", unix.O_RDWR|unix.O_APPEND)
	defer unix.Close(descriptor)
	Must(unix.Write(descriptor, []byte("open")))
	m.publish(j, false)
	Check(unix.Flock(descriptor, unix.LOCK_EX))
	ExpectEqual(t, "the contents", string(Must(readDescriptor(descriptor))), "closed open")
}

func TestReadUnderANewLockReplacesAnEarlierOne(t *testing.T) {
	m := startSharedModel(t, 0, "echo 0 >count; touch lock north south")
	for _, j := range m.jobs {
		descriptor := j.mount.open(j.name, unix.O_RDONLY)
		defer unix.Close(descriptor)
		Check(unix.Flock(descriptor, unix.LOCK_SH))
	}
	for round := range 4 {
		j := m.jobs[round%2]
		j.mount.RunScript(t, "exec 9<lock; flock 9; echo $(($(cat count) + 1)) >count; flock -u 9")
		j.waitForLockClaims(t)
		m.publish(j, false)
	}
	ExpectEqual(t, "the warnings and the counter", strings.Join(m.warnings, "; ")+runInDirectory(t, m.base, "cat count*"), "4")
}

func TestChownToThePresentOwnerChangesNothing(t *testing.T) {
	m := startSharedModel(t, 0, "touch journal")
	j := m.jobs[0]
	j.mount.RunScript(t, "chown $(stat -c %u:%g journal) journal")
	ExpectEqual(t, "the demand", j.server.GetPublicationDemand(), DemandNone)
}

func TestReplaySeesTheDirectoriesThatItHadReplaced(t *testing.T) {
	m := startSharedModel(t, 0, "mkdir -p removed/inner renamed/inner; touch removed/inner/a renamed/inner/b")
	j := m.jobs[0]
	j.mount.RunScript(t, "rm -r removed; mv renamed old; mkdir removed removed/inner renamed renamed/inner")
	j.restart()
	ExpectEqual(t, "the replay's files", j.mount.RunScript(t, "echo */*/*"), "removed/inner/a renamed/inner/b")
}

func TestClaimThatTheReplayDoesNotRepeatEndsAfterATimeout(t *testing.T) {
	m := startSharedModel(t, 0, "true")
	restarted, other := m.jobs[0], m.jobs[1]
	restarted.mount.RunScript(t, "touch a b c; mkdir lock")
	restarted.restart()
	m.publish(restarted, false)
	other.mount.RunScript(t, "! mkdir lock")
	restarted.server.endRolledBackClaims(testClaimExtension, 0)
	m.publish(restarted, false)
	other.waitForCaches()
	other.mount.RunScript(t, "mkdir lock")
}

func TestLocksOfTwoVersionsOfOnePathExcludeEachOther(t *testing.T) {
	for _, isPublished := range []bool{false, true} {
		m := startSharedModel(t, 0, "touch -d @1000 lock")
		j := m.jobs[0]
		if isPublished {
			j.mount.WriteText("lock", "owner")
			m.publish(j, false)
		}
		older := j.mount.open("lock", unix.O_RDONLY)
		RunOnHost(m.base, "touch new; mv new lock")
		newer := j.mount.open("lock", unix.O_RDONLY)
		Check(unix.Flock(newer, unix.LOCK_EX))
		ExpectEqual(t, "the attempt through the older descriptor", unix.Flock(older, unix.LOCK_EX|unix.LOCK_NB), error(unix.EAGAIN))
		results := make(chan error)
		go func() { results <- unix.Flock(older, unix.LOCK_EX) }()
		Check(errors.Join(unix.Flock(newer, unix.LOCK_UN), <-results))
		ExpectEqual(t, "the attempt through the newer descriptor", unix.Flock(newer, unix.LOCK_SH|unix.LOCK_NB), error(unix.EAGAIN))
		Check(errors.Join(unix.Close(older), unix.Close(newer)))
	}
}

func TestSecondConnectionLeavesTheFirstNoOutdatedDatabase(t *testing.T) {
	m := startSharedModel(t, 0, "printf old | tee used >unused")
	j := m.jobs[0]
	setLock := func(descriptor int, kind int16) error {
		return unix.FcntlFlock(uintptr(descriptor), unix.F_OFD_SETLK, &unix.Flock_t{Type: kind, Start: sqlitePendingByte, Len: 1})
	}
	used, unused := j.mount.open("used", unix.O_RDWR), j.mount.open("unused", unix.O_RDWR)
	Check(errors.Join(setLock(used, unix.F_RDLCK), setLock(used, unix.F_UNLCK)))
	RunOnHost(m.base, "for name in used unused; do printf new >next; mv next $name; done")
	descriptors := []int{used, unused, j.mount.open("used", unix.O_RDWR), j.mount.open("unused", unix.O_RDWR)}
	ExpectEqual(t, "the inode of the second descriptor", getInodeNumber(descriptors[2]), getInodeNumber(used))
	ExpectEqual(t, "the contents", string(Must(readDescriptor(used))), "new")
	ExpectEqual(t, "the first transaction of a connection that the job has never used", setLock(unused, unix.F_RDLCK), error(unix.EIO))
	for _, descriptor := range descriptors {
		Check(unix.Close(descriptor))
	}
}

func TestNextHolderSeesWhatWasClosedBeforeTheLock(t *testing.T) {
	m := startSharedModel(t, 0, "touch lock")
	first, second := m.jobs[0], m.jobs[1]
	first.mount.RunScript(t, "echo 1 >part; flock lock true; mkdir mutex; rmdir mutex")
	first.waitForLockClaims(t)
	second.mount.RunScript(t, "! flock -w 0.3 lock true && ! mkdir mutex")
	m.publish(first, false)
	ExpectEqual(t, "the first job's part", second.mount.RunScript(t, "flock lock cat part"), "1")
}

func TestLoserOfARenameForgetsItsChangeOfAttributes(t *testing.T) {
	m := startSharedModel(t, 0, "mkdir taken; touch -d @1000 item")
	for _, j := range m.jobs {
		j.mount.RunScript(t, "touch -c item; mv item taken/"+j.name+" 2>/dev/null || test ! -e item")
	}
	m.publish(m.jobs[1], true)
	m.publish(m.jobs[0], true)
	ExpectEqual(t, "the warnings and the files", strings.Join(m.warnings, "; ")+runInDirectory(t, m.base, "echo * */*"), "taken taken/north")
}

func TestReplayWinsAMkdirAgainAfterMoreChangesThanBefore(t *testing.T) {
	m := startSharedModel(t, 0, "true")
	winner, loser := m.jobs[0], m.jobs[1]
	winner.mount.RunScript(t, "mkdir results")
	loser.mount.RunScript(t, "! mkdir results; touch results/loser")
	m.publish(loser, false)
	winner.restart()
	winner.mount.RunScript(t, "touch a b c")
	m.publish(winner, false)
	winner.mount.RunScript(t, "mkdir results")
}

func TestRenameOfATemporaryFileThatWasOpenInASnapshotNeedsNoClaim(t *testing.T) {
	m := startSharedModel(t, 0, "true")
	for _, j := range m.jobs {
		descriptor := j.mount.open("out.tmp", unix.O_WRONLY|unix.O_CREAT)
		Must(unix.Write(descriptor, []byte(j.name)))
		j.Checkpoint(j.mount)
		Check(unix.Close(descriptor))
		j.mount.RunScript(t, "mv out.tmp "+j.name)
	}
}

func TestNoLockIsGrantedWhileTheFirstMovesTheDescriptors(t *testing.T) {
	m := startSharedModel(t, 0, "printf 0 >db")
	j := m.jobs[0]
	descriptors := []int{j.mount.open("db", unix.O_RDWR), j.mount.open("db", unix.O_RDWR), j.mount.open("db", unix.O_RDWR)}
	for round := 1; round <= 200; round++ {
		RunOnHost(m.base, fmt.Sprintf("printf %d >next; mv next db", round))
		results := make(chan string)
		for _, descriptor := range descriptors {
			go func() {
				Check(unix.Flock(descriptor, unix.LOCK_SH))
				results <- string(Must(readDescriptor(descriptor)))
			}()
		}
		ExpectEqual(t, "the contents under the locks", fmt.Sprint(<-results, " ", <-results, " ", <-results), fmt.Sprint(round, round, round))
		for _, descriptor := range descriptors {
			Check(unix.Flock(descriptor, unix.LOCK_UN))
		}
	}
	for _, descriptor := range descriptors {
		Check(unix.Close(descriptor))
	}
}

func TestTruncationOfAnEmptyFileEndsWithItsLock(t *testing.T) {
	for name, truncate := range map[string]func(mount TestMount, descriptor int){
		"ftruncate": func(_ TestMount, descriptor int) { Check(unix.Ftruncate(descriptor, 0)) },
		"O_TRUNC":   func(mount TestMount, _ int) { Check(unix.Close(mount.open("queue", unix.O_WRONLY|unix.O_TRUNC))) },
	} {
		t.Run(name, func(t *testing.T) {
			m := startSharedModel(t, 0, "printf first >queue")
			consumer, producer := m.jobs[0], m.jobs[1]
			descriptor := consumer.mount.open("queue", unix.O_RDWR)
			defer unix.Close(descriptor)
			takeItems := func() string {
				Check(unix.Flock(descriptor, unix.LOCK_EX))
				items := Must(readDescriptor(descriptor))
				truncate(consumer.mount, descriptor)
				Check(unix.Flock(descriptor, unix.LOCK_UN))
				consumer.waitForLockClaims(t)
				m.publish(consumer, false)
				return string(items)
			}
			ExpectEqual(t, "the first two polls", takeItems()+takeItems(), "first")
			producer.mount.RunScript(t, "flock queue sh -c 'printf second >>queue'")
			producer.waitForLockClaims(t)
			m.publish(producer, false)
			ExpectEqual(t, "the third poll and the warnings", takeItems()+strings.Join(m.warnings, "; "), "second")
		})
	}
}

func TestOpenRejoinsAFileThatWasLockedBeforeARestart(t *testing.T) {
	m := startSharedModel(t, 0, "printf old >count")
	j := m.jobs[0]
	descriptor := j.mount.open("count", unix.O_RDWR)
	Check(unix.Flock(descriptor, unix.LOCK_EX))
	Check(unix.Flock(descriptor, unix.LOCK_UN))
	j.waitForLockClaims(t)
	j.mount, descriptor = j.reopenAfterRestart(j.mount, descriptor, unix.O_RDWR, func() {
		RunOnHost(m.base, "printf new >next; mv next count")
		j.restart()
	})
	defer unix.Close(descriptor)
	second := j.mount.open("count", unix.O_RDWR)
	defer unix.Close(second)
	ExpectEqual(t, "the second descriptor's inode", getInodeNumber(second), getInodeNumber(descriptor))
}

func TestRenameOfATouchedFileFailsOnceAnotherJobsRenameIsPublished(t *testing.T) {
	m := startSharedModel(t, 0, "mkdir taken; touch -d @1000 item")
	winner, loser := m.jobs[0], m.jobs[1]
	loser.mount.RunScript(t, "touch -c item")
	winner.mount.RunScript(t, "mv item taken/north")
	m.publish(winner, true)
	loser.mount.RunScript(t, "! mv item taken/south 2>/dev/null; test ! -e item")
	m.publish(loser, true)
	ExpectEqual(t, "the warnings and the files", strings.Join(m.warnings, "; ")+runInDirectory(t, m.base, "echo * */*"), "taken taken/north")
}

func TestLockMovesAWritableDescriptorBetweenEmptyVersions(t *testing.T) {
	for name, flags := range map[string]int{"update": unix.O_RDWR, "truncation": unix.O_WRONLY | unix.O_TRUNC} {
		t.Run(name, func(t *testing.T) {
			m := startSharedModel(t, 0, "touch -d @1000 queue")
			producer, consumer := m.jobs[0], m.jobs[1]
			descriptor := producer.mount.open("queue", flags)
			consumer.mount.RunScript(t, "flock queue sh -c ': >queue'")
			consumer.waitForLockClaims(t)
			m.publish(consumer, true)
			Check(unix.Flock(descriptor, unix.LOCK_EX))
			Must(unix.Write(descriptor, []byte("item")))
			Check(unix.Close(descriptor))
			producer.waitForLockClaims(t)
			m.publish(producer, true)
			ExpectEqual(t, "the warnings and the files", strings.Join(m.warnings, "; ")+runInDirectory(t, m.base, "ls; cat queue"), "queue item")
		})
	}
}

func TestFileThatWasEmptiedUnderItsLockIsPublishedAlthoughItIsReopened(t *testing.T) {
	m := startSharedModel(t, 0, "echo old >queue")
	j := m.jobs[0]
	j.mount.RunScript(t, "flock queue sh -c ': >queue'")
	j.waitForLockClaims(t)
	defer unix.Close(j.mount.open("queue", unix.O_WRONLY|unix.O_APPEND))
	m.publish(j, false)
	ExpectEqual(t, "the published queue", runInDirectory(t, m.base, "cat queue"), "")
}

func TestLockAfterARestartRepeatsNoClosedTruncation(t *testing.T) {
	m := startSharedModel(t, 0, "echo old >queue")
	j := m.jobs[0]
	j.mount.RunScript(t, ": >queue")
	m.publish(j, false)
	const flags = unix.O_RDWR | unix.O_APPEND
	_, descriptor := j.reopenAfterRestart(j.mount, j.mount.open("queue", flags), flags, func() {
		RunOnHost(m.base, "printf item >>queue")
		j.restart()
	})
	defer unix.Close(descriptor)
	Check(unix.Flock(descriptor, unix.LOCK_EX))
	ExpectEqual(t, "the queue", string(Must(readDescriptor(descriptor))), "item")
}

func TestLockKeepsAnEmptyVersionThatIsNotPublished(t *testing.T) {
	for _, script := range []string{": >queue", "sed -i 1d queue"} {
		m := startSharedModel(t, 0, "echo old >queue")
		j := m.jobs[0]
		j.mount.RunScript(t, script)
		descriptor := j.mount.open("queue", unix.O_RDWR|unix.O_APPEND)
		m.publish(j, false)
		RunOnHost(m.base, "printf item >>queue")
		Check(unix.Flock(descriptor, unix.LOCK_EX))
		ExpectEqual(t, "the queue after "+script, string(Must(readDescriptor(descriptor))), "")
		Check(unix.Close(descriptor))
	}
}
