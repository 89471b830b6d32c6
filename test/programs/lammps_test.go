package programs

import (
	"context"
	"os/exec"
	"testing"
	"time"

	"github.com/gang-cluster/gang/internal/testsupport/mpitest"
	. "github.com/gang-cluster/gang/internal/testsupport/testcluster" //nolint:staticcheck // Must is in most lines.
)

// lammpsInput is a Lennard-Jones liquid. It is chaotic, so any changed bit shows in the later output.
const lammpsInput = `units lj
atom_style atomic
lattice fcc 0.8442
region box block 0 12 0 12 0 12
create_box 1 box
create_atoms 1 box
mass 1 1.0
velocity all create 3.0 87287
pair_style lj/cut 2.5
pair_coeff 1 1 1.0 1.0 2.5
fix integrate all nve
fix progress all print 100 "step $(step) $(pe:%.17g)" file energy.txt screen no
dump positions all custom 1000 positions.txt id x y z
dump_modify positions sort id format float %.17g
restart 2000 restart.a restart.b
thermo 100
thermo_modify flush yes
run 20000
write_data final.data
`

func TestLAMMPSThroughNoiseAndHostCrash(t *testing.T) {
	if _, err := exec.LookPath("lmp"); err != nil || !*isFull {
		t.Skip("needs -full and Debian's lammps package")
	}
	cluster, mpi := newCluster(t), mpitest.FindOpenMPI(t)
	ctx, cancel := context.WithTimeout(t.Context(), 10*time.Minute)
	defer cancel()
	actual, expected := tree{t, t.TempDir()}, tree{t, t.TempDir()}
	actual.writeText("in.melt", lammpsInput)
	expected.writeText("in.melt", lammpsInput)
	// The screen output has timings, so only files are compared.
	arguments := []string{"-n", "4", "lmp", "-in", "in.melt", "-log", "none"}

	process := Must(cluster.Start(ctx, actual.directory, append([]string{"run", "--name", jobName, "--checkpoint-interval", "5s"}, arguments...)...))(t)
	MustSucceed(t, process.WaitForStdout(ctx, " 2000 "))
	host := Must(cluster.GetStatus(ctx, jobName))(t).Ranks[0].Host
	Must(cluster.Run(ctx, "batch", "--detach", "--host", host, "--", cluster.Binary, "noise", "cache", "--duration", "20s"))(t)
	MustSucceed(t, process.WaitForStdout(ctx, " 6000 "))
	Must(cluster.Run(ctx, "checkpoint", jobName))(t)
	status := Must(cluster.GetStatus(ctx, jobName))(t)
	MustSucceed(t, cluster.KillNode(ctx, status.Ranks[0].Host))
	Must(cluster.WaitForRestart(ctx, jobName, status.Incarnation))(t)
	Must(process.WaitForSuccess())(t)

	reference := mpi.NewPlainCommand(ctx, arguments...)
	reference.Dir = expected.directory
	Must(Must(StartProcess(reference))(t).WaitForSuccess())(t)
	MustSucceed(t, CompareDirectories(actual.directory, expected.directory))
}
