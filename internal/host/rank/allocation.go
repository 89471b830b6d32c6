package rank

import (
	"fmt"
	"slices"
	"strings"
	"sync"
	"syscall"

	"github.com/gang-cluster/gang/api/gangpb"
	"github.com/gang-cluster/gang/internal/host/guestenv"
	"github.com/gang-cluster/gang/internal/host/mpienv"
	"github.com/gang-cluster/gang/internal/host/step"
	"github.com/gang-cluster/gang/internal/host/step/slots"
	"github.com/gang-cluster/gang/internal/runtime/vm"
	"github.com/gang-cluster/gang/internal/runtime/vm/sandbox"
)

// In a job with runs_once, each member is a slot, and its process a server of package step.

// profileLinkPath is read by login shells, whose /etc/profile replaces PATH.
const profileLinkPath = "/etc/profile.d/zz-gang.sh"

// stepCommands installs Host.CommandDirectory at its first use.
type stepCommands struct {
	mu          sync.Mutex
	isInstalled bool
}

func (c *stepCommands) install(directory string) error {
	c.mu.Lock()
	defer c.mu.Unlock()
	if !c.isInstalled {
		if err := step.InstallCommands(directory); err != nil {
			return fmt.Errorf("install the commands for job scripts in %s: %w", directory, err)
		}
		c.isInstalled = true
	}
	return nil
}

func (r *Rank) addStepCommands(config *sandbox.Config) error {
	if !r.getSpec().RunsOnce {
		return nil
	}
	host := r.group.host
	config.Mounts = append(config.Mounts, sandbox.Mount{Source: host.CommandDirectory, Target: step.CommandDirectory})
	config.PathEntries = append(config.PathEntries, sandbox.PathEntry{Path: profileLinkPath, SymlinkTarget: step.ProfilePath})
	return host.commands.install(host.CommandDirectory)
}

// getMemoryPoolBytes returns the memory that the script, its launchers and the tasks of a node with several slots share, and otherwise 0.
func (r *Rank) getMemoryPoolBytes() uint64 {
	spec := r.getSpec()
	if slotCount := len(spec.ListVMRanks(uint32(r.index))); spec.RunsOnce && slotCount > 1 {
		return uint64(slotCount) * spec.GetRankMemoryLimit(0)
	}
	return 0
}

func (r *Rank) releaseMemoryPool() {
	if r.memoryPool == nil {
		return
	}
	if err := r.memoryPool.Release(); err != nil {
		r.group.logger.Warn("cannot remove the cgroup of a node's memory", "rank", r.index, "error", err)
	}
}

// hasScriptLostAProcessLocked reports whether the kernel has killed a process of sbatch's script at the memory limit, and not one of a task.
// Slurm fails such a job whatever its exit code.
func (r *Rank) hasScriptLostAProcessLocked(m *member) bool {
	return r.getSpec().GetSlurm() != nil && m.rank == 0 && m.wasOOMKilledLocked() && (m.timing.HasNoKilledTask() || m.countRecordedTaskFailures() == 0)
}

func (r *Rank) describeAllocation() step.Allocation {
	spec := r.getSpec()
	return step.Allocation{
		Layout:    slots.Layout{SlotCount: spec.CountRanks(), SlotsPerNode: spec.GetVMSize(), CPUsPerSlot: max(int(spec.CpusPerRank), 1)},
		JobNumber: r.group.config.Job.Number, JobName: spec.Name, IsFromSrun: spec.GetSlurm().GetIsFromSrun(),
		NetworkSettings: slices.DeleteFunc(slices.Clone(spec.Environment), func(entry string) bool {
			name, _, _ := strings.Cut(entry, "=")
			return !mpienv.SelectsNetwork(name)
		}),
	}
}

// buildServerCommand gives the server of slot 0 the script's environment and directory, which the script inherits.
func (r *Rank) buildServerCommand(m *member) sandbox.Command {
	spec := r.getSpec()
	script := spec.Programs[0]
	command := guestenv.BuildCommand(spec, script, r.describeAllocation().BuildScriptEnvironment(spec.Environment), m.channels.listGuestFiles())
	if len(command.Arguments) == 0 {
		command.Arguments = []string{command.Path}
	}
	command.Path, command.Arguments = step.ExecutablePath, step.BuildServerArguments(m.rank, command.Path, command.Arguments)
	if m.rank != 0 {
		command.Environment, command.WorkingDirectory = nil, "/"
	}
	return command
}

// signalSlots sends signal to the processes of the VM that target selects.
func (r *Rank) signalSlots(machine *vm.VM, signal syscall.Signal, target gangpb.SignalTarget) {
	all := machine.ListProcesses()
	var pids, forwardedPIDs []int
	isForwarded := false
	for _, serverPID := range r.ListPIDs() {
		switch {
		case serverPID == 0:
		case target == gangpb.SignalTarget_SIGNAL_TARGET_SCRIPT:
			for _, pid := range step.ListSlotProcesses(int(serverPID)).Script {
				_ = syscall.Kill(pid, signal) // It may have exited.
			}
		case target == gangpb.SignalTarget_SIGNAL_TARGET_STEPS:
			if signal == syscall.SIGTERM {
				step.AnnounceTermination(int(serverPID))
			}
			pids = append(pids, step.ListStepProcesses(int(serverPID), all)...)
		case step.NeedsForwarding(int(serverPID), signal):
			forwardedPIDs, isForwarded = append(forwardedPIDs, step.ListStepProcesses(int(serverPID), all)...), true
		default:
			pids = all // A server precedes its tasks, so it knows why they exit.
		}
	}
	if isForwarded {
		step.SignalLaunchersAndScript(all, forwardedPIDs, signal)
		return
	}
	step.SignalProcesses(pids, signal)
}

// findProgramPID returns the host PID of rank 0's program, which in an allocation is the script.
func (r *Rank) findProgramPID() int {
	pid := int(r.ListPIDs()[0])
	if r.getSpec().RunsOnce {
		return append(step.ListSlotProcesses(pid).Script, pid)[0]
	}
	return pid
}

// listTaskPIDs returns the tasks of the slot whose server is pid, and nil for a rank outside an allocation.
func (r *Rank) listTaskPIDs(pid int) []int {
	if !r.getSpec().RunsOnce {
		return nil
	}
	return step.ListSlotProcesses(pid).Tasks
}
