package leader

import (
	"bytes"
	"fmt"
	"iter"
	"slices"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/gang-cluster/gang/api/gangpb"
)

// imageName is the index of a VM, one of the negative constants, or firstVolumeImage minus the index of a volume.
type imageName int

const (
	directoryImage   imageName = -1
	logsImage        imageName = -2
	hostFilesImage   imageName = -3
	firstVolumeImage imageName = -4
)

// format is String with the numbers of MPI ranks, where several share the image.
func (n imageName) format(spec *gangpb.JobSpec) string {
	if n < 0 {
		return n.String()
	}
	return "the image of " + spec.FormatVM(uint32(n))
}

func (n imageName) String() string {
	if n <= firstVolumeImage {
		return fmt.Sprintf("volume %d of the job directory", int(firstVolumeImage-n))
	}
	switch n {
	case directoryImage:
		return "the job directory"
	case logsImage:
		return "the logs"
	case hostFilesImage:
		return "the host files"
	default:
		return fmt.Sprintf("the image of rank %d", int(n))
	}
}

// iterateImages yields every image of checkpoint, which may be nil.
func iterateImages(checkpoint *gangpb.Checkpoint) iter.Seq2[imageName, *gangpb.SavedImage] {
	return func(yield func(imageName, *gangpb.SavedImage) bool) {
		for _, name := range []imageName{directoryImage, logsImage, hostFilesImage} {
			if image := findImage(checkpoint, name); image != nil && !yield(name, image) {
				return
			}
		}
		for index, image := range checkpoint.GetDirectoryVolumes() {
			if !yield(firstVolumeImage-imageName(index), image) {
				return
			}
		}
		for rank, image := range checkpoint.GetRanks() {
			if !yield(imageName(rank), image) {
				return
			}
		}
	}
}

// imageKey names an image among those of all of a job's checkpoints.
type imageKey struct {
	// incarnation and operation are the checkpoint's generation.
	incarnation, operation uint64
	name                   imageName
}

func (k imageKey) getGeneration() *gangpb.Generation {
	return &gangpb.Generation{Incarnation: k.incarnation, Operation: k.operation}
}

// findCheckpoint returns nil if record no longer has the key's checkpoint.
func (k imageKey) findCheckpoint(record *gangpb.Job) *gangpb.Checkpoint {
	for _, checkpoint := range record.ListCheckpoints() {
		if checkpoint.GetGeneration().Compare(k.getGeneration()) == 0 {
			return checkpoint
		}
	}
	return nil
}

// iterateJobImages yields every image that record keeps.
func iterateJobImages(record *gangpb.Job) iter.Seq2[imageKey, *gangpb.SavedImage] {
	return func(yield func(imageKey, *gangpb.SavedImage) bool) {
		for _, checkpoint := range record.ListCheckpoints() {
			generation := checkpoint.GetGeneration()
			for name, image := range iterateImages(checkpoint) {
				if !yield(imageKey{generation.GetIncarnation(), generation.GetOperation(), name}, image) {
					return
				}
			}
		}
	}
}

// getRetentionFloor returns the oldest generation whose pins record needs.
func getRetentionFloor(record *gangpb.Job) *gangpb.Generation {
	floor := record.GetCheckpoint().GetGeneration()
	for _, checkpoint := range record.ListCheckpoints() {
		if checkpoint.GetGeneration().Compare(floor) < 0 {
			floor = checkpoint.GetGeneration()
		}
	}
	return floor
}

// findImage returns nil if checkpoint has no such image.
func findImage(checkpoint *gangpb.Checkpoint, name imageName) *gangpb.SavedImage {
	switch {
	case name == directoryImage:
		return checkpoint.GetDirectory()
	case name == logsImage:
		return checkpoint.GetLogs()
	case name == hostFilesImage:
		return checkpoint.GetHostFiles()
	case name <= firstVolumeImage && int(firstVolumeImage-name) < len(checkpoint.GetDirectoryVolumes()):
		return checkpoint.GetDirectoryVolumes()[firstVolumeImage-name]
	case name >= 0 && int(name) < len(checkpoint.GetRanks()):
		return checkpoint.GetRanks()[name]
	default:
		return nil
	}
}

func listHolderHosts(image *gangpb.SavedImage) []string {
	hosts := make([]string, len(image.GetHolders()))
	for index, holder := range image.GetHolders() {
		hosts[index] = holder.GetHost()
	}
	return hosts
}

// removeHolder drops the host from the holders of the job's images that matches selects.
func (c *Core) removeHolder(j *job, name string, matches func(*gangpb.SavedImage) bool) {
	isChanged := false
	for _, image := range iterateJobImages(j.Job) {
		if index := slices.Index(listHolderHosts(image), name); index >= 0 && matches(image) {
			image.Holders = slices.Delete(image.Holders, index, index+1)
			if !slices.Contains(image.LostHolders, name) {
				image.LostHolders = append(image.LostHolders, name)
			}
			isChanged = true
		}
	}
	if isChanged {
		c.saveJob(j)
	}
}

// forgetCopiesOn records that the host's disk is gone.
func (c *Core) forgetCopiesOn(name string) {
	for _, j := range c.jobs {
		c.removeHolder(j, name, func(*gangpb.SavedImage) bool { return true })
	}
}

// ReportDamagedCopy implements gangpb.ControlServer.ReportDamagedCopy for the agent on host caller.
func (c *Core) ReportDamagedCopy(caller string, request *gangpb.ReportDamagedCopyRequest) error {
	j := c.jobsByID[request.GetJobId()]
	if j == nil {
		return nil
	}
	if caller != request.GetHost() && caller != j.GetCoordinator() {
		return status.Errorf(codes.PermissionDenied, "host %s cannot report a copy of job %s on host %s", caller, j.GetId(), request.GetHost())
	}
	isReported := func(image *gangpb.SavedImage) bool { return bytes.Equal(image.GetReference(), request.GetReference()) }
	for key, image := range iterateJobImages(j.Job) {
		isNewerPin := request.GetGeneration() != nil && key.getGeneration().Compare(request.GetGeneration()) > 0
		if isNewerPin && isReported(image) && slices.Contains(listHolderHosts(image), request.GetHost()) {
			return nil // That pin has healed the copy.
		}
	}
	c.removeHolder(j, request.GetHost(), isReported)
	return nil
}

// CountUnderReplicatedImages returns the number of saved images that lack a copy, without the lost ones of ended jobs.
func (c *Core) CountUnderReplicatedImages() (count int) {
	for _, j := range c.jobs {
		for _, image := range iterateJobImages(j.Job) {
			if c.repair.needsRepair(image) && (len(image.GetHolders()) > 0 || !j.GetState().IsFinal()) {
				count++
			}
		}
	}
	return count
}
