package guestenv

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"syscall"
	"testing"

	"github.com/google/go-cmp/cmp"

	"github.com/gang-cluster/gang/api/gangpb"
	"github.com/gang-cluster/gang/internal/runtime/vm/sandbox"
)

// createTree returns a directory with "data/store", "data-set", and a link "alias" to "data/store".
func createTree(t *testing.T) string {
	root, err := filepath.EvalSymlinks(t.TempDir())
	err = errors.Join(err, os.MkdirAll(root+"/data/store", 0o755), os.Mkdir(root+"/data-set", 0o755), os.Symlink("data/store", root+"/alias"))
	if err != nil {
		t.Fatal(err)
	}
	return root
}

func newJob(uid uint32, workingDirectory string, mounts ...string) *gangpb.Job {
	return &gangpb.Job{Owner: &gangpb.Owner{Uid: uid, Gid: uid}, Spec: &gangpb.JobSpec{WorkingDirectory: workingDirectory, Mounts: mounts}}
}

func TestMountsAreResolvedAndLeftToTheOwnersPermissions(t *testing.T) {
	root := createTree(t)
	config, err := BuildSandboxConfig(newJob(1000, root+"/data-set", root+"/alias"), "/source", nil)
	expected := []sandbox.Mount{{Source: "/source", Target: root + "/data-set", Writable: true}}
	if difference := cmp.Diff(expected, config.Mounts) + cmp.Diff([]string{root + "/data/store"}, config.MountedPaths); err != nil || difference != "" {
		t.Errorf("error %v; mounts differ (-expected +actual):\n%s", err, difference)
	}
}

func TestSecretsOfTheJobsAndTheOwnersHomeAreListed(t *testing.T) {
	paths := listHomeSecrets("/scratch/home", "ada:x:1:1::/home/ada:/bin/sh")
	for _, expected := range []string{"/scratch/home/.ssh", "/home/ada/.config/gang", "/home/ada/.gnupg", "/root/.aws"} {
		if !slices.Contains(paths, expected) {
			t.Errorf("the secret paths are %q, expected them to include %s", paths, expected)
		}
	}
}

func TestHiddenAndMissingMountsAreRefused(t *testing.T) {
	root := createTree(t)
	for name, expected := range map[string]error{
		"data": fs.ErrPermission, "data/store": fs.ErrPermission, "alias": fs.ErrPermission, "data-set/../data": fs.ErrPermission,
		"missing": fs.ErrNotExist, "data-set": nil,
	} {
		if _, err := BuildSandboxConfig(newJob(1000, "/run", root+"/"+name), "/source", []string{root + "/data"}); !errors.Is(err, expected) {
			t.Errorf("mount %s: error is %v, expected %v", name, err, expected)
		}
	}
}

func TestProgramPathIsRelativeToWorkingDirectory(t *testing.T) {
	for path, expected := range map[string]string{"/bin/model": "/bin/model", "./model": "/run/case/model", "../model": "/run/model"} {
		if actual := GetProgramPath(&gangpb.JobSpec{WorkingDirectory: "/run/case"}, &gangpb.Program{Path: path}); actual != expected {
			t.Errorf("GetProgramPath(%q) = %q, expected %q", path, actual, expected)
		}
	}
}

func TestExitCodesAreThoseOfAShell(t *testing.T) {
	for status, expected := range map[sandbox.ExitStatus]string{
		{Code: 3}:                 "3 exited with code 3",
		{Signal: syscall.SIGSEGV}: "139 was killed by signal 11 (segmentation fault)",
	} {
		if code, description := DescribeExit(status); fmt.Sprint(code, " ", description) != expected {
			t.Errorf("DescribeExit(%+v) = %d, %q, expected %q", status, code, description, expected)
		}
	}
}
