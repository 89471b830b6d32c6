package procfs

import (
	"slices"
	"strings"

	"github.com/gang-cluster/gang/internal/base/pathname"
)

var mountPointDecoder = strings.NewReplacer(`\040`, " ", `\011`, "\t", `\012`, "\n", `\134`, `\`)

// Mount is a line of /proc/<pid>/mountinfo.
type Mount struct {
	ID, ParentID string
	// Device has the form MAJOR:MINOR. Root is the directory of that file system that is mounted at Path.
	Device, Root, Path string
	// Options are those of the mount, not of its file system.
	Options        []string
	FileSystemType string
}

// ReadMounts returns the mounts that process pid sees, including covered ones.
func ReadMounts(pid int) ([]Mount, error) {
	text, err := ReadFile(pid, "mountinfo")
	return ParseMounts(text), err
}

// ParseMounts skips the lines of text that do not have the format of mountinfo.
func ParseMounts(text string) (mounts []Mount) {
	for line := range strings.Lines(text) {
		fields := strings.Split(line, " ")
		if separator := slices.Index(fields, "-"); separator >= 6 && separator+1 < len(fields) {
			mounts = append(mounts, Mount{
				ID: fields[0], ParentID: fields[1], Device: fields[2], Root: mountPointDecoder.Replace(fields[3]), Path: mountPointDecoder.Replace(fields[4]),
				Options: strings.Split(fields[5], ","), FileSystemType: fields[separator+1],
			})
		}
	}
	return mounts
}

// IsCovered reports whether no path leads to mount, because it, or one of its ancestors, has a sibling on a parent directory.
func IsCovered(mounts []Mount, mount Mount) bool {
	for range mounts { // It bounds the depth.
		coversMount := func(other Mount) bool {
			return other.ParentID == mount.ParentID && other.ID != other.ParentID && other.Path != mount.Path && pathname.IsWithin(mount.Path, other.Path)
		}
		if slices.ContainsFunc(mounts, coversMount) {
			return true
		}
		parentIndex := slices.IndexFunc(mounts, func(other Mount) bool { return other.ID == mount.ParentID && other.ID != mount.ID })
		if parentIndex < 0 {
			break
		}
		mount = mounts[parentIndex]
	}
	return false
}

// FindMount returns the mount that provides the canonical path, or the zero value.
func FindMount(mounts []Mount, path string) (provider Mount) {
	for _, mount := range mounts {
		if len(mount.Path) >= len(provider.Path) && strings.HasPrefix(path, mount.Path) && pathname.IsWithin(path, mount.Path) {
			provider = mount
		}
	}
	return provider
}
