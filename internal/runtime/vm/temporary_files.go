package vm

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"os"
	"slices"
	"strings"

	"golang.org/x/sys/unix"

	"github.com/gang-cluster/gang/internal/runtime/vm/vmpb"
)

// maxAttributeBytes is the kernel's limit on the value of an extended attribute, and on the list of names.
const maxAttributeBytes = 64 << 10

// CountTemporaryBytes returns the size of the data in the temporary directories, which a snapshot stages whole.
func (vm *VM) CountTemporaryBytes() (total uint64) {
	root, err := openGuestRoot(vm.pid)
	if err != nil {
		return 0
	}
	defer root.close()
	for _, path := range vm.config.Sandbox.ListTemporaryDirectories() {
		if class, _ := vm.paths.classify(path); class != classTemporary {
			continue
		}
		if directory, err := root.openBelow(path, unix.O_PATH, 0); err == nil {
			var usage unix.Statfs_t
			_ = unix.Fstatfs(int(directory), &usage) // The VM may have exited.
			total += (usage.Blocks - usage.Bfree) * uint64(usage.Bsize)
			directory.close()
		}
	}
	return total
}

// listNames returns the entries of a directory in the kernel's order, and leaves its access time alone.
func listNames(path string) ([]string, error) {
	directory, err := os.OpenFile(path, os.O_RDONLY|unix.O_NOATIME, 0)
	if err != nil {
		return nil, err
	}
	defer directory.Close()
	return directory.Readdirnames(0)
}

// orderLinks returns the order of creation after which each directory lists its entries as links does.
func orderLinks(links []*vmpb.Link, temporaryDirectories []string) ([]*vmpb.Link, error) {
	if !slices.ContainsFunc(links, func(link *vmpb.Link) bool { return !slices.Contains(temporaryDirectories, string(link.Path)) }) {
		return links, nil
	}
	isNewestFirst, err := probeListingOrder(string(links[0].Path))
	if err != nil || !isNewestFirst {
		return links, err
	}
	ordered := slices.Clone(links)
	slices.Reverse(ordered)
	slices.SortStableFunc(ordered, func(a, b *vmpb.Link) int {
		return cmp.Compare(bytes.Count(a.Path, []byte("/")), bytes.Count(b.Path, []byte("/")))
	})
	return ordered, nil
}

// probeListingOrder tests the tmpfs at parent, because its order differs between kernel versions.
func probeListingOrder(parent string) (isNewestFirst bool, err error) {
	directory, err := os.MkdirTemp(parent, ".order-")
	if err != nil {
		return false, err
	}
	createError := errors.Join(os.Mkdir(directory+"/older", 0o700), os.Mkdir(directory+"/newer", 0o700))
	names, err := listNames(directory)
	return slices.Index(names, "newer") == 0, errors.Join(createError, err, os.RemoveAll(directory))
}

// readExtendedAttributes returns the attributes that a guest can set: its own and access control lists.
func readExtendedAttributes(file handle) ([]*vmpb.ExtendedAttribute, error) {
	if size, err := unix.Listxattr(file.getProcPath(), nil); size == 0 || errors.Is(err, unix.EOPNOTSUPP) {
		return nil, nil
	}
	buffer := make([]byte, maxAttributeBytes)
	size, err := unix.Listxattr(file.getProcPath(), buffer)
	if err != nil {
		return nil, os.NewSyscallError("listxattr", err)
	}
	var attributes []*vmpb.ExtendedAttribute
	for name := range strings.SplitSeq(string(buffer[:size]), "\x00") {
		if !strings.HasPrefix(name, "user.") && !strings.HasPrefix(name, "system.posix_acl_") {
			continue
		}
		if size, err = unix.Getxattr(file.getProcPath(), name, buffer); err != nil {
			return nil, fmt.Errorf("get extended attribute %s: %w", name, err)
		}
		attributes = append(attributes, &vmpb.ExtendedAttribute{Name: []byte(name), Value: slices.Clone(buffer[:size])})
	}
	return attributes, nil
}

func writeExtendedAttributes(file handle, attributes []*vmpb.ExtendedAttribute) error {
	for _, attribute := range attributes {
		if err := unix.Setxattr(file.getProcPath(), string(attribute.Name), attribute.Value, 0); err != nil {
			return fmt.Errorf("set extended attribute %s: %w: %w", attribute.Name, err, ErrIncompatibleHost)
		}
	}
	return nil
}
