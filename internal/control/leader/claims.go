package leader

import (
	"maps"
	"math"
	"slices"

	"github.com/gang-cluster/gang/api/gangpb"
	"github.com/gang-cluster/gang/internal/control/state/statepb"
)

// A claim gives one of an owner's jobs the right to an atomic operation in a shared directory, until the directory has the result.
// It ends with the publication of that, so no call has to end it. See journal/claims.md.

const (
	// maxSavedClaimCount bounds a job's record, and its saves between two publications. A change of leader loses the job's further claims.
	maxSavedClaimCount = 64
	// maxClaimCount bounds the memory of the claims. Above it, a claim is granted without being recorded.
	maxClaimCount = 1 << 20
	// minSweptClaimCount spares a small table any sweep.
	minSweptClaimCount = 1 << 10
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
}

// claimTable may have claims that have ended. The zero value has not been loaded from the records.
type claimTable struct {
	byKey map[claimKey]*claim
	// sweptCount is the size of byKey after its last sweep.
	sweptCount int
}

// isClaimLive is false for a lock that a restarted job has not renewed, once its checkpoint is published.
func (s *jobSet) isClaimLive(j *job, saved *statepb.SavedClaim) bool {
	isRolledBack := saved.GetLockIncarnation() != 0 && saved.GetLockIncarnation() != j.GetIncarnation() && j.GetState() == stateRunning && !j.NeedsPublication()
	return s.jobsByID[j.GetId()] == j && !j.hasRunEnded() && saved.GetSequence() > j.GetPublication().GetSequence() && !isRolledBack
}

// findClaim returns the live claim with key of any job of the owner of j, or nil.
func (s *jobSet) findClaim(j *job, key uint64) *claim {
	if s.claims.byKey == nil {
		s.claims.byKey = map[claimKey]*claim{}
		for _, holder := range s.jobs {
			for _, saved := range holder.record.GetClaims() {
				if s.isClaimLive(holder, saved) {
					s.claims.byKey[claimKey{holder.GetOwner().GetName(), saved.GetKey()}] = &claim{SavedClaim: saved, holder: holder}
				}
			}
		}
	}
	if found := s.claims.byKey[claimKey{j.GetOwner().GetName(), key}]; found != nil && s.isClaimLive(found.holder, found.SavedClaim) {
		return found
	}
	return nil
}

// answerClaimCall returns nil if call is neither a claim nor a query of claims.
func (c *Core) answerClaimCall(j *job, call *gangpb.JobCall) *gangpb.ClaimResult {
	if request := call.GetClaim(); request != nil {
		return c.requestClaim(j, request)
	} else if call.GetQueryClaims() == nil {
		return nil
	}
	return &gangpb.ClaimResult{DeniedKeys: slices.DeleteFunc(slices.Clone(call.GetQueryClaims().GetKeys()), func(key uint64) bool {
		found := c.findClaim(j, key)
		return found == nil || found.holder == j
	})}
}

func (c *Core) requestClaim(j *job, request *gangpb.Claim) *gangpb.ClaimResult {
	granted := &claim{SavedClaim: &statepb.SavedClaim{Key: request.GetKey(), Sequence: request.GetSequence()}, holder: j}
	if request.GetIsLock() {
		granted.LockIncarnation = j.GetIncarnation()
	}
	if existing := c.findClaim(j, request.GetKey()); existing != nil {
		denial := &gangpb.ClaimResult{DeniedKeys: []uint64{request.GetKey()}, IsEnding: existing.GetSequence() != math.MaxUint64 || existing.holder.GetState().IsFinal()}
		switch granted.isContended = existing.isContended; {
		case existing.holder != j:
			existing.isContended = true
			return denial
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
	if len(table.byKey) >= max(minSweptClaimCount, 2*table.sweptCount) {
		maps.DeleteFunc(table.byKey, func(_ claimKey, other *claim) bool { return !c.isClaimLive(other.holder, other.SavedClaim) })
		table.sweptCount = min(len(table.byKey), maxClaimCount)
	}
	if key := (claimKey{j.GetOwner().GetName(), granted.GetKey()}); len(table.byKey) < maxClaimCount || table.byKey[key] != nil {
		table.byKey[key] = granted
	}
	j.record.Claims = slices.DeleteFunc(j.record.Claims, func(saved *statepb.SavedClaim) bool {
		return saved.GetKey() == granted.GetKey() || !c.isClaimLive(j, saved)
	})
	if len(j.record.GetClaims()) < maxSavedClaimCount {
		j.record.Claims = append(j.record.Claims, granted.SavedClaim)
		c.saveJob(j)
	}
}
