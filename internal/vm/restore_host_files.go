package vm

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"golang.org/x/sys/unix"

	"github.com/gang-cluster/gang/internal/sparse"
	"github.com/gang-cluster/gang/internal/vm/vmpb"
)

const (
	// maxMemfdNameLength is the limit of memfd_create.
	maxMemfdNameLength = 249
	substituteSeals    = unix.F_SEAL_WRITE | unix.F_SEAL_GROW | unix.F_SEAL_SHRINK | unix.F_SEAL_SEAL
)

// hostFileProbe is what this host has at the path of a saved file.
type hostFileProbe struct {
	saved   *vmpb.HostFile
	version contentVersion
	digest  *fileDigest
	err     error
}

// probeHostFiles starts to hash the files of state that have no substitute.
func (r *Restoration) probeHostFiles(state *vmpb.State) []hostFileProbe {
	var probes []hostFileProbe
	for _, saved := range state.HostFiles {
		if r.substitutes[saved.Id] == nil {
			probe := hostFileProbe{saved: saved}
			probe.err = probe.start(r.root)
			probes = append(probes, probe)
		}
	}
	return probes
}

func (p *hostFileProbe) start(root handle) error {
	opened, err := root.openBelow(string(p.saved.Path), unix.O_RDONLY|unix.O_NONBLOCK, 0)
	if err != nil {
		return err
	}
	file := os.NewFile(uintptr(opened), string(p.saved.Path))
	defer file.Close()
	if p.version, err = readContentVersion(file); err == nil {
		p.digest, err = startFileDigest(file)
	}
	return err
}

// verify returns ErrIncompatibleHost unless this host's file has the saved contents.
func (p *hostFileProbe) verify(ctx context.Context) error {
	if p.err != nil {
		return fmt.Errorf("mapped file: %w: %w", p.err, ErrIncompatibleHost)
	}
	value, err := p.digest.waitForValue(ctx)
	if err == nil && !bytes.Equal(value, p.saved.Digest) {
		err = fmt.Errorf("mapped file %s has digest %x, expected %x: %w", p.saved.Path, value, p.saved.Digest, ErrIncompatibleHost)
	}
	return err
}

// resolveHostFiles creates a substitute for each file of state that this host lacks.
func (r *Restoration) resolveHostFiles(ctx context.Context, state *vmpb.State, image sparse.Reader) error {
	for _, target := range r.vm.config.MissingMounts {
		if !canOmitMount(state, filepath.Clean(target)) {
			return fmt.Errorf("mount %s: %w: %w", target, os.ErrNotExist, ErrIncompatibleHost)
		}
	}
	for _, probe := range r.probeHostFiles(state) {
		err := probe.verify(ctx)
		if errors.Is(err, ErrIncompatibleHost) && probe.saved.HasCopy {
			err = r.createSubstitute(ctx, image, probe.saved)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// canOmitMount reports whether state has a copy of a file of the mount at target. The guest may yet
// need other files of a directory, so only a restart, which would otherwise fail, accepts one.
func canOmitMount(state *vmpb.State, target string) bool {
	return slices.ContainsFunc(state.HostFiles, func(file *vmpb.HostFile) bool {
		path := string(file.Path)
		return file.HasCopy && (path == target || !state.IsPrecopy && strings.HasPrefix(path, target+"/"))
	})
}

func formatSubstituteName(saved *vmpb.HostFile) string {
	name := filepath.Base(string(saved.Path))
	return name[:min(len(name), maxMemfdNameLength)]
}

func (r *Restoration) createSubstitute(ctx context.Context, image sparse.Reader, saved *vmpb.HostFile) error {
	descriptor, err := unix.MemfdCreate(formatSubstituteName(saved), unix.MFD_CLOEXEC|unix.MFD_ALLOW_SEALING)
	if err == nil {
		r.substitutes[saved.Id] = os.NewFile(uintptr(descriptor), string(saved.Path))
		err = fillRegularFile(ctx, image, handle(descriptor), getCopyExtent(saved.Id), saved.Size)
	}
	if err == nil {
		_, err = unix.FcntlInt(uintptr(descriptor), unix.F_ADD_SEALS, substituteSeals)
	}
	if err != nil {
		return fmt.Errorf("restore the saved copy of %s: %w", saved.Path, err)
	}
	return nil
}

// adoptHostFiles verifies that no file was replaced while the restorers opened it by path. It gives
// the VM the substitutes, and the IDs, so that its first snapshot does not store the copies again.
func (r *Restoration) adoptHostFiles(ctx context.Context) error {
	adopt := func(saved *vmpb.HostFile, path string, version contentVersion) {
		r.vm.hostFiles[hostFileKey{version.key, path}] = &hostFile{
			id: saved.Id, path: string(saved.Path), version: version, needsCopy: saved.HasCopy, substitute: r.substitutes[saved.Id],
		}
		r.vm.lastHostFileID = max(r.vm.lastHostFileID, saved.Id)
		delete(r.substitutes, saved.Id)
	}
	for _, probe := range r.probeHostFiles(r.state) {
		if err := probe.verify(ctx); err != nil {
			return err
		}
		if probe.saved.Id != 0 { // Images of earlier releases have no IDs.
			adopt(probe.saved, string(probe.saved.Path), probe.version)
		}
	}
	for _, saved := range r.state.HostFiles {
		if substitute := r.substitutes[saved.Id]; substitute != nil {
			version, err := readContentVersion(substitute)
			if err != nil {
				return err
			}
			adopt(saved, memfdPrefix+formatSubstituteName(saved), version)
		}
	}
	return nil
}
