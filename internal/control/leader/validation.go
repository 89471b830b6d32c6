package leader

import (
	"cmp"
	"errors"
	"fmt"
	"path"
	"slices"
	"strings"
	"time"
	"unicode"

	"github.com/dustin/go-humanize"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/durationpb"

	"github.com/gang-cluster/gang/api/gangpb"
	"github.com/gang-cluster/gang/internal/base/label"
	"github.com/gang-cluster/gang/internal/base/pathname"
)

// Defaults and limits of a gangpb.JobSpec. The limits keep a job's record within one etcd request.
const (
	DefaultCPUsPerRank        = 1
	DefaultMemoryBytesPerRank = 512 << 20
	DefaultCheckpointInterval = 10 * time.Minute

	MaxRankCount          = 16384
	MaxSpecBytes          = 256 << 10
	MaxNameLength         = 128
	MaxMountCount         = 256
	MaxRanksPerVM         = 256
	MaxCPUsPerRank        = 4096
	MinMemoryBytesPerRank = 4 << 20
	MaxMemoryBytesPerRank = 1 << 46
	MinCheckpointInterval = 100 * time.Millisecond
	MaxDuration           = 365 * 24 * time.Hour

	maxDescriptionBytes = 64 << 10
	maxHostCapacity     = 1 << 60
)

// NormalizeSpec returns a copy of spec with defaults applied, or an error that names what is invalid.
func NormalizeSpec(spec *gangpb.JobSpec) (*gangpb.JobSpec, error) {
	if size := proto.Size(spec); size > MaxSpecBytes {
		return nil, fmt.Errorf("its arguments, environment and other fields have %d bytes, above the limit of %d", size, MaxSpecBytes)
	}
	if err := validatePrograms(spec); err != nil {
		return nil, err
	}
	spec = proto.CloneOf(spec)
	spec.Name = cmp.Or(spec.GetName(), truncateText(path.Base(spec.GetPrograms()[0].GetPath()), MaxNameLength))
	spec.CpusPerRank = cmp.Or(spec.GetCpusPerRank(), DefaultCPUsPerRank)
	spec.MemoryBytesPerRank = cmp.Or(spec.GetMemoryBytesPerRank(), DefaultMemoryBytesPerRank)
	if spec.GetCheckpointInterval().AsDuration() == 0 {
		spec.CheckpointInterval = durationpb.New(DefaultCheckpointInterval)
	}
	if spec.GetTimeLimit().AsDuration() == 0 {
		spec.TimeLimit = nil
	}
	for _, program := range spec.GetPrograms() {
		if len(program.GetArguments()) == 0 {
			program.Arguments = []string{program.GetPath()}
		}
	}
	if err := cmp.Or(ValidateName("name", spec.GetName()), validateKind(spec), validateChain(spec), validateStartConditions(spec), validatePublication(spec), validateAmounts(spec), validateWarningSignal(spec), validateGuestStrings(spec)); err != nil {
		return nil, err
	}
	return spec, nil
}

// ValidateName checks the name of a job, a host or a user. The error begins with field.
func ValidateName(field, name string) error {
	if name == "" || len(name) > MaxNameLength {
		return fmt.Errorf("%s has %d bytes, expected 1 to %d", field, len(name), MaxNameLength)
	}
	if strings.ContainsFunc(name, unicode.IsControl) {
		return fmt.Errorf("%s %q contains a control character", field, name)
	}
	return nil
}

func validatePrograms(spec *gangpb.JobSpec) error {
	if len(spec.GetPrograms()) == 0 {
		return errors.New("it has no program")
	}
	for index, program := range spec.GetPrograms() {
		switch {
		case program.GetPath() == "":
			return fmt.Errorf("program %d has no path", index)
		case program.GetRankCount() == 0:
			return fmt.Errorf("program %q has rank_count 0, expected at least 1", program.GetPath())
		case containsNUL(program.GetPath()) || containsNUL(program.GetWorkingDirectory()) || slices.ContainsFunc(program.GetArguments(), containsNUL):
			return fmt.Errorf("program %q has a NUL byte in its path, working_directory or arguments", program.GetPath())
		}
	}
	return nil
}

func validateKind(spec *gangpb.JobSpec) error {
	switch spec.GetKind() {
	case gangpb.JobKind_JOB_KIND_MPI:
		if spec.GetHost() != "" {
			return fmt.Errorf("host is %q, but only a batch job can select its host", spec.GetHost())
		}
		if spec.GetRunsOnce() && len(spec.GetPrograms()) > 1 {
			return fmt.Errorf("it has --once and %d programs, expected one script; give the programs to mpirun in that script", len(spec.GetPrograms()))
		}
	case gangpb.JobKind_JOB_KIND_BATCH:
		if spec.CountRanks() != 1 {
			return fmt.Errorf("a batch job has %d ranks, expected 1", spec.CountRanks())
		}
	default:
		return fmt.Errorf("kind %d is unknown", spec.GetKind())
	}
	if spec.GetWorkingDirectory() == "" {
		return errors.New("it has no working_directory")
	}
	return nil
}

func validateChain(spec *gangpb.JobSpec) error {
	switch name := spec.GetName(); {
	case len(spec.GetAfter()) > MaxDependencyCount:
		return fmt.Errorf("it runs after %d jobs, above the limit of %d", len(spec.GetAfter()), MaxDependencyCount)
	case len(spec.GetAfter()) > 0 && spec.GetNoQueue():
		return errors.New("it has both after and no_queue, but it must wait for the jobs that it runs after")
	case len(spec.GetOutputIdentities()) > 0 && !path.IsAbs(spec.GetOutputDirectory()):
		return fmt.Errorf("output_directory %q is not an absolute path", spec.GetOutputDirectory())
	case spec.GetEnsemble() != nil && (strings.Contains(name, "/") || name == "." || name == ".."):
		return fmt.Errorf("name %q of a member of an ensemble is not a valid name for a directory", name)
	case spec.GetEnsemble() != nil:
		return cmp.Or(ValidateName("ensemble.id", spec.GetEnsemble().GetId()), ValidateName("ensemble.name", spec.GetEnsemble().GetName()))
	}
	return nil
}

// errAboveLimit marks a job that is valid in form but larger than any cluster takes.
var errAboveLimit = errors.New("above the limit")

func validateAmounts(spec *gangpb.JobSpec) error {
	for _, program := range spec.GetPrograms() {
		if limit := program.GetMemoryBytesPerRank(); limit != 0 && (limit < MinMemoryBytesPerRank || limit > spec.GetMemoryBytesPerRank()) {
			return fmt.Errorf("program %q has memory_bytes_per_rank %s, expected %s to the job's %s",
				program.GetPath(), humanize.IBytes(limit), humanize.IBytes(MinMemoryBytesPerRank), humanize.IBytes(spec.GetMemoryBytesPerRank()))
		}
	}
	interval, timeLimit := spec.GetCheckpointInterval().AsDuration(), spec.GetTimeLimit().AsDuration()
	switch memoryBytes := spec.GetMemoryBytesPerRank(); {
	case spec.CountRanks() > MaxRankCount:
		return fmt.Errorf("%d ranks are %w of %d", spec.CountRanks(), errAboveLimit, MaxRankCount)
	case spec.GetVMSize() > MaxRanksPerVM:
		return fmt.Errorf("ranks_per_vm %d is %w of %d", spec.GetRanksPerVm(), errAboveLimit, MaxRanksPerVM)
	case spec.GetCpusPerRank() > MaxCPUsPerRank:
		return fmt.Errorf("cpus_per_rank %d is %w of %d", spec.GetCpusPerRank(), errAboveLimit, MaxCPUsPerRank)
	case memoryBytes > MaxMemoryBytesPerRank:
		return fmt.Errorf("memory_bytes_per_rank %s is %w of %s", humanize.IBytes(memoryBytes), errAboveLimit, humanize.IBytes(MaxMemoryBytesPerRank))
	case memoryBytes < MinMemoryBytesPerRank:
		return fmt.Errorf("memory_bytes_per_rank %s is below the minimum of %s", humanize.IBytes(memoryBytes), humanize.IBytes(MinMemoryBytesPerRank))
	case interval < MinCheckpointInterval || interval > MaxDuration:
		return fmt.Errorf("checkpoint_interval is %v, expected %v to %v", interval, MinCheckpointInterval, MaxDuration)
	case spec.GetStallTimeout().AsDuration() != 0 && (spec.GetStallTimeout().AsDuration() < MinStallTimeout || spec.GetStallTimeout().AsDuration() > MaxDuration):
		return fmt.Errorf("stall_timeout is %v, expected %v to %v", spec.GetStallTimeout().AsDuration(), MinStallTimeout, MaxDuration)
	case timeLimit < 0 || timeLimit > MaxDuration:
		return fmt.Errorf("time_limit is %v, expected 0s to %v", timeLimit, MaxDuration)
	}
	return nil
}

func validateGuestStrings(spec *gangpb.JobSpec) error {
	for index, entry := range spec.GetEnvironment() {
		if strings.IndexByte(entry, '=') < 1 || containsNUL(entry) {
			return fmt.Errorf("environment entry %d does not have the form NAME=VALUE", index)
		}
	}
	if len(spec.GetMounts()) > MaxMountCount {
		return fmt.Errorf("it has %d mounts, above the limit of %d", len(spec.GetMounts()), MaxMountCount)
	}
	if err := validateRoots(spec); err != nil {
		return err
	}
	for _, entry := range spec.GetPathEntries() {
		if !path.IsAbs(entry.GetPath()) || containsNUL(entry.GetPath()+entry.GetSymlinkTarget()) {
			return fmt.Errorf("path entry %q is not an absolute path", entry.GetPath())
		}
	}
	for _, name := range slices.Concat(spec.GetUsedPaths(), spec.GetNamedPaths(), spec.GetSecretPaths(), []string{cmp.Or(spec.GetHomeDirectory(), "/")}) {
		if !path.IsAbs(name) || containsNUL(name) {
			return fmt.Errorf("host path %q is not an absolute path", name)
		}
	}
	for _, mount := range spec.GetMounts() {
		if !path.IsAbs(mount) || containsNUL(mount) {
			return fmt.Errorf("mount %q is not an absolute path", mount)
		}
		if err := pathname.CheckMountable(path.Clean(mount)); err != nil {
			return fmt.Errorf("mount %q: %w", mount, err)
		}
	}
	if directory := spec.GetWorkingDirectory(); directory != "" && (!path.IsAbs(directory) || containsNUL(directory)) {
		return fmt.Errorf("working_directory %q is not an absolute path", directory)
	}
	return nil
}

func containsNUL(text string) bool {
	return strings.ContainsRune(text, 0)
}

func validateDescription(description *gangpb.HostDescription) error {
	switch {
	case proto.Size(description) > maxDescriptionBytes:
		return fmt.Errorf("it has %d bytes, above the limit of %d", proto.Size(description), maxDescriptionBytes)
	case description.GetStoreId() == "" || description.GetInstanceId() == "" || description.GetAddress().GetControl() == "":
		return errors.New("store_id, instance_id and address.control are required")
	case max(description.GetReservedMemoryBytes(), description.GetStorageBytesPerSecond()) > maxHostCapacity:
		return fmt.Errorf("reserved_memory_bytes or storage_bytes_per_second is above the limit of %d", maxHostCapacity)
	}
	_, err := label.Normalize(description.GetLabels())
	return cmp.Or(ValidateName("name", description.GetName()), err)
}
