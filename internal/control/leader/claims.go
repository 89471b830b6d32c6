package leader

import (
	"maps"
	"math"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/gang-cluster/gang/api/gangpb"
	"github.com/gang-cluster/gang/internal/control/state/statepb"
	"github.com/gang-cluster/gang/internal/storage/jobfs/dirformat"
)

// A claim gives one of an owner's jobs the right to an atomic operation in a shared directory, until the directory has the result.
// It ends with the publication of that, so no call has to end it. See journal/claims.md.

const (
	// maxSavedClaimCount bounds a job's record, and its saves between two publications. A change of leader loses the job's further claims.
	maxSavedClaimCount = 64
	// maxClaimCount bounds the memory of the claims. Above it, a claim is granted without being recorded.
	maxClaimCount = 1 << 20
	// maxListedClaimCount keeps the list of a job's claims within one message.
	maxListedClaimCount = 1 << 16
	// rolledBackClaimExtension exceeds the changes of any replay. Its server skips to that sequence after a timeout.
	rolledBackClaimExtension = 1 << 40
	// minSweptClaimCount spares a small table any sweep.
	minSweptClaimCount = 1 << 10
	// unplacedLockTimeout is how long a job that waits for hosts keeps its locks. Those who wait for them may have its slots.
	unplacedLockTimeout = 15 * time.Second
)

type claimKey struct {
	ownerName string
	key       uint64
}

type claim struct {
	*statepb.SavedClaim
	holder *job
	// isContended means that another job has been denied the claim.
	isContended bool
	// incarnation is that of the request, or 0 after a change of leader.
	incarnation uint64
}

// claimTable may have claims that have ended. The zero value has not been loaded from the records.
type claimTable struct {
	byKey map[claimKey]*claim
	// byHolder has the keys that each job has been granted.
	byHolder map[*job]map[uint64]bool
	// sweptCount is the size of byKey and lostNames after their last sweep.
	sweptCount int
	// lostNames has, for each job, the newest claim of a name that each other job has won from it.
	lostNames map[*job]map[*job]*claim
}

// isClaimLive is false for a lock that a restarted job has not renewed, once its checkpoint is published.
func (s *jobSet) isClaimLive(j *job, saved *statepb.SavedClaim) bool {
	isRolledBack := saved.GetLockIncarnation() != 0 && saved.GetLockIncarnation() != j.GetIncarnation() && j.GetState() == stateRunning && !j.NeedsPublication()
	isPublished := saved.GetSequence() <= j.GetPublication().GetSequence() || saved.GetSequence() != math.MaxUint64 && !proto.Equal(saved.GetRequeueTime(), j.GetRequeueTime())
	return s.jobsByID[j.GetId()] == j && !j.hasRunEnded() && !isPublished && !isRolledBack
}

// loadClaims returns the table, which shares the saved claims with the records.
func (s *jobSet) loadClaims() map[claimKey]*claim {
	if s.claims.byKey == nil {
		s.claims.byKey, s.claims.byHolder = map[claimKey]*claim{}, map[*job]map[uint64]bool{}
		for _, holder := range s.jobs {
			for _, saved := range holder.record.GetClaims() {
				if s.isClaimLive(holder, saved) {
					s.claims.addClaim(&claim{SavedClaim: saved, holder: holder})
				}
			}
		}
	}
	return s.claims.byKey
}

func (t *claimTable) addClaim(added *claim) {
	if t.byHolder[added.holder] == nil {
		t.byHolder[added.holder] = map[uint64]bool{}
	}
	t.byKey[claimKey{added.holder.GetOwner().GetName(), added.GetKey()}], t.byHolder[added.holder][added.GetKey()] = added, true
}

// extendRenameClaims precedes the recording of a publication, which may have left the old names of renamed files.
func (s *jobSet) extendRenameClaims(j *job, written *gangpb.DeliverOutputResponse) {
	for _, unwritten := range written.GetUnwrittenPaths() {
		truePath := dirformat.GetTruePath(j.GetSpec().GetWorkingDirectory(), dirformat.GetRemovedPath(string(unwritten)))
		found := s.loadClaims()[claimKey{j.GetOwner().GetName(), dirformat.ComputeClaimKey(dirformat.RenameClaimKind, truePath)}]
		if found != nil && found.holder == j && s.isClaimLive(j, found.SavedClaim) {
			found.Sequence = max(found.GetSequence(), written.GetPublishedSequence()+1)
		}
	}
}

// findClaim returns the live claim with key of any job of the owner of j, or nil.
func (c *Core) findClaim(j *job, key uint64) *claim {
	if found := c.loadClaims()[claimKey{j.GetOwner().GetName(), key}]; found != nil && c.isClaimLive(found.holder, found.SavedClaim) && !c.isLockForfeit(found) {
		return found
	}
	return nil
}

func (c *Core) isLockForfeit(held *claim) bool {
	j := held.holder
	isWaiting := !j.isPlaced() && !j.GetState().IsFinal() && (j.GetState() != stateSuspended || j.GetPreemptedBy() != "")
	return held.GetLockIncarnation() != 0 && isWaiting && c.uptime-j.waitingSince > unplacedLockTimeout && !j.NeedsPublication()
}

// recordLostName follows the denial of won to j.
func (t *claimTable) recordLostName(j *job, won *claim) {
	if t.lostNames == nil {
		t.lostNames = map[*job]map[*job]*claim{}
	}
	if t.lostNames[j] == nil {
		t.lostNames[j] = map[*job]*claim{}
	}
	if previous := t.lostNames[j][won.holder]; previous == nil || previous.GetSequence() < won.GetSequence() {
		t.lostNames[j][won.holder] = won
	}
}

// awaitsOtherJob reports whether j has seen a directory that only another job's publication will create.
func (s *jobSet) awaitsOtherJob(j *job) bool {
	for _, won := range s.claims.lostNames[j] {
		if s.isClaimLive(won.holder, won.SavedClaim) {
			return true
		}
	}
	return false
}

// answerClaimCall returns nil if call is neither a claim nor a query of claims.
func (c *Core) answerClaimCall(j *job, call *gangpb.JobCall) *gangpb.ClaimResult {
	if request := call.GetClaim(); request != nil {
		return c.requestClaim(j, request)
	} else if call.GetQueryClaims() == nil {
		return nil
	} else if len(call.GetQueryClaims().GetKeys()) == 0 {
		if sequence := call.GetQueryClaims().RestartSequence; sequence != nil {
			c.extendRolledBackClaims(j, *sequence)
		}
		return c.describeOwnClaims(j)
	}
	return &gangpb.ClaimResult{DeniedKeys: slices.DeleteFunc(slices.Clone(call.GetQueryClaims().GetKeys()), func(key uint64) bool {
		found := c.findClaim(j, key)
		return found == nil || found.holder == j
	})}
}

// extendRolledBackClaims keeps the other changes of a replay from using up the sequences of the claims of names after restartSequence.
func (c *Core) extendRolledBackClaims(j *job, restartSequence uint64) {
	c.loadClaims()
	isExtended := false
	for key := range c.claims.byHolder[j] {
		if found := c.findClaim(j, key); found != nil && found.holder == j && found.GetLockIncarnation() == 0 && found.GetSequence() > restartSequence {
			found.Sequence, isExtended = restartSequence+rolledBackClaimExtension, true
		}
	}
	if isExtended {
		c.saveJob(j)
	}
}

func (c *Core) describeOwnClaims(j *job) *gangpb.ClaimResult {
	result := &gangpb.ClaimResult{}
	c.loadClaims()
	for _, key := range slices.Sorted(maps.Keys(c.claims.byHolder[j])) {
		switch found := c.findClaim(j, key); {
		case found == nil || found.holder != j:
			delete(c.claims.byHolder[j], key)
		case found.GetLockIncarnation() == 0 && len(result.OwnClaims) < maxListedClaimCount:
			result.OwnClaims = append(result.OwnClaims, &gangpb.Claim{Key: found.GetKey(), Sequence: found.GetSequence(), FollowsRemoval: found.GetFollowsRemoval()})
		case found.GetLockIncarnation() != 0 && found.isContended:
			result.IsContended = true
		}
	}
	return result
}

func (c *Core) requestClaim(j *job, request *gangpb.Claim) *gangpb.ClaimResult {
	granted := &claim{holder: j, incarnation: j.GetIncarnation(), SavedClaim: &statepb.SavedClaim{
		Key: request.GetKey(), Sequence: request.GetSequence(), IsRename: request.GetIsRename(), FollowsRemoval: request.GetFollowsRemoval(), RequeueTime: j.GetRequeueTime(),
	}}
	if request.GetIsLock() {
		granted.LockIncarnation = j.GetIncarnation()
	}
	if existing := c.findClaim(j, request.GetKey()); existing != nil {
		denial := &gangpb.ClaimResult{DeniedKeys: []uint64{request.GetKey()}, IsEnding: existing.GetSequence() != math.MaxUint64 || existing.holder.GetState().IsFinal()}
		switch granted.isContended = existing.isContended; {
		case existing.holder != j:
			if existing.isContended = true; !request.GetIsLock() && !request.GetIsRename() {
				c.claims.recordLostName(j, existing)
			}
			return denial
		case !request.GetIsLock() && existing.incarnation != granted.incarnation:
			// A replay may never reach the sequence of the rolled-back run.
		case !request.GetIsLock():
			granted.Sequence = max(granted.GetSequence(), existing.GetSequence())
		case existing.isContended && denial.GetIsEnding() && request.GetSequence() == math.MaxUint64 && existing.GetLockIncarnation() == j.GetIncarnation():
			denial.IsContended = true
			return denial
		}
	}
	c.storeClaim(granted)
	return &gangpb.ClaimResult{IsContended: granted.isContended}
}

func (c *Core) storeClaim(granted *claim) {
	j, table := granted.holder, &c.claims
	if len(table.byKey)+len(table.lostNames) >= max(minSweptClaimCount, 2*table.sweptCount) {
		claims := table.byKey
		table.byKey, table.byHolder = map[claimKey]*claim{}, map[*job]map[uint64]bool{}
		for _, other := range claims {
			if c.isClaimLive(other.holder, other.SavedClaim) {
				table.addClaim(other)
			}
		}
		maps.DeleteFunc(table.lostNames, func(loser *job, _ map[*job]*claim) bool { return !c.awaitsOtherJob(loser) })
		table.sweptCount = len(table.byKey) + len(table.lostNames)
	}
	if key := (claimKey{j.GetOwner().GetName(), granted.GetKey()}); len(table.byKey) < maxClaimCount || table.byKey[key] != nil {
		table.addClaim(granted)
	}
	j.record.Claims = slices.DeleteFunc(j.record.Claims, func(saved *statepb.SavedClaim) bool {
		return saved.GetKey() == granted.GetKey() || !c.isClaimLive(j, saved)
	})
	if len(j.record.GetClaims()) < maxSavedClaimCount {
		j.record.Claims = append(j.record.Claims, granted.SavedClaim)
		c.saveJob(j)
	}
}
