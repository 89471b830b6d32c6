// Package jobspec turns a job as the user wrote it into a gangpb.JobSpec. It finds programs as a
// shell would, and the host paths that the submission names.
package jobspec

import (
	"cmp"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"time"

	"golang.org/x/sys/unix"
	"google.golang.org/protobuf/types/known/durationpb"

	"github.com/gang-cluster/gang/api/gangpb"
	"github.com/gang-cluster/gang/internal/base/config"
	"github.com/gang-cluster/gang/internal/base/pathname"
)

const maxDefaultNameLength = 48

var unusualNameCharacters = regexp.MustCompile(`[^A-Za-z0-9._-]+`)

// Submitter is the context in which relative paths and variables are resolved.
type Submitter struct {
	// WorkingDirectory is absolute and has no symbolic links.
	WorkingDirectory string
	Environment      []string
	// Executable is what the program name "gang" means if PATH has no such program.
	Executable string
	// StackLimitBytes is the soft RLIMIT_STACK, which programs inherit as they do from mpirun.
	StackLimitBytes uint64
	// CoreLimitBytes is the soft RLIMIT_CORE.
	CoreLimitBytes uint64
	// Umask is the file mode creation mask, which programs inherit too. Nil selects 022.
	Umask *uint32
}

// GetCurrentSubmitter returns the context of this process.
func GetCurrentSubmitter() (Submitter, error) {
	directory, err := os.Getwd()
	if err == nil {
		directory, err = filepath.EvalSymlinks(directory)
	}
	if err != nil {
		return Submitter{}, fmt.Errorf("get current directory: %w", err)
	}
	var stackLimit, coreLimit unix.Rlimit
	if err := errors.Join(unix.Getrlimit(unix.RLIMIT_STACK, &stackLimit), unix.Getrlimit(unix.RLIMIT_CORE, &coreLimit)); err != nil {
		return Submitter{}, fmt.Errorf("get stack and core file limits: %w", err)
	}
	// No call reads the mask alone. The temporary value exposes no file that another thread creates.
	umask := unix.Umask(0o077)
	unix.Umask(umask)
	executable, err := os.Executable()
	return Submitter{
		WorkingDirectory: directory, Environment: os.Environ(), Executable: executable,
		StackLimitBytes: stackLimit.Cur, CoreLimitBytes: coreLimit.Cur, Umask: new(uint32(umask)),
	}, err
}

// BuildMPISpec returns the spec of an MPI job. Its WorkingDirectory is the input directory.
func (s Submitter) BuildMPISpec(job *config.Job) (*gangpb.JobSpec, error) {
	if job.MemoryPerRank == 0 || job.CheckpointInterval == 0 {
		return nil, fmt.Errorf("memory-per-rank is %v and checkpoint-interval is %v, expected both above 0", job.MemoryPerRank, job.CheckpointInterval)
	}
	spec := &gangpb.JobSpec{
		Kind:               gangpb.JobKind_JOB_KIND_MPI,
		RanksPerVm:         uint32(job.RanksPerVM),
		CpusPerRank:        uint32(job.CPUsPerRank),
		CheckpointInterval: durationpb.New(time.Duration(job.CheckpointInterval)),
		MitigationDisabled: job.Mitigation == config.MitigationOff,
		NoQueue:            job.NoQueue,
		RunsOnce:           job.RunsOnce,
	}
	if err := s.completeSpec(spec, job); err != nil {
		return nil, err
	}
	// Every rank reserves the highest of the programs' limits.
	for _, program := range job.Programs {
		spec.MemoryBytesPerRank = max(spec.MemoryBytesPerRank, uint64(cmp.Or(program.MemoryPerRank, job.MemoryPerRank)))
	}
	for index, program := range job.Programs {
		if limit := uint64(cmp.Or(program.MemoryPerRank, job.MemoryPerRank)); limit < spec.MemoryBytesPerRank {
			spec.Programs[index].MemoryBytesPerRank = limit
		}
	}
	return spec, nil
}

// BuildBatchSpec is BuildMPISpec for a batch job. An empty host leaves the choice to the scheduler.
func (s Submitter) BuildBatchSpec(job *config.Job, host string) (*gangpb.JobSpec, error) {
	spec := &gangpb.JobSpec{Kind: gangpb.JobKind_JOB_KIND_BATCH, Host: host, Requeues: job.Requeues}
	spec.BatchCpuCount, spec.BatchMemoryBytes = uint32(job.BatchCPUCount), uint64(job.BatchMemory)
	return spec, s.completeSpec(spec, job)
}

func (s Submitter) completeSpec(spec *gangpb.JobSpec, job *config.Job) error {
	inputDirectory, err := s.resolveInputDirectory(job.InputDirectory)
	if err != nil {
		return err
	}
	spec.WorkingDirectory, spec.OutputDirectory = inputDirectory, makeAbsolute(s.WorkingDirectory, job.OutputDirectory)
	if err := checkOutputDirectory(spec.OutputDirectory); err != nil {
		return err
	}
	spec.OutboundDestinations, spec.Constraint = job.OutboundDestinations, job.Constraint
	spec.Roots = s.listRoots(job.WrittenPaths)
	spec.Name = cmp.Or(job.Name, getDefaultName(job.Programs[0].Command[0]))
	spec.Priority, spec.StackLimitBytes, spec.CoreLimitBytes, spec.Umask = job.Priority, s.StackLimitBytes, s.CoreLimitBytes, s.Umask
	addStartConditions(spec, job)
	spec.PublishedPaths = listPublishedPaths(inputDirectory, job.PublishedPaths)
	if warning := job.WarningSignal; warning.Signal != 0 {
		spec.WarningSignal = &gangpb.WarningSignal{Number: int32(warning.Signal), LeadTime: durationpb.New(time.Duration(warning.LeadTime))}
		if warning.IsForScript {
			spec.WarningSignal.Target = gangpb.SignalTarget_SIGNAL_TARGET_SCRIPT
		}
	}
	if job.StallTimeout > 0 {
		spec.StallTimeout = durationpb.New(time.Duration(job.StallTimeout))
	}
	if job.TimeLimit > 0 {
		spec.TimeLimit = durationpb.New(time.Duration(job.TimeLimit))
	}
	environment, err := buildEnvironment(s.Environment, job.Environment)
	if err != nil {
		return err
	}
	environment["PWD"] = spec.WorkingDirectory
	spec.Environment = environment.listEntries()
	resolver := newResolver(s.WorkingDirectory, inputDirectory, environment)
	paths := resolver.hostPaths
	paths.addEnvironment(environment)
	// A program may get the shell's path of the input directory from a data file.
	shellDirectory := cmp.Or(parseEnvironment(s.Environment)["PWD"], s.WorkingDirectory)
	if alias := makeAbsolute(shellDirectory, job.InputDirectory); pathname.ResolveOutside(alias, inputDirectory) == inputDirectory {
		paths.add(paths.named, alias)
	}
	if home := environment["HOME"]; filepath.IsAbs(home) {
		spec.HomeDirectory = paths.addReachable(home)
	}
	if path := parseEnvironment(s.Environment)[config.ClientPathVariable]; path != "" {
		spec.SecretPaths = []string{makeAbsolute(s.WorkingDirectory, path)}
	}
	if err := paths.addMounts(spec, s.WorkingDirectory, job.Mounts); err != nil {
		return err
	}
	for _, program := range job.Programs {
		directory := cmp.Or(program.WorkingDirectory, job.WorkingDirectory)
		if resolver.baseDirectories[0], err = resolveProgramDirectory(inputDirectory, directory, len(spec.GetAfter()) > 0); err != nil {
			return err
		}
		resolver.addUsed(resolver.baseDirectories[0])
		path, err := resolver.resolveProgram(program.Command[0])
		if err != nil && program.Command[0] == "gang" && s.Executable != "" {
			path, err = resolver.resolveProgram(s.Executable)
		}
		if inherited, isMissingInput := resolver.findInheritedProgram(program.Command[0]); isMissingInput && len(spec.GetAfter()) > 0 {
			path, err = inherited, nil
		}
		if err != nil {
			return err
		}
		paths.addArguments(resolver.baseDirectories[0], program.Command[1:])
		rankCount := uint32(cmp.Or(program.RankCount, job.RankCount))
		spec.Programs = append(spec.Programs, &gangpb.Program{RankCount: rankCount, Path: path, Arguments: program.Command, WorkingDirectory: directory})
	}
	paths.completeSpec(spec)
	return nil
}

func getDefaultName(program string) string {
	name := strings.Trim(unusualNameCharacters.ReplaceAllString(filepath.Base(program), "_"), "._-")
	return name[:min(len(name), maxDefaultNameLength)]
}

func (s Submitter) resolveInputDirectory(name string) (string, error) {
	directory, err := filepath.EvalSymlinks(makeAbsolute(s.WorkingDirectory, name))
	if err != nil {
		return "", fmt.Errorf("input directory %q: %w", name, err)
	}
	if !isDirectory(directory) {
		return "", fmt.Errorf("input directory %q is not a directory", name)
	}
	if directory == "/" {
		return "", fmt.Errorf("input directory %q is the root directory; select the job's directory with --input", name)
	}
	return directory, nil
}
