package leader

import (
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/gang-cluster/gang/api/gangpb"
)

// A job that cannot start for a missing mount may name a path that few hosts have, or its host may have lost a file system.
// So the leader asks all hosts for the path. If most have it, the others are quarantined and the job starts again.

const (
	// minSurveyTimeout bounds the wait for the hosts' answers, unless the failure timeout is longer.
	minSurveyTimeout = 5 * time.Second
	// A path is watched until no unfinished job has mounted it for watchedPathLifetime.
	watchedPathLifetime = 10 * time.Minute
	maxWatchedPathCount = 16
)

// watchedPath is a mount that some host has lacked. Times are uptimes.
type watchedPath struct {
	watchedAt, usedAt time.Duration
	// isSurveyed is set once the hosts have answered. isCommon then says that most of them have the path.
	isSurveyed, isCommon bool
}

// getMissingPath returns the mount for which the job, which waits for hosts, could not start, or "".
func (j *job) getMissingPath() string {
	if j.isPlaced() || j.GetState() != stateRecovering {
		return ""
	}
	return j.GetCause().GetMissingPath()
}

func (c *Core) listWatchedPaths() []string { return slices.Sorted(maps.Keys(c.watchedPaths)) }

func (c *Core) watchPath(path string) {
	if path == "" || c.watchedPaths[path] != nil || len(c.watchedPaths) >= maxWatchedPathCount {
		return
	}
	c.watchedPaths[path] = &watchedPath{watchedAt: c.uptime, usedAt: c.uptime}
	c.markAllHostsStale()
}

func (c *Core) markAllHostsStale() {
	for _, h := range c.hosts {
		c.staleHosts[h.name] = true
	}
}

func (c *Core) surveyMounts() {
	if c.watchedPaths == nil {
		// A term begins with the paths of the stored quarantines.
		c.watchedPaths = map[string]*watchedPath{}
		for _, h := range c.hosts {
			c.watchPath(h.record.GetQuarantine().GetFault().GetPath())
		}
	}
	for _, j := range c.jobs {
		c.watchPath(j.getMissingPath())
	}
	for _, path := range c.listWatchedPaths() {
		watched := c.watchedPaths[path]
		if slices.ContainsFunc(c.jobs, func(j *job) bool { return !j.GetState().IsFinal() && slices.Contains(j.GetSpec().GetMounts(), path) }) {
			watched.usedAt = c.uptime
		}
		c.countAnswers(path, watched)
		isAwaited := slices.ContainsFunc(c.jobs, func(j *job) bool { return j.getMissingPath() == path })
		if !isAwaited && (c.uptime-watched.usedAt >= watchedPathLifetime || watched.isSurveyed && !watched.isCommon) {
			delete(c.watchedPaths, path)
			c.markAllHostsStale()
		}
	}
}

func (c *Core) countAnswers(path string, watched *watchedPath) {
	var presentCount, absentCount, pendingCount int
	for _, h := range c.hosts {
		switch isPresent, hasAnswered := h.health.reported.GetPathPresence()[path]; {
		case h.isAbsent():
		case !hasAnswered:
			pendingCount++
		case isPresent:
			presentCount++
		default:
			absentCount++
		}
	}
	watched.isSurveyed = watched.isSurveyed || pendingCount == 0 || c.hasReached(watched.watchedAt+max(minSurveyTimeout, c.detector.timeouts.Failure))
	watched.isCommon = watched.isSurveyed && presentCount > absentCount
}

func (c *Core) isMountSurveyPending(path string) bool {
	watched := c.watchedPaths[path]
	return watched != nil && !watched.isSurveyed
}

func (c *Core) listMountFaults(h *host) (faults []*gangpb.HostFault) {
	if len(c.watchedPaths) == 0 {
		return nil
	}
	for _, path := range c.listWatchedPaths() {
		isPresent, hasAnswered := h.health.reported.GetPathPresence()[path]
		// A restarted agent, or one whose lookup hangs, has not shown that the path is back.
		isKnownFault := h.record.GetQuarantine().GetFault().GetPath() == path
		if c.watchedPaths[path].isCommon && !isPresent && (hasAnswered || isKnownFault) {
			faults = append(faults, &gangpb.HostFault{Kind: gangpb.FaultMountMissing, Path: path, Reason: fmt.Sprintf("it lacks %s, which a job mounts and most hosts have", path)})
		}
	}
	return faults
}

// isHeldByMissingMount reports whether the job must not be placed now. It fails a job whose mount is missing by no fault of the host.
func (c *Core) isHeldByMissingMount(j *job) bool {
	path, h := j.getMissingPath(), c.hostsByName[j.GetCause().GetHost()]
	switch {
	case path == "":
		return false
	case c.isMountSurveyPending(path):
		c.setWaitReason(j, "asking the other hosts for "+path)
		return true
	case h == nil || h.isQuarantined() || h.isAbsent() || h.health.reported.GetPathPresence()[path]:
		return false
	}
	cause := &gangpb.Cause{Kind: gangpb.CauseCannotRun, Host: h.name}
	c.endJob(j, &gangpb.JobResult{State: stateFailed, ExitCode: exitCodeFailure, Reason: j.GetReason(), Cause: cause})
	return true
}
