package machine

import (
	"errors"
	"fmt"
	"os"
	"os/exec"
	"strings"

	"golang.org/x/sys/unix"

	"github.com/gang-cluster/gang/internal/runtime/vm/memory"
	"github.com/gang-cluster/gang/internal/runtime/vm/sandbox"
)

// minDescriptorLimit lets one host run 256 ranks with a few dozen streams each.
const minDescriptorLimit = 16384

// Check is one feature that an agent uses.
type Check struct {
	Name string
	// IsRequired is false for a feature whose absence only costs speed or scale.
	IsRequired bool
	// Run returns an error that names what is missing.
	Run func() error
}

// ListChecks returns the checks for an agent that the calling user would start.
func ListChecks() []Check {
	checks := []Check{
		{"FUSE", true, checkFUSE},
		{"sandbox", true, func() error { return errors.Join(sandbox.CheckSupport()...) }},
		{"memory access", true, memory.CheckForcedAccess},
		{"dirty page tracking", false, memory.CheckDirtyTracking},
		{"descriptor limit", false, checkDescriptorLimit},
	}
	if !IsPrivileged() {
		checks = append(checks, Check{"nsenter", true, checkNsenter})
	}
	return checks
}

// CheckRequirements returns an error that names every required feature that is missing.
func CheckRequirements() error {
	var failures []string
	for _, check := range ListChecks() {
		if !check.IsRequired {
			continue
		}
		if err := check.Run(); err != nil {
			failures = append(failures, fmt.Sprintf("\n  %s: %v", check.Name, err))
		}
	}
	if len(failures) > 0 {
		return errors.New("this system cannot run an agent:" + strings.Join(failures, ""))
	}
	return nil
}

func checkFUSE() error {
	if err := unix.Access("/dev/fuse", unix.R_OK|unix.W_OK); err != nil {
		return fmt.Errorf("job directories need read and write access to /dev/fuse, which user %d lacks (%w); run as root, or have root grant it", os.Getuid(), err)
	}
	return nil
}

func checkNsenter() error {
	if _, err := exec.LookPath("nsenter"); err != nil {
		return fmt.Errorf("an unprivileged cluster needs nsenter from util-linux: %w", err)
	}
	return nil
}

func checkDescriptorLimit() error {
	var limit unix.Rlimit
	if err := unix.Getrlimit(unix.RLIMIT_NOFILE, &limit); err != nil {
		return err
	}
	if limit.Max < minDescriptorLimit {
		return fmt.Errorf("the hard limit is %d descriptors, expected at least %d for large jobs", limit.Max, minDescriptorLimit)
	}
	return nil
}
