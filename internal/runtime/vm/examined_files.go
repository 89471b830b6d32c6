package vm

import (
	"path/filepath"
	"strings"

	"github.com/gang-cluster/gang/internal/runtime/vm/fileview"
)

// maxExaminedPathCount bounds the paths that each snapshot and restore looks up.
const maxExaminedPathCount = 1 << 15

// addExaminedPaths keeps the identities of the host files that the guest has only passed to stat.
func (vm *VM) addExaminedPaths() error {
	if vm.config.StatLogPath == "" {
		return nil
	}
	paths, err := fileview.ReadStatLog(vm.config.StatLogPath)
	for _, path := range paths {
		if vm.identities.hostPaths[path] || len(vm.identities.hostPaths) >= maxExaminedPathCount || path != filepath.Clean(path) {
			continue
		}
		if class, _ := vm.paths.classify(path); class == classHost {
			vm.identities.hostPaths[strings.Clone(path)] = true
		}
	}
	return err
}
