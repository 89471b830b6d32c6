package vm

import (
	"fmt"
	"slices"

	"github.com/gang-cluster/gang/internal/vm/fileview"
	"github.com/gang-cluster/gang/internal/vm/vmpb"
)

// ServeFileSyscall answers a call of fileview.ListSyscalls, which the sandbox of a restored VM must
// send to its listener (sandbox.Config.TranslatedSyscalls). It stays valid after Finish.
func (r *Restoration) ServeFileSyscall(call fileview.Call) { r.vm.view.Serve(call) }

// restoreIdentities gives the restored files their saved identities and directory offsets. Files that
// are in use precede those found by a path, at which this host may have a newer file.
func (r *Restoration) restoreIdentities() error {
	table := fileview.NewTable()
	pathIdentities := map[*vmpb.PathIdentity]fileview.Identity{}
	for _, saved := range r.state.PathIdentities {
		if native, found := r.vm.readPathIdentity(r.root, string(saved.Path)); found {
			pathIdentities[saved] = native
			table.AddDevice(native.Device, saved.Identity.GetDevice())
		}
		if class, _ := r.vm.paths.classify(string(saved.Path)); class == classHost {
			r.vm.identities.hostPaths[string(saved.Path)] = true
		}
	}
	for index, native := range r.files.identities {
		table.AddFile(native, r.state.Inodes[index].Identity)
	}
	for _, saved := range r.state.HostFiles {
		r.vm.identities.hostPaths[string(saved.Path)] = true
		native := fileview.Identity{Key: r.files.hostKeys[saved]}
		if r.substitutes[saved.Id] == nil && saved.Identity != nil {
			table.AddDevice(native.Device, saved.Identity.Device)
		}
		table.AddSubstitute(native, saved.Identity)
	}
	if err := r.addDescriptionIdentities(table); err != nil {
		return err
	}
	for _, saved := range r.state.PathIdentities {
		if native, found := pathIdentities[saved]; found {
			table.AddFile(native, saved.Identity)
		}
	}
	for _, device := range r.listDevices(classTemporary) {
		table.ContinueInodeNumbers(device)
	}
	table.ResolveCollisions()
	r.vm.view.SetTable(table)
	r.vm.view.SetNativeDevices(r.listDevices(classJob, classProc))
	if r.vm.config.IdentityTablePath == "" {
		return nil
	}
	return table.Publish(r.vm.config.IdentityTablePath)
}

func (r *Restoration) listDevices(classes ...pathClass) (devices []uint64) {
	for path, class := range r.vm.paths {
		if !slices.Contains(classes, class) {
			continue
		}
		if native, found := r.vm.readPathIdentity(r.root, path); found {
			devices = append(devices, native.Device)
		}
	}
	return devices
}

func (r *Restoration) addDescriptionIdentities(table *fileview.Table) error {
	for _, p := range r.listLiveRestorers() {
		for _, d := range p.saved.Descriptors {
			description := r.state.Descriptions[d.Description]
			if description.Identity == nil {
				continue
			}
			native, err := readDescriptorIdentity(p.pid, d.Number)
			if err != nil {
				return fmt.Errorf("descriptor %d of process %d: %w", d.Number, p.saved.Pid, err)
			}
			table.AddFile(native, description.Identity)
			if description.Listing != nil {
				r.vm.view.RestoreListing(native.Key, description.Listing)
			}
		}
	}
	return nil
}
