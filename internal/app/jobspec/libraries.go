package jobspec

import (
	"debug/elf"
	"io"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"golang.org/x/sys/unix"
)

// dynamicSection is what the dynamic loader reads from an object.
type dynamicSection struct {
	interpreter            string
	needed, rpath, runpath []string
}

// addLibraries adds the loader and the library directories of the ELF object at path, and of
// the libraries that it needs, in the search order of ld.so(8). A library in none of the listed
// directories is left to the system directories.
func (r *resolver) addLibraries(path string, inheritedRPath []string) {
	if r.visited[path] {
		return
	}
	section := r.readDynamicSection(path)
	r.visited[path] = true
	if filepath.IsAbs(section.interpreter) {
		r.addUsed(r.resolveName(".", section.interpreter))
	}
	directories := slices.Concat(r.libraryPath, section.runpath)
	if len(section.runpath) == 0 {
		inheritedRPath = slices.Concat(section.rpath, inheritedRPath)
		directories = slices.Concat(inheritedRPath, r.libraryPath)
	}
	for _, directory := range slices.Concat(section.rpath, section.runpath) {
		r.addUsed(directory)
	}
	for _, name := range section.needed {
		if library := r.findLibrary(name, directories); library != "" {
			r.addUsed(library)
			r.addLibraries(library, inheritedRPath)
		}
	}
}

func (r *resolver) findLibrary(name string, directories []string) string {
	if strings.Contains(name, "/") {
		directories = r.baseDirectories[:1]
	}
	for _, directory := range directories {
		path := r.resolveName(directory, name)
		if info, err := os.Stat(path); err == nil && info.Mode().IsRegular() {
			return path
		}
	}
	return ""
}

// readDynamicSection returns the zero value for a file that is not a dynamic ELF object. The
// kernel and the loader are the judges of a malformed one.
func (r *resolver) readDynamicSection(path string) (section dynamicSection) {
	file, err := elf.Open(path)
	if err != nil {
		return section
	}
	defer file.Close()
	for _, segment := range file.Progs {
		if segment.Type == elf.PT_INTERP {
			name, _ := io.ReadAll(io.LimitReader(segment.Open(), unix.PathMax))
			section.interpreter = unix.ByteSliceToString(name)
		}
	}
	origin := filepath.Dir(path)
	expandOrigin := strings.NewReplacer("$ORIGIN", origin, "${ORIGIN}", origin)
	readDirectories := func(tag elf.DynTag) (directories []string) {
		values, _ := file.DynString(tag)
		for _, directory := range filepath.SplitList(strings.Join(values, ":")) {
			directories = append(directories, r.resolveName(".", expandOrigin.Replace(directory)))
		}
		return directories
	}
	section.needed, _ = file.DynString(elf.DT_NEEDED)
	section.rpath, section.runpath = readDirectories(elf.DT_RPATH), readDirectories(elf.DT_RUNPATH)
	return section
}
