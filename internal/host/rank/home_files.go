package rank

import (
	"context"
	"path/filepath"

	"github.com/gang-cluster/gang/api/gangpb"
	"github.com/gang-cluster/gang/internal/host/rank/rankpb"
	"github.com/gang-cluster/gang/internal/runtime/vm"
	"github.com/gang-cluster/gang/internal/runtime/vm/sandbox"
	"github.com/gang-cluster/gang/internal/runtime/vnet"
	"github.com/gang-cluster/gang/internal/storage/jobfs"
	"github.com/gang-cluster/gang/internal/storage/sparse"
)

// ListHomeFiles returns what the VM in image would copy from its home directory to the job directory if it ended.
func ListHomeFiles(ctx context.Context, image sparse.Reader, spec *gangpb.JobSpec, vmIndex int) (files []jobfs.AddedFile, err error) {
	state := &rankpb.State{}
	if err := sparse.ReadMessage(ctx, image, stateRegion, formatVersion, state); err != nil || state.Exit != nil {
		return nil, err
	}
	homeFiles, err := vm.ListHomeFiles(ctx, image, filepath.Clean(spec.FindHomeDirectory()))
	directory := sandbox.GetSavedHomeDirectory(vnet.GetRankHostname(int(spec.ListVMRanks(uint32(vmIndex))[0])))
	for _, file := range homeFiles {
		files = append(files, jobfs.AddedFile{
			Path: filepath.Join(directory, file.Path), Permissions: file.Mode&0o777 | 0o600, ModificationTime: file.ModificationTimeNanoseconds,
			Image: image, Extent: file.Extent,
		})
	}
	return files, err
}
