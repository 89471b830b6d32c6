// Package step runs a job script once, and starts the steps of its launchers on the job's slots.
//
// All of it runs inside the job's VMs and talks over the virtual network, so checkpoints and moves treat it
// like any program. The main process of each slot is a server. That of slot 0 also runs the script and
// leases slots to steps. A launcher, such as mpirun, connects to a server for each task, and holds the step's
// PMI exchange and streams.
package step

import (
	"encoding/json"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"

	"github.com/gang-cluster/gang/guest"
	"github.com/gang-cluster/gang/internal/host/guestenv/guestprogram"
	"github.com/gang-cluster/gang/internal/host/mpienv"
	"github.com/gang-cluster/gang/internal/host/step/launcher"
	"github.com/gang-cluster/gang/internal/host/step/slots"
)

// Paths inside a VM. They are mirrored in guest/src/world.c.
const (
	// CommandDirectory is where the directory written by InstallCommands is mounted.
	CommandDirectory = "/.gang/bin"
	// ExecutablePath is the agent's own program.
	ExecutablePath = CommandDirectory + "/gang"
	// ProfilePath is a script that puts CommandDirectory back into the PATH of a login shell.
	ProfilePath = CommandDirectory + "/profile.sh"
	// AllocationPath holds an Allocation.
	AllocationPath = guest.LibraryDirectory + "/allocation"
)

// commandNames are the links to ExecutablePath.
var commandNames = []string{"srun", "sbatch", "squeue", "sacct", "scancel", "scontrol", "sinfo", "sacctmgr", "sshare"}

// Allocation describes a job to its servers and launchers.
type Allocation struct {
	slots.Layout
	JobNumber uint64
	JobName   string
	// IsFromSrun is set if the script is only the srun that has submitted the job.
	IsFromSrun bool
	// NetworkSettings are the job's variables for which mpienv.SelectsNetwork is true.
	NetworkSettings []string
}

// Write stores a in the host directory that is mounted at guest.LibraryDirectory.
func (a Allocation) Write(libraryDirectory string) error {
	contents, err := json.Marshal(a)
	if err != nil {
		return err
	}
	return writeFile(filepath.Join(libraryDirectory, filepath.Base(AllocationPath)), strings.NewReader(string(contents)), 0o644)
}

func readAllocation() (a Allocation, err error) {
	contents, err := os.ReadFile(AllocationPath)
	if err == nil {
		err = json.Unmarshal(contents, &a)
	}
	return a, err
}

// InstallCommands replaces directory by one with a copy of this program, which an upgrade therefore does not change.
func InstallCommands(directory string) error {
	executable, err := os.Open("/proc/self/exe")
	if err != nil {
		return err
	}
	defer executable.Close()
	if err := os.RemoveAll(directory); err != nil {
		return err
	}
	if err := os.MkdirAll(directory, 0o755); err != nil {
		return err
	}
	for _, name := range commandNames {
		if err := os.Symlink(filepath.Base(ExecutablePath), filepath.Join(directory, name)); err != nil {
			return err
		}
	}
	if err := writeFile(filepath.Join(directory, filepath.Base(ProfilePath)), strings.NewReader("PATH="+CommandDirectory+":$PATH\n"), 0o644); err != nil {
		return err
	}
	if err := writeFile(filepath.Join(directory, filepath.Base(ExecutablePath)), executable, 0o755); err != nil {
		return err
	}
	return os.Chmod(directory, 0o755)
}

// writeFile gives the file mode whatever the umask, because guests run as other users.
func writeFile(path string, contents io.Reader, mode os.FileMode) error {
	file, err := os.Create(path)
	if err != nil {
		return err
	}
	defer file.Close()
	if _, err := io.Copy(file, contents); err != nil {
		return err
	}
	return file.Chmod(mode)
}

// BuildServerArguments returns the arguments with which ExecutablePath serves slot. Only slot 0 runs the script.
func BuildServerArguments(slot int, scriptPath string, scriptArguments []string) []string {
	arguments := []string{serverName, noticeArgument, strconv.Itoa(slot)}
	if slot == 0 {
		arguments = slices.Concat(arguments, []string{scriptPath}, scriptArguments)
	}
	return arguments
}

// defaultTemporaryDirectory is what Slurm gives each script and task.
const defaultTemporaryDirectory = "TMPDIR=" + guest.TemporaryDirectory

// BuildScriptEnvironment returns the script's variables, given those of the job.
func (a Allocation) BuildScriptEnvironment(jobEnvironment []string) []string {
	nodes := a.ListNodes()
	slotCounts, cpuCounts := make([]int, len(nodes)), make([]int, len(nodes))
	for _, node := range nodes {
		slotCounts[node], cpuCounts[node] = a.CountNodeSlots(node), a.CountNodeSlots(node)*a.CPUsPerSlot
	}
	defaults := slices.Concat(guest.BuildEnvironment(0), mpienv.BuildSingletonEnvironment(a.CPUsPerSlot), formatSlurmVariables(map[string]any{
		"JOB_ID JOBID": a.JobNumber, "JOB_NAME": a.JobName, "NTASKS NPROCS": a.SlotCount, "NNODES JOB_NUM_NODES": len(nodes),
		"NODELIST JOB_NODELIST": launcher.FormatNodes(a.Layout, nodes), "TASKS_PER_NODE": formatCounts(slotCounts),
		"JOB_CPUS_PER_NODE": formatCounts(cpuCounts), "CPUS_ON_NODE": cpuCounts[0], "PROCID LOCALID NODEID GTIDS": 0,
	}), []string{"SLURMD_NODENAME=" + a.getNodeName(0), "PATH=" + launcher.DefaultSearchPath, defaultTemporaryDirectory})
	environment := guestprogram.MergeEnvironment(mpienv.MarkDefaultThreadCount(defaults, jobEnvironment), jobEnvironment)
	return launcher.SetVariables(environment, "PATH="+CommandDirectory+":"+launcher.GetVariable(environment, "PATH"))
}

func (a Allocation) getNodeName(node int) string { return launcher.FormatNodes(a.Layout, []int{node}) }

// formatSlurmVariables takes values by their names, which are separated by spaces and lack the prefix SLURM_.
func formatSlurmVariables(values map[string]any) (entries []string) {
	for names, value := range values {
		for name := range strings.FieldsSeq(names) {
			entries = append(entries, fmt.Sprint("SLURM_", name, "=", value))
		}
	}
	slices.Sort(entries)
	return entries
}

// formatCounts returns Slurm's notation, such as "4(x2),1".
func formatCounts(counts []int) string {
	var items []string
	for len(counts) > 0 {
		length := 1
		for length < len(counts) && counts[length] == counts[0] {
			length++
		}
		item := strconv.Itoa(counts[0])
		if length > 1 {
			item += fmt.Sprintf("(x%d)", length)
		}
		items, counts = append(items, item), counts[length:]
	}
	return strings.Join(items, ",")
}
