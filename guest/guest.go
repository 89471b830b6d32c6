// Package guest embeds the libraries that run inside a VM, and reads what they publish.
//
// libgang.so is preloaded into every guest process. It publishes the time spent inside MPI in a
// timing page, turns idle polling into blocking, and translates the PMIx calls of Open MPI 5 to
// PMI-1. It also continues the CPU-time clocks and file identities across a restore, and reports crashes. libpmi.so is
// a PMI-1 client for Open MPI 4.
// The sources are in src/. The libraries in lib/ are committed so that the Go build needs no C
// compiler; "go generate" rebuilds them.
package guest

import (
	_ "embed" // for the libraries
	"fmt"
	"os"
	"path"
	"path/filepath"
)

//go:generate make -C src

// Paths inside a VM.
const (
	// LibraryDirectory is where the directory written by Install is mounted, read-only.
	LibraryDirectory = "/.gang/lib"
	// TemporaryDirectory is private to the VM.
	TemporaryDirectory = "/tmp"
	// TimingPath is where the first rank's timing page is mounted, writable.
	TimingPath = "/.gang/timing"
	// FileCachePath is where the file of CreateFileCache is mounted, writable, for libraries with NeedsFileCache.
	FileCachePath = "/.gang/file-cache"
	// StatLogPath is where the file of fileview.CreateStatLog is mounted, writable.
	StatLogPath = "/.gang/stat-log"
	// IdentityTablePath is the table from which the library translates the results of stat.
	IdentityTablePath = LibraryDirectory + "/identities"
	// PMILibraryPath is the PMI-1 client library that Open MPI loads.
	PMILibraryPath = LibraryDirectory + "/" + pmiLibraryName
)

const (
	// PreloadLibraryName is the name of the preloaded library in the directory written by Install.
	PreloadLibraryName = "libgang.so"
	// TimingPathVariable is the environment variable that names the timing page.
	TimingPathVariable = "GANG_TIMING_PAGE"

	pmiLibraryName = "libpmi.so"
)

var (
	//go:embed lib/libgang.so
	preloadLibrary []byte
	//go:embed lib/libpmi.so
	pmiLibrary []byte
)

// Libraries holds the contents of the library files.
type Libraries struct{ Preload, PMI []byte }

// GetLibraries returns this release's libraries, which the caller must not modify.
func GetLibraries() Libraries {
	return Libraries{Preload: preloadLibrary, PMI: pmiLibrary}
}

// Install writes the libraries into directory, which it creates if necessary. It replaces each
// file atomically, so processes that have an older file mapped are not affected.
func (l Libraries) Install(directory string) error {
	if err := os.MkdirAll(directory, 0o755); err != nil {
		return fmt.Errorf("install guest libraries: %w", err)
	}
	if err := os.Chmod(directory, 0o755); err != nil {
		return fmt.Errorf("install guest libraries: %w", err)
	}
	for name, contents := range map[string][]byte{PreloadLibraryName: l.Preload, pmiLibraryName: l.PMI} {
		if err := installLibrary(directory, name, contents); err != nil {
			return fmt.Errorf("install guest library %s in %s: %w", name, directory, err)
		}
	}
	return nil
}

func installLibrary(directory, name string, contents []byte) error {
	temporaryPath := filepath.Join(directory, name+".new")
	if err := os.WriteFile(temporaryPath, contents, 0o644); err != nil {
		return err
	}
	// Guests run as other users, so the mode must not depend on the umask.
	if err := os.Chmod(temporaryPath, 0o644); err != nil {
		return err
	}
	return os.Rename(temporaryPath, filepath.Join(directory, name))
}

// GetTimingPath returns where the timing page of the rank with the given index in its VM is mounted.
func GetTimingPath(localIndex int) string {
	if localIndex == 0 {
		return TimingPath
	}
	return fmt.Sprintf("%s-%d", TimingPath, localIndex)
}

// BuildEnvironment returns the NAME=VALUE entries that activate the library in a VM, for the rank
// with the given index in it.
func BuildEnvironment(localIndex int) []string {
	return []string{
		"LD_PRELOAD=" + path.Join(LibraryDirectory, PreloadLibraryName),
		TimingPathVariable + "=" + GetTimingPath(localIndex),
		// Without the library, Open MPI 5 would run each rank as a job of its own. This unknown
		// component stops it with a message that shows the name. The library removes the variable.
		"PMIX_MCA_psec=gang-needs-" + PreloadLibraryName + "-in-LD_PRELOAD",
		// AddressSanitizer otherwise refuses to run after a preloaded library.
		"ASAN_OPTIONS=verify_asan_link_order=0",
	}
}

// MainProcessPath is the guest path of a symbolic link to the /proc directory of the main process.
const MainProcessPath = LibraryDirectory + "/main-process"
