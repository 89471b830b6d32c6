package programs

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"strconv"
	"testing"

	"github.com/gang-cluster/gang/internal/testsupport/mpitest"
	. "github.com/gang-cluster/gang/internal/testsupport/testcluster" //nolint:staticcheck // Must is in most lines.
)

// The program writes to fixed paths in /tmp, so it has no reference run. It fails if a probe does.
func TestFilesKeepIdentitiesOffsetsAndLocks(t *testing.T) {
	t.Parallel()
	program := mpitest.FindMPICH(t).Compile(t, "testdata/identity.c", "-pthread")
	cluster, root := newCluster(t), tree{t, filepath.Join(t.TempDir(), "root")}
	ctx, cancel := context.WithTimeout(t.Context(), testTimeout)
	defer cancel()
	// Each version of the host directory has other inode numbers, as on another host.
	version := 0
	createHostDirectory := func(root tree) {
		for index := range 200 {
			root.writeText(fmt.Sprint("data/entry", (index+version*31)%200), "constant")
		}
		root.writeText("data/entry1", strconv.Itoa(version))
		root.writeText("data/entry2", strconv.Itoa(version))
	}
	s := scenario{
		arguments: []string{"--mount", "$ROOT/data", "./model", "$ROOT/data"},
		prepare: func(root tree) {
			root.copyFile("run/model", program)
			createHostDirectory(root)
		},
		beforeOperation: func(root tree) {
			version++
			MustSucceed(t, os.Rename(root.getPath("data"), root.getPath(fmt.Sprint("data-", version))))
			createHostDirectory(root)
		},
	}
	s.createFiles(root)
	s.runDisturbed(ctx, t, cluster, root)
}
