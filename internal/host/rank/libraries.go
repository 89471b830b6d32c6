package rank

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"

	"github.com/gang-cluster/gang/guest"
	"github.com/gang-cluster/gang/internal/host/rank/rankpb"
	"github.com/gang-cluster/gang/internal/runtime/vm/fileview"
	"github.com/gang-cluster/gang/internal/runtime/vm/sandbox"
	"github.com/gang-cluster/gang/internal/storage/sparse"
)

// A rank keeps the guest libraries that it started with. They travel in its image, so that it
// resumes on a host whose release of gang has other ones.

func (r *Rank) getLibraryDirectory() string {
	return filepath.Join(r.directory, "lib")
}

func (r *Rank) getIdentityTablePath() string {
	return filepath.Join(r.getLibraryDirectory(), filepath.Base(guest.IdentityTablePath))
}

func (r *Rank) installLibraries(ctx context.Context, libraries *rankpb.Libraries) error {
	r.libraries = libraries
	if err := (guest.Libraries{Preload: libraries.Preload, PMI: libraries.Pmi}).Install(r.getLibraryDirectory()); err != nil {
		return err
	}
	link := filepath.Join(r.getLibraryDirectory(), filepath.Base(guest.MainProcessPath))
	if err := os.Symlink(fmt.Sprintf("/proc/%d", r.vmConfig.Sandbox.MainPID), link); err != nil && !errors.Is(err, os.ErrExist) {
		return err
	}
	if r.getSpec().IsBatch() {
		if err := r.installBatchStdin(ctx); err != nil {
			return fmt.Errorf("write the standard input to a file: %w", err)
		}
	}
	if r.getSpec().RunsOnce {
		if err := r.describeAllocation().Write(r.getLibraryDirectory()); err != nil {
			return err
		}
	}
	return fileview.CreateTableFile(r.getIdentityTablePath())
}

func (r *Rank) installCurrentLibraries(ctx context.Context) error {
	current := guest.GetLibraries()
	return r.installLibraries(ctx, &rankpb.Libraries{Preload: current.Preload, Pmi: current.PMI})
}

func (r *Rank) installSavedLibraries(ctx context.Context, image sparse.Reader) error {
	saved := &rankpb.Libraries{}
	if err := sparse.ReadMessage(ctx, image, libraryRegion, formatVersion, saved); err != nil {
		return err
	}
	if (guest.Libraries{Preload: saved.Preload}).NeedsFileCache() {
		path := filepath.Join(r.getWritableDirectory(), filepath.Base(guest.FileCachePath))
		if err := guest.CreateFileCache(path, r.mount.GetDeviceNumber()); err != nil {
			return err
		}
		r.vmConfig.Sandbox.Mounts = append(r.vmConfig.Sandbox.Mounts, sandbox.Mount{Source: path, Target: guest.FileCachePath, Writable: true})
		r.vmConfig.VolatilePaths = append(r.vmConfig.VolatilePaths, guest.FileCachePath)
	}
	return r.installLibraries(ctx, saved)
}
