package rank

import (
	"context"

	"github.com/gang-cluster/gang/internal/runtime/vm"
	"github.com/gang-cluster/gang/internal/storage/jobfs/fsclient"
)

// resolveJobFiles implements vm.Config.ResolveJobFiles.
func (r *Rank) resolveJobFiles(ctx context.Context, files []vm.JobFile) error {
	saved := make([]fsclient.SavedFile, len(files))
	for index, file := range files {
		saved[index] = fsclient.SavedFile(file)
	}
	err := r.mount.ResolveFiles(ctx, saved)
	for index, file := range saved {
		files[index] = vm.JobFile(file)
	}
	return err
}
