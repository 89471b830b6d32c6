package sandbox

import (
	"cmp"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"

	"golang.org/x/sys/unix"
)

const (
	defaultSearchPath = "/usr/local/bin:/usr/bin:/bin"
	shellPath         = "/bin/sh"
)

// reservedDescriptorCount separates a guest's soft RLIMIT_NOFILE from the hard one, so that a process
// that has exhausted its descriptors leaves some for its restorer.
const reservedDescriptorCount = 4

func (s *spawnRequest) isMember() bool { return !s.IsRestorer && !s.IsMain }

// spawn starts a guest process, whose descriptor spawn.Descriptors[i] is files[i].
func (p *initProcess) spawn(spawn *spawnRequest, files []*os.File) error {
	if spawn.Clocks != nil {
		if err := p.clocks.create(*spawn.Clocks); err != nil {
			return err
		}
	}
	spawn.WorkingDirectory = cmp.Or(spawn.WorkingDirectory, p.workingDirectory, "/")
	path, err := spawn.findProgram()
	if err != nil {
		return err
	}
	var program childProgram
	defer program.release()
	descriptorLimit := controlDescriptor
	if count := len(spawn.Descriptors); count > 0 {
		descriptorLimit = max(descriptorLimit, spawn.Descriptors[count-1]+1)
	}
	if err := moveFilesAbove(files, descriptorLimit); err != nil {
		return err
	}
	addDescriptorSteps(&program, spawn.Descriptors, files)
	addAttributeSteps(&program, spawn)
	if err := addExecutionSteps(&program, spawn, path); err != nil {
		return fmt.Errorf("%w %s: an argument or variable contains a NUL byte", ErrCannotExecute, path)
	}
	if err := program.start(spawn.GuestPID, descriptorLimit); errors.Is(err, unix.ENOEXEC) && isShellScript(spawn.resolvePath(path)) {
		spawn.Path, spawn.Arguments = shellPath, append([]string{shellPath, path}, spawn.Arguments[1:]...) // as execvp does
		return p.spawn(spawn, files)
	} else if err != nil {
		return spawn.explainFailure(path, err)
	}
	p.ending.isRestoring = spawn.IsRestorer
	if spawn.isMember() {
		p.isMember[spawn.GuestPID] = true
	}
	if spawn.IsRestorer || spawn.isMember() {
		return convertTrapToGroupStop(spawn.GuestPID)
	}
	return nil
}

func (s *spawnRequest) resolvePath(path string) string {
	if filepath.IsAbs(path) {
		return path
	}
	return s.WorkingDirectory + "/" + path
}

func (s *spawnRequest) findProgram() (string, error) {
	if strings.Contains(s.Path, "/") {
		return s.Path, nil
	}
	searchPath := defaultSearchPath
	for _, variable := range s.Environment {
		if value, found := strings.CutPrefix(variable, "PATH="); found {
			searchPath = value
		}
	}
	for _, directory := range filepath.SplitList(searchPath) {
		path := filepath.Join(directory, s.Path)
		if info, err := os.Stat(s.resolvePath(path)); err == nil && info.Mode().IsRegular() && info.Mode()&0o111 != 0 {
			return path, nil
		}
	}
	return "", fmt.Errorf("%w %q: not found in PATH=%s", ErrCannotExecute, s.Path, searchPath)
}

// moveFilesAbove renumbers files, so that installing one below descriptorLimit replaces no other.
func moveFilesAbove(files []*os.File, descriptorLimit int) error {
	for index, file := range files {
		descriptor, err := unix.FcntlInt(file.Fd(), unix.F_DUPFD_CLOEXEC, descriptorLimit)
		if err != nil {
			return fmt.Errorf("duplicate file to descriptor %d or higher: %w", descriptorLimit, err)
		}
		file.Close()
		files[index] = os.NewFile(uintptr(descriptor), file.Name())
	}
	return nil
}

// addDescriptorSteps installs files at targets. Every other descriptor is closed by execve.
func addDescriptorSteps(program *childProgram, targets []int, files []*os.File) {
	program.addStep("close standard descriptors", unix.SYS_CLOSE_RANGE, 0, 2, unix.CLOSE_RANGE_CLOEXEC)
	for index, file := range files {
		program.addStep(fmt.Sprintf("install descriptor %d", targets[index]), unix.SYS_DUP3, file.Fd(), uintptr(targets[index]), 0)
	}
}

func addAttributeSteps(program *childProgram, spawn *spawnRequest) {
	defaultAction := pin(program, &signalAction{})
	for _, number := range listCatchableSignals() {
		program.addStep("reset signal action", unix.SYS_RT_SIGACTION, uintptr(number), defaultAction, 0, signalSetSize)
	}
	program.addStep("reset signal mask", unix.SYS_RT_SIGPROCMASK, unix.SIG_SETMASK, pin(program, new(uint64)), 0, signalSetSize)
	if spawn.IsMain || spawn.isMember() {
		program.addStep("create session", unix.SYS_SETSID)
	}
	if spawn.Umask != nil {
		program.addStep("set umask", unix.SYS_UMASK, uintptr(*spawn.Umask))
	}
	if spawn.StackLimitBytes > 0 {
		addLimitStep(program, "set stack limit", unix.RLIMIT_STACK, spawn.StackLimitBytes)
	}
	addLimitStep(program, "set core file limit", unix.RLIMIT_CORE, spawn.CoreLimitBytes)
	var descriptorLimit unix.Rlimit
	if unix.Getrlimit(unix.RLIMIT_NOFILE, &descriptorLimit) == nil {
		addLimitStep(program, "set descriptor limit", unix.RLIMIT_NOFILE, descriptorLimit.Max-reservedDescriptorCount)
	}
	var capabilities uint64
	if spawn.IsRestorer {
		capabilities = restorerCapabilities
	}
	if spawn.IsRestorer || spawn.isMember() {
		program.addStep("request tracing", unix.SYS_PTRACE, unix.PTRACE_TRACEME, 0, 0, TranslatedCallMark) // The mark avoids a notification.
	}
	// The ambient set, which execve keeps, shrinks with the permitted and inheritable sets.
	low, high := uint32(capabilities), uint32(capabilities>>32)
	program.addStep("set capabilities", unix.SYS_CAPSET,
		pin(program, &unix.CapUserHeader{Version: unix.LINUX_CAPABILITY_VERSION_3}),
		pin(program, &[2]unix.CapUserData{
			{Effective: low, Permitted: low, Inheritable: low},
			{Effective: high, Permitted: high, Inheritable: high},
		}))
}

// addLimitStep sets the soft limit of resource, up to its hard limit.
func addLimitStep(program *childProgram, description string, resource int, softLimit uint64) {
	var limit unix.Rlimit
	if unix.Getrlimit(resource, &limit) == nil {
		limit.Cur = min(softLimit, limit.Max)
		program.addStep(description, unix.SYS_SETRLIMIT, uintptr(resource), pin(program, &limit))
	}
}

func addExecutionSteps(program *childProgram, spawn *spawnRequest, path string) error {
	if len(spawn.Arguments) == 0 {
		spawn.Arguments = []string{spawn.Path}
	}
	paths, pathError := syscall.SlicePtrFromStrings([]string{spawn.WorkingDirectory, path})
	arguments, argumentError := syscall.SlicePtrFromStrings(spawn.Arguments)
	environment, environmentError := syscall.SlicePtrFromStrings(spawn.Environment)
	if err := errors.Join(pathError, argumentError, environmentError); err != nil {
		return err
	}
	program.addStep("enter working directory "+spawn.WorkingDirectory, unix.SYS_CHDIR, pin(program, paths[0]))
	program.addStep("execute "+path, unix.SYS_EXECVE, pin(program, paths[1]), pin(program, &arguments[0]), pin(program, &environment[0]))
	return nil
}

// explainFailure names the cause of a failed execve, whose ENOENT is ambiguous.
func (s *spawnRequest) explainFailure(path string, err error) error {
	var failure *stepError
	if !errors.As(err, &failure) {
		return err
	}
	// Any other errno of chdir comes from a failed file system, and another host may succeed.
	if failure.step.number == unix.SYS_CHDIR && slices.Contains([]unix.Errno{unix.ENOENT, unix.ENOTDIR, unix.EACCES, unix.ELOOP, unix.ENAMETOOLONG}, failure.errno) && !s.IsRestorer {
		return fmt.Errorf("%w %s: working directory %s: %w", ErrCannotExecute, path, s.WorkingDirectory, failure.errno)
	}
	if failure.step.number != unix.SYS_EXECVE {
		return err
	}
	if _, err := os.Stat(s.resolvePath(path)); err != nil || failure.errno != unix.ENOENT {
		return fmt.Errorf("%w %s: %w", ErrCannotExecute, path, failure.errno)
	}
	if interpreter := readScriptInterpreter(s.resolvePath(path)); interpreter != "" {
		return fmt.Errorf("%w %s: its interpreter %q does not exist", ErrCannotExecute, path, interpreter)
	}
	return fmt.Errorf("%w %s: its ELF interpreter does not exist", ErrCannotExecute, path)
}

// readHeader returns the first bytes of a file, or "" if it cannot be read.
func readHeader(path string) string {
	file, err := os.Open(path)
	if err != nil {
		return ""
	}
	defer file.Close()
	header := make([]byte, 256)
	length, _ := file.Read(header)
	return string(header[:length])
}

// isShellScript reports whether path is a text file that names no interpreter.
func isShellScript(path string) bool {
	header := readHeader(path)
	return header != "" && !strings.HasPrefix(header, "#!") && !strings.Contains(header, "\x00")
}

// readScriptInterpreter returns the path after "#!", or "" if path is not a readable script.
func readScriptInterpreter(path string) string {
	line, isScript := strings.CutPrefix(readHeader(path), "#!")
	fields := strings.FieldsFunc(line, func(r rune) bool { return r == ' ' || r == '\t' || r == '\n' })
	if !isScript || len(fields) == 0 {
		return ""
	}
	return fields[0]
}

// convertTrapToGroupStop detaches from a child at the trap that follows its execve, and leaves it
// stopped by SIGSTOP.
func convertTrapToGroupStop(pid int) error {
	if err := waitForStop(pid, unix.SIGTRAP); err != nil {
		return err
	}
	if _, _, errno := unix.RawSyscall6(unix.SYS_PTRACE, unix.PTRACE_DETACH, uintptr(pid), 0, uintptr(unix.SIGSTOP), 0, 0); errno != 0 {
		return fmt.Errorf("detach from guest PID %d: %w", pid, errno)
	}
	return waitForStop(pid, unix.SIGSTOP)
}

func waitForStop(pid int, expected syscall.Signal) error {
	status, err := waitForChild(pid)
	if err == nil && status.StopSignal() != expected {
		return fmt.Errorf("guest PID %d has wait status %#x, expected a stop by signal %d", pid, status, expected)
	}
	return err
}
