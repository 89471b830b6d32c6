package vm

import (
	"context"
	"errors"
	"fmt"
	"os"

	"github.com/gang-cluster/gang/internal/runtime/vm/fileview"
	"github.com/gang-cluster/gang/internal/runtime/vm/vmpb"
	"github.com/gang-cluster/gang/internal/storage/hostfile"
)

// hostFileProbe is what this host has at the path of a saved file.
type hostFileProbe struct {
	saved *vmpb.HostFile
	file  *hostfile.File
	err   error
}

// probeHostFiles starts to hash the files of state that have no substitute.
func (r *Restoration) probeHostFiles(state *vmpb.State) []hostFileProbe {
	var probes []hostFileProbe
	for _, saved := range state.HostFiles {
		if r.substitutes[saved.Id] != nil {
			continue
		}
		probe := hostFileProbe{saved: saved}
		var opened handle
		if opened, probe.err = r.root.openBelow(string(saved.Path), hostFileFlags, 0); probe.err == nil {
			probe.file, probe.err = r.vm.config.HostFiles.Add(os.NewFile(uintptr(opened), string(saved.Path)))
		}
		probes = append(probes, probe)
	}
	return probes
}

// verify returns ErrIncompatibleHost unless this host's file has the saved contents.
func (p *hostFileProbe) verify(ctx context.Context) error {
	if p.err != nil {
		return fmt.Errorf("mapped file: %w: %w", p.err, ErrIncompatibleHost)
	}
	isSame, err := p.file.HasDigest(ctx, hostfile.Digest(p.saved.Digest))
	if err == nil && !isSame {
		err = fmt.Errorf("mapped file %s does not have digest %x: %w", p.saved.Path, p.saved.Digest, ErrIncompatibleHost)
	}
	return err
}

// resolveHostFiles fetches a substitute for each file of state that this host lacks.
func (r *Restoration) resolveHostFiles(ctx context.Context, state *vmpb.State) error {
	isDenied, isExecuteOnly, err := r.probeHostAccess(state)
	if err != nil {
		return err
	}
	r.executeOnlyFiles = map[uint64]*hostfile.File{}
	for _, probe := range r.probeHostFiles(state) {
		err := probe.verify(ctx)
		if id := probe.saved.Id; err == nil && isExecuteOnly[id] {
			r.executeOnlyFiles[id] = probe.file
		} else if probe.err == nil && isDenied[id] && !isExecuteOnly[id] {
			// The error does not tell whether the contents are the saved ones.
			err = fmt.Errorf("open %s: %w: %w", probe.saved.Path, os.ErrPermission, ErrIncompatibleHost)
		}
		if saved := probe.saved; errors.Is(err, ErrIncompatibleHost) && saved.HasCopy {
			r.substitutes[saved.Id], err = r.vm.config.HostFiles.FetchSubstitute(ctx, hostfile.Digest(saved.Digest), string(saved.Path))
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// registerHostFiles verifies that no file was replaced while the restorers opened it by path. It tells
// the VM which files it uses, because /proc shows neither the original path of a substitute nor,
// without privileges, the contents of a file that is replaced later.
func (r *Restoration) registerHostFiles(ctx context.Context) error {
	register := func(file *hostfile.File, procPath string, saved *vmpb.HostFile) {
		r.files.hostKeys[saved] = fileview.Key{Device: file.Version.Device, Inode: file.Version.Inode}
		r.vm.hostFiles[hostFileKey{inodeKey{file.Version.Device, file.Version.Inode}, procPath}] = hostFile{file, string(saved.Path)}
	}
	for _, probe := range r.probeHostFiles(r.state) {
		if err := probe.verify(ctx); err != nil {
			return err
		}
		register(probe.file, string(probe.saved.Path), probe.saved)
	}
	for _, saved := range r.state.HostFiles {
		if substitute := r.substitutes[saved.Id]; substitute != nil {
			register(substitute, memfdPrefix+substitute.SubstituteName, saved)
		}
	}
	return nil
}
