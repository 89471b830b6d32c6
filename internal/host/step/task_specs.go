package step

import (
	"cmp"
	"fmt"
	"path/filepath"
	"slices"
	"strconv"
	"strings"

	"github.com/gang-cluster/gang/guest"
	"github.com/gang-cluster/gang/internal/host/guestenv/guestprogram"
	"github.com/gang-cluster/gang/internal/host/mpienv"
	"github.com/gang-cluster/gang/internal/host/step/launcher"
)

// placedStep is a step that has its slots.
type placedStep struct {
	*launcher.Step
	leaseReply
	allocation Allocation
	// callerEnvironment is the launcher's own.
	callerEnvironment []string
	// nodes are the step's VMs, and nodeTaskCounts their numbers of tasks.
	nodes, nodeTaskCounts []int
	positions             []taskPosition
}

// taskPosition locates a task among the step's nodes, and among the step's tasks on its node.
type taskPosition struct{ nodeIndex, localIndex int }

func newPlacedStep(step *launcher.Step, lease leaseReply, allocation Allocation, callerEnvironment []string) *placedStep {
	s := &placedStep{Step: step, leaseReply: lease, allocation: allocation, callerEnvironment: callerEnvironment}
	for _, slot := range lease.TaskSlots {
		if node := slot / allocation.SlotsPerNode; len(s.nodes) == 0 || s.nodes[len(s.nodes)-1] != node {
			s.nodes, s.nodeTaskCounts = append(s.nodes, node), append(s.nodeTaskCounts, 0)
		}
		last := len(s.nodes) - 1
		s.positions = append(s.positions, taskPosition{last, s.nodeTaskCounts[last]})
		s.nodeTaskCounts[last]++
	}
	return s
}

// getRanksPerNode returns the size of the nodes that MPI sees. The guest libraries describe only nodes of one
// size and a smaller last one, so in any other step each task is a node.
func (s *placedStep) getRanksPerNode() int {
	size, last := s.nodeTaskCounts[0], len(s.nodeTaskCounts)-1
	if s.nodeTaskCounts[last] > size || slices.ContainsFunc(s.nodeTaskCounts[:last], func(count int) bool { return count != size }) {
		return 1
	}
	return size
}

func (s *placedStep) buildTaskSpecs(attributes processAttributes) (specs []*taskSpec) {
	ranksPerNode, stepVariables := s.getRanksPerNode(), s.listStepVariables()
	cpuCount := min(cmp.Or(s.Request.CPUsPerTask, s.allocation.CPUsPerSlot), s.allocation.CPUsPerSlot)
	for _, program := range s.Programs {
		inherited := launcher.SetVariables(s.filterEnvironment(mpienv.RemoveDefaultThreadCount(program.Environment, cpuCount)), stepVariables...)
		if launcher.GetVariable(inherited, "PWD") != "" {
			inherited = launcher.SetVariables(inherited, "PWD="+filepath.Clean(program.Directory))
		}
		for range program.TaskCount {
			rank := len(specs)
			defaults := slices.Concat(guest.BuildEnvironment(s.TaskSlots[rank]%s.allocation.SlotsPerNode), mpienv.BuildEnvironment(mpienv.Config{
				Rank: rank, RankCount: len(s.TaskSlots), RanksPerVM: ranksPerNode, PMIDescriptor: mpienv.PMIDescriptor, PMILibrary: guest.PMILibraryPath,
				CPUCount: cpuCount, WorldIndex: s.StepNumber,
			}), []string{fmt.Sprintf("%s=gang-step/%d/%d", pmiAddressVariable, s.StepNumber, rank), defaultTemporaryDirectory})
			specs = append(specs, &taskSpec{
				Arguments: program.Arguments, Directory: program.Directory, SearchPath: program.SearchPath, Attributes: attributes,
				Environment: launcher.SetVariables(guestprogram.MergeEnvironment(mpienv.MarkDefaultThreadCount(defaults, inherited), inherited), s.listTaskVariables(rank)...),
				HasInput:    s.InputTask == rank || s.InputTask == launcher.AllTasks, KillsLeftovers: s.Dialect == launcher.Slurm,
				SlotOutputs: s.listSlotOutputs(rank),
				StepNumber:  s.StepNumber, Rank: rank, RankCount: len(s.TaskSlots), RanksPerNode: ranksPerNode, ApplicationIndex: program.Index,
			})
		}
	}
	return specs
}

// filterEnvironment removes what describes the launcher's own task or another network, as `gang run` does.
func (s *placedStep) filterEnvironment(environment []string) (filtered []string) {
	for _, entry := range environment {
		switch name, value, _ := strings.Cut(entry, "="); {
		case name == "LD_PRELOAD":
			libraries := slices.DeleteFunc(strings.FieldsFunc(value, func(c rune) bool { return c == ':' || c == ' ' }),
				func(path string) bool { return filepath.Dir(path) == guest.LibraryDirectory })
			if len(libraries) > 0 {
				filtered = append(filtered, name+"="+strings.Join(libraries, ":"))
			}
		case name == guest.TimingPathVariable, name == pmiAddressVariable, mpienv.DescribesRank(name), mpienv.SelectsNetwork(name):
		default:
			filtered = append(filtered, entry)
		}
	}
	return append(filtered, s.allocation.NetworkSettings...)
}

func (s *placedStep) listStepVariables() []string {
	if s.Dialect != launcher.Slurm {
		return nil
	}
	values := map[string]any{
		"STEP_ID STEPID": s.StepNumber, "STEP_NUM_TASKS": len(s.TaskSlots), "STEP_NUM_NODES": len(s.nodes),
		"STEP_NODELIST": launcher.FormatNodes(s.allocation.Layout, s.nodes), "TASKS_PER_NODE STEP_TASKS_PER_NODE": formatCounts(s.nodeTaskCounts),
	}
	if !s.KeepsJobCounts {
		values["NTASKS NPROCS"], values["NNODES"] = len(s.TaskSlots), len(s.nodes)
	}
	if s.Request.CPUsPerTask > 0 {
		values["CPUS_PER_TASK"] = s.Request.CPUsPerTask
	}
	return formatSlurmVariables(values)
}

func (s *placedStep) listTaskVariables(rank int) []string {
	if s.Dialect != launcher.Slurm {
		return nil
	}
	position := s.positions[rank]
	node, firstRank := s.nodes[position.nodeIndex], rank-position.localIndex
	localRanks := make([]string, s.nodeTaskCounts[position.nodeIndex])
	for index := range localRanks {
		localRanks[index] = strconv.Itoa(firstRank + index)
	}
	return append(formatSlurmVariables(map[string]any{
		"PROCID": rank, "LOCALID": position.localIndex, "NODEID": position.nodeIndex, "GTIDS": strings.Join(localRanks, ","),
		"CPUS_ON_NODE": s.allocation.CountNodeSlots(node) * s.allocation.CPUsPerSlot,
	}), "SLURMD_NODENAME="+s.allocation.getNodeName(node))
}

// expandPattern expands a label or the name of an output file for a task.
func (s *placedStep) expandPattern(pattern string, rank int) string {
	getVariable := func(name string) string { return launcher.GetVariable(s.callerEnvironment, name) }
	job, step, nodeIndex := cmp.Or(getVariable("SLURM_JOB_ID"), fmt.Sprint(s.allocation.JobNumber)), strconv.Itoa(s.StepNumber), s.positions[rank].nodeIndex
	return launcher.ExpandPattern(pattern, map[string]string{
		"j": job, "s": step, "J": job + "." + step, "t": strconv.Itoa(rank), "n": strconv.Itoa(nodeIndex), "N": s.allocation.getNodeName(s.nodes[nodeIndex]),
		"A": cmp.Or(getVariable("SLURM_ARRAY_JOB_ID"), job), "a": cmp.Or(getVariable("SLURM_ARRAY_TASK_ID"), noArrayIndex),
		"x": cmp.Or(getVariable("SLURM_JOB_NAME"), s.allocation.JobName), "u": cmp.Or(getVariable("SLURM_JOB_USER"), getVariable("USER"), getVariable("LOGNAME")),
	})
}

// noArrayIndex is Slurm's value of %a in a job without an array.
const noArrayIndex = "4294967294"
