package vm

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/gang-cluster/gang/internal/runtime/vm/procfs"
	"github.com/gang-cluster/gang/internal/runtime/vm/sandbox"
	"github.com/gang-cluster/gang/internal/runtime/vm/vmpb"
)

// launchMountedShell starts a mounted copy of sh, which has a mounted file open and prints its
// first line at the end. It returns the host directory of both files.
func launchMountedShell(t *testing.T, dataSize int64) (*rank, string) {
	directory := t.TempDir()
	shell, err := os.ReadFile("/bin/sh")
	check(t, err)
	check(t, os.Chmod(directory, 0o755))
	// A process that another test forks meanwhile would keep the program open for writing.
	barrier, err := newForkBarrier()
	check(t, err)
	check(t, os.WriteFile(directory+"/sh", shell, 0o755))
	barrier.release(true)
	check(t, os.WriteFile(directory+"/data", []byte("old\n"), 0o644))
	check(t, os.Truncate(directory+"/data", dataSize))
	config := newConfig(t)
	config.Sandbox.Mounts = append(config.Sandbox.Mounts, sandbox.Mount{Source: directory, Target: "/mounted"})
	r := launchRank(t, config, "/mounted/sh", "-c", "exec 3< /mounted/data; echo waiting; read line; read line <&3; echo $line")
	r.waitForStep()
	return r, directory
}

func replaceFile(t *testing.T, path string) {
	check(t, os.WriteFile(path+".new", []byte("new\n"), 0o755))
	check(t, os.Rename(path+".new", path))
}

func (r *rank) expectOutput(expected string) {
	r.t.Helper()
	if output := r.finish(); output != expected {
		r.t.Errorf("the guest wrote %q, expected %q", output, expected)
	}
}

func TestImageSurvivesLaterChangeOfMountedFiles(t *testing.T) {
	t.Parallel()
	for name, change := range map[string]func(*testing.T, string){
		"replaced":    replaceFile,
		"deleted":     func(t *testing.T, path string) { check(t, os.Remove(path)) },
		"overwritten": func(t *testing.T, path string) { check(t, os.WriteFile(path, []byte("new\n"), 0o755)) },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			r, directory := launchMountedShell(t, 4)
			r.freezeAndSave()
			r.vm.Kill()
			change(t, filepath.Join(directory, "data"))
			replaceFile(t, filepath.Join(directory, "sh"))
			restoration := r.prepareRestore()
			check(t, restoration.Load(r.ctx, r.image, nil))
			r.finishRestore(restoration)
			r.migrate(func() {})
			r.restart()
			r.expectOutput("old\n")
		})
	}
}

func TestMigrationSurvivesReplacementAfterPrecopy(t *testing.T) {
	t.Parallel()
	r, directory := launchMountedShell(t, 4)
	r.migrate(func() {
		replaceFile(t, directory+"/sh")
		replaceFile(t, directory+"/data")
	})
	r.restart()
	r.expectOutput("old\n")
}

func TestLargeOpenFileIsCopiedOnceItIsReplaced(t *testing.T) {
	t.Parallel()
	r, directory := launchMountedShell(t, maxOpenCopyBytes+1)
	for _, expected := range []bool{false, true} {
		r.checkpoint()
		r.editState(func(state *vmpb.State) {
			isCopied := slices.ContainsFunc(state.HostFiles, func(file *vmpb.HostFile) bool { return string(file.Path) == "/mounted/data" && file.HasCopy })
			if isCopied != expected {
				t.Errorf("the large file has a copy: %t, expected %t", isCopied, expected)
			}
		})
		replaceFile(t, directory+"/data")
	}
	r.restart()
	r.expectOutput("old\n")
}

func TestSuspensionKeepsLargeOpenFile(t *testing.T) {
	t.Parallel()
	r, directory := launchMountedShell(t, maxOpenCopyBytes+1)
	r.archivesDataSets = true
	r.freezeAndSave()
	r.vm.Kill()
	check(t, os.Remove(directory+"/data"))
	restoration := r.prepareRestore()
	check(t, restoration.Load(r.ctx, r.image, nil))
	r.finishRestore(restoration)
	r.archivesDataSets = false
	r.restart()
	r.expectOutput("old\n")
}

func TestLargeOpenFileMayGrowButNotChange(t *testing.T) {
	t.Parallel()
	r, directory := launchMountedShell(t, maxOpenCopyBytes+1)
	r.freezeAndSave()
	r.vm.Kill()
	check(t, os.Truncate(directory+"/data", 2*maxOpenCopyBytes))
	check(t, r.prepareRestore().Load(r.ctx, r.image, nil))
	replaceFile(t, directory+"/data")
	check(t, os.Truncate(directory+"/data", maxOpenCopyBytes+1))
	expectError(t, "Load with another data set", r.prepareRestore().Load(r.ctx, r.image, nil), ErrIncompatibleHost)
}

func TestLargeOpenFileNeedsItsDigestOrItsChangeTime(t *testing.T) {
	t.Parallel()
	const copyFile = "cp -p data new; mv new data; "
	const changeByte = "printf x | dd of=data bs=1 seek=1000000 conv=notrunc; "
	for _, test := range []struct {
		name, script string
		size         int64
		isAccepted   bool
	}{
		{"newer copy", copyFile + "touch data", maxOpenCopyBytes + 1, true},
		{"changed in place", changeByte, maxOpenCopyBytes + 1, false},
		{"other file with the same time", "cp -p data old; " + copyFile + changeByte + "touch -r old data", maxOpenCopyBytes + 1, false},
		{"changed in place with the same time", "touch -r data old; " + changeByte + "touch -r old data", maxOpenCopyBytes + 1, false},
		{"unhashed and unchanged", "true", maxDigestBytes + 1, true},
		{"unhashed other file with the same time", "cp -p data old; " + copyFile + changeByte + "touch -r old data", maxDigestBytes + 1, false},
		{"unhashed, changed and grown", changeByte + "echo more >> data", maxDigestBytes + 1, false},
		{"unhashed and changed in place", changeByte, maxDigestBytes + 1, false},
		{"unhashed older file", copyFile + changeByte + "touch -d 2001-01-01 data", maxDigestBytes + 1, false},
		{"unhashed newer file", copyFile + changeByte + "touch -d tomorrow data", maxDigestBytes + 1, false},
	} {
		t.Run(test.name, func(t *testing.T) {
			t.Parallel()
			r, directory := launchMountedShell(t, test.size)
			r.freezeAndSave()
			r.vm.Kill()
			change := exec.Command("sh", "-ec", test.script)
			change.Dir = directory
			check(t, change.Run())
			if err := r.prepareRestore().Load(r.ctx, r.image, nil); test.isAccepted {
				check(t, err)
			} else {
				expectError(t, "Load with other contents", err, ErrIncompatibleHost)
			}
		})
	}
}

func TestRestoreDoesNotCompareAFileThatTheGuestMayNotRead(t *testing.T) {
	t.Parallel()
	r, directory := launchMountedShell(t, maxOpenCopyBytes+1)
	r.freezeAndSave()
	r.vm.Kill()
	for _, script := range []string{"cp data new; chmod 600 new; mv new data", "printf x | dd of=data conv=notrunc"} {
		change := exec.Command("sh", "-ec", script)
		change.Dir = directory
		check(t, change.Run())
		err := r.prepareRestore().Load(r.ctx, r.image, nil)
		expectError(t, "Load after "+script, err, ErrIncompatibleHost)
		expectError(t, "Load after "+script, err, os.ErrPermission)
	}
}

func TestOpenFileThatKeepsChangingIsReopenedByPath(t *testing.T) {
	t.Parallel()
	r, directory := launchMountedShell(t, 4)
	r.checkpoint()
	check(t, os.WriteFile(directory+"/data", []byte("second\n"), 0o644))
	r.freezeAndSave()
	r.vm.Kill()
	check(t, os.WriteFile(directory+"/data", []byte("third\n"), 0o644))
	restoration := r.prepareRestore()
	check(t, restoration.Load(r.ctx, r.image, nil))
	r.finishRestore(restoration)
	r.expectOutput("third\n")
}

func TestChangedOpenFileIsRefusedAfterReplacement(t *testing.T) {
	t.Parallel()
	r, directory := launchMountedShell(t, 4)
	r.checkpoint()
	check(t, os.WriteFile(directory+"/data", []byte("second\n"), 0o644))
	r.freezeAndSave()
	r.vm.Kill()
	replaceFile(t, directory+"/data")
	expectError(t, "Load with another file", r.prepareRestore().Load(r.ctx, r.image, nil), ErrIncompatibleHost)
}

// Mounts over the C library and the shell stand in for a host whose packages were upgraded.
func TestImageSurvivesUpgradeOfSystemFiles(t *testing.T) {
	t.Parallel()
	r := launchRank(t, newConfig(t), "bash", "-c", "echo waiting; read line; echo old")
	r.waitForStep()
	r.freezeAndSave()
	r.vm.Kill()
	r.editState(func(state *vmpb.State) {
		for index, file := range state.HostFiles {
			contents, err := os.ReadFile(string(file.Path))
			check(t, err)
			upgraded := filepath.Join(programDirectory, fmt.Sprint("upgraded-", index))
			check(t, os.WriteFile(upgraded, append(contents, 0), 0o755))
			r.config.Sandbox.Mounts = append(r.config.Sandbox.Mounts, sandbox.Mount{Source: upgraded, Target: string(file.Path)})
		}
	})
	restoration := r.prepareRestore()
	check(t, restoration.Load(r.ctx, r.image, nil))
	r.finishRestore(restoration)
	if maps, err := procfs.ReadFile(r.vm.GetPID(), "maps"); err != nil || !strings.Contains(maps, memfdPrefix+"libc.so") {
		t.Errorf("the guest does not map a substitute of the C library: %v\n%s", err, maps)
	}
	r.migrate(func() {})
	r.expectOutput("old\n")
}
