package delivery

import (
	"os"
	"os/exec"
	"path/filepath"
	"testing"

	"github.com/gang-cluster/gang/api/gangpb"
)

func TestCopyOfAMarkedDirectoryHasAnotherIdentity(t *testing.T) {
	original, copied := filepath.Join(t.TempDir(), "run"), filepath.Join(t.TempDir(), "run")
	if err := os.Mkdir(original, 0o755); err != nil {
		t.Fatal(err)
	}
	identity, err := markDirectory(original)
	if err != nil {
		t.Fatal(err)
	}
	if output, err := exec.Command("cp", "-a", original, copied).CombinedOutput(); err != nil {
		t.Fatalf("cp: %v: %s", err, output)
	}
	if actual, err := readIdentity(copied); err != nil || actual.GetToken() != identity.GetToken() {
		t.Fatalf("the copy has identity %v and error %v, expected token %s", actual, err, identity.GetToken())
	}
	expected := []*gangpb.DirectoryIdentity{identity}
	if err := checkIdentity(original, expected); err != nil {
		t.Errorf("checkIdentity rejected the original: %v", err)
	}
	if checkIdentity(copied, expected) == nil {
		t.Error("checkIdentity accepted a copy with the same token and another inode number")
	}
}
