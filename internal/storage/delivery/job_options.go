package delivery

import (
	"cmp"
	"context"
	"crypto/sha256"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/gang-cluster/gang/api/gangpb"
	"github.com/gang-cluster/gang/internal/storage/jobfs/transfer"
)

// maxClockOffset bounds the difference between the clocks of a manager and a host.
const maxClockOffset = time.Minute

// AcquireLease is transfer.AcquireLease for job. The submit time tells apart equal IDs of different clusters.
func AcquireLease(ctx context.Context, job *gangpb.Job, directory string, onProgress func()) (*transfer.Lease, error) {
	digest := sha256.Sum256(fmt.Append(nil, job.GetId(), " ", job.GetSubmitTime().AsTime().UnixNano()))
	return transfer.AcquireLease(ctx, directory, fmt.Sprintf("%x", digest[:12]), onProgress)
}

// ListRoots returns the roots of spec.
func ListRoots(spec *gangpb.JobSpec) (roots []transfer.Root) {
	for _, root := range spec.GetRoots() {
		roots = append(roots, transfer.Root{Path: root.GetPath(), IsFile: root.GetIsFile(), HasLiveBase: root.GetHasLiveBase()})
	}
	return roots
}

// BuildApplyOptions returns the options with which this process writes the output of job to directory. Only a transfer to the
// job's own output directory writes the other roots at their true paths, so the lease of that directory covers them.
func BuildApplyOptions(job *gangpb.Job, directory string) transfer.ApplyOptions {
	options := transfer.ApplyOptions{
		WorkingDirectory: filepath.Clean(job.GetSpec().GetWorkingDirectory()),
		SubmitTime:       job.GetSubmitTime().AsTime(),
		IsFinal:          job.GetState() == gangpb.JobState_JOB_STATE_SUCCEEDED,
		HasEnded:         job.GetState().IsFinal(),
		IsOwner:          int(job.GetOwner().GetUid()) == os.Geteuid() && int(job.GetOwner().GetGid()) == os.Getegid(),
	}
	if isSameDirectory(directory, cmp.Or(job.GetSpec().GetOutputDirectory(), job.GetSpec().GetWorkingDirectory())) {
		options.Roots, options.PreviousOutput = ListRoots(job.GetSpec()), classifyPreviousOutput(job)
	}
	options.HasLiveWorkingDirectory, options.OutputOnlyPaths = job.GetSpec().GetHasLiveWorkingDirectory(), job.GetSpec().GetOutputOnlyPaths()
	// A resume goes back behind an output, and behind the checkpoints that follow a kill at the memory limit.
	if resumePoint := cmp.Or(job.GetPreOomCheckpoint(), job.GetRetainedCheckpoint()); (resumePoint != nil || job.GetIsResumable()) && !options.IsFinal {
		options.KeepsOriginalsAfter = resumePoint.GetCutTime().AsTime().Add(-maxClockOffset)
	}
	if endTime := job.GetUnconfirmedOutputTime(); endTime != nil {
		options.KeepsOutputBefore = endTime.AsTime().Add(maxClockOffset)
	} else if job.GetFollowsUnconfirmedOutput() {
		options.KeepsOutputBefore = options.SubmitTime.Add(maxClockOffset)
	}
	if links := job.GetSpec().GetInputLinks(); links != nil {
		options.IsInputLink = func(hash uint64) bool { return slices.Contains(links.GetHashes(), hash) }
	}
	if job.GetMayHaveNewerOutput() {
		options.KeepsOutputAfter = job.GetCheckpoint().GetCutTime().AsTime()
	}
	return options
}

func classifyPreviousOutput(job *gangpb.Job) transfer.PreviousOutput {
	switch isFetched := job.GetState().IsFinal() && !job.GetHasUnfetchedOutput(); {
	case isFetched && job.IsDelivered():
		return transfer.PreviousOutputComplete
	case isFetched || job.IsDelivered():
		return transfer.PreviousOutputPossible
	}
	return transfer.PreviousOutputNone
}

func isSameDirectory(first, second string) bool {
	firstInfo, firstErr := os.Stat(first)
	secondInfo, secondErr := os.Stat(second)
	return firstErr == nil && secondErr == nil && os.SameFile(firstInfo, secondInfo)
}
