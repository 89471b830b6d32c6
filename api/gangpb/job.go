// Package gangpb holds the messages and services of the cluster's gRPC API.
package gangpb

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"time"
)

// CountRanks returns the number of ranks over all programs.
func (x *JobSpec) CountRanks() int {
	rankCount := 0
	for _, program := range x.GetPrograms() {
		rankCount += int(program.GetRankCount())
	}
	return rankCount
}

// FindProgramIndex returns the index of the program that rank runs, or -1 if rank is out of range.
func (x *JobSpec) FindProgramIndex(rank int) int {
	for index, program := range x.GetPrograms() {
		if rank >= 0 && rank < int(program.GetRankCount()) {
			return index
		}
		rank -= int(program.GetRankCount())
	}
	return -1
}

// GetMemoryLimit returns the memory limit of each rank of program, in bytes.
func (x *JobSpec) GetMemoryLimit(program *Program) uint64 {
	return cmp.Or(program.GetMemoryBytesPerRank(), x.GetMemoryBytesPerRank())
}

// GetRankMemoryLimit is GetMemoryLimit for the program that rank runs.
func (x *JobSpec) GetRankMemoryLimit(rank int) uint64 {
	return x.GetMemoryLimit(x.GetPrograms()[x.FindProgramIndex(rank)])
}

// IsDeliveryPending reports whether a host is about to write the job's output to its output directory.
func (x *Job) IsDeliveryPending() bool {
	return x.GetOutputDelivery().GetState() == DeliveryState_DELIVERY_STATE_PENDING
}

// IsFinal reports whether a job in this state has ended. It runs again only if it is resumed.
func (x JobState) IsFinal() bool {
	return x == JobState_JOB_STATE_SUCCEEDED || x == JobState_JOB_STATE_FAILED || x == JobState_JOB_STATE_CANCELED
}

// FormatName returns the state as users see it, such as "running".
func (x JobState) FormatName() string {
	return strings.ToLower(strings.TrimPrefix(x.String(), "JOB_STATE_"))
}

// Compare returns -1, 0 or 1 as x is older than, equal to or newer than other.
func (x *Generation) Compare(other *Generation) int {
	return cmp.Or(
		cmp.Compare(x.GetIncarnation(), other.GetIncarnation()),
		cmp.Compare(x.GetOperation(), other.GetOperation()),
	)
}

// ListImages returns every image of the checkpoint.
func (x *Checkpoint) ListImages() []*SavedImage {
	images := make([]*SavedImage, 0, len(x.GetRanks())+3)
	images = append(images, x.GetRanks()...)
	for _, image := range []*SavedImage{x.GetDirectory(), x.GetLogs(), x.GetHostFiles()} {
		if image != nil {
			images = append(images, image)
		}
	}
	return append(images, x.GetDirectoryVolumes()...)
}

// ListDirectoryImages returns the image of the job directory, which may be nil, and then its volumes.
func (x *Checkpoint) ListDirectoryImages() []*SavedImage {
	return append([]*SavedImage{x.GetDirectory()}, x.GetDirectoryVolumes()...)
}

// IsDirectoryLost reports whether the job directory has an image of which no copy remains.
func (x *Checkpoint) IsDirectoryLost() bool {
	return slices.ContainsFunc(x.ListDirectoryImages(), func(image *SavedImage) bool { return len(image.GetHolders()) == 0 })
}

// IsOutput reports whether the checkpoint is the final state of a job, from which no rank can run.
// The input of a batch job that has ended without one may have that job's log.
func (x *Checkpoint) IsOutput() bool {
	return x.GetId() > 0 && x.GetLogs() != nil && len(x.GetRanks()) == 0
}

// DescribeUnsavedOutput tells the user what remains of a job that ends with this checkpoint because
// cause kept it from saving a later state.
func (x *Checkpoint) DescribeUnsavedOutput(cause string) string {
	if x.GetLogs() == nil {
		return fmt.Sprintf("its files and logs could not be saved (%s)", cause)
	}
	return fmt.Sprintf("its last output could not be saved (%s), so its files and logs are those of checkpoint %d, from %s",
		cause, x.GetId(), x.GetCutTime().AsTime().Format(time.RFC3339))
}

// ListCheckpoints returns every checkpoint that the job keeps.
func (x *Job) ListCheckpoints() []*Checkpoint {
	return slices.DeleteFunc([]*Checkpoint{x.GetCheckpoint(), x.GetRetainedCheckpoint(), x.GetPreOomCheckpoint(), x.GetPreStallCheckpoint()}, func(checkpoint *Checkpoint) bool { return checkpoint == nil })
}

// ListImages returns every image that the job keeps.
func (x *Job) ListImages() (images []*SavedImage) {
	for _, checkpoint := range x.ListCheckpoints() {
		images = append(images, checkpoint.ListImages()...)
	}
	return images
}

// EndsIncarnation reports whether the commit of a checkpoint with this continuation ends the incarnation.
func (x Continuation) EndsIncarnation() bool {
	return x != Continuation_CONTINUATION_RUN && x != Continuation_CONTINUATION_STOP
}

// IsDeliveryExpected reports whether a client should wait for a host to write the job's output.
func (x *Job) IsDeliveryExpected() bool {
	return x.IsDeliveryPending() && !x.GetOutputDelivery().GetIsStalled()
}

// IsDelivered reports whether a host has written the job's output to its output directory.
func (x *Job) IsDelivered() bool {
	return x.GetOutputDelivery().GetState() == DeliveryState_DELIVERY_STATE_WRITTEN
}

// FindHomeDirectory returns the path of the ranks' home directory, or "".
func (x *JobSpec) FindHomeDirectory() string {
	for _, entry := range x.GetEnvironment() {
		if home, isHome := strings.CutPrefix(entry, "HOME="); isHome && x.GetHomeDirectory() == "" {
			return home
		}
	}
	return x.GetHomeDirectory()
}
