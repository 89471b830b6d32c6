package programs

import (
	"context"
	"fmt"
	"os"
	"os/exec"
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
			versionRoot := tree{t, root.getPath(fmt.Sprint("version-", version))}
			createHostDirectory(versionRoot)
			// A mount in an agent's own namespace reaches only the VMs that start later.
			for _, host := range Must(cluster.ListHosts(ctx))(t) {
				arguments := []string{"--target", strconv.Itoa(Must(cluster.GetNodePID(host.Name))(t)), "--mount"}
				if os.Geteuid() != 0 {
					arguments = append(arguments, "--user", "--preserve-credentials")
				}
				MustSucceed(t, exec.Command("nsenter", append(arguments, "mount", "--bind", versionRoot.getPath("data"), root.getPath("data"))...).Run())
			}
		},
	}
	s.createFiles(root)
	s.runDisturbed(ctx, t, cluster, root)
}
