package machine

import (
	"errors"
	"fmt"
	"os"
	"os/exec"
	"slices"
	"strings"

	"golang.org/x/sys/unix"

	"github.com/gang-cluster/gang/internal/vm/sandbox"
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
		{"seccomp notification", true, func() error { return checkKernel(5, 19, "SECCOMP_FILTER_FLAG_WAIT_KILLABLE_RECV") }},
		{"dirty page tracking", false, func() error { return checkKernel(6, 7, "PAGEMAP_SCAN") }},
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

func checkKernel(major, minor int, feature string) error {
	var name unix.Utsname
	if err := unix.Uname(&name); err != nil {
		return err
	}
	release := unix.ByteSliceToString(name.Release[:])
	version := make([]int, 2)
	if _, err := fmt.Sscanf(release, "%d.%d", &version[0], &version[1]); err != nil {
		return fmt.Errorf("parse kernel release %q: %w", release, err)
	}
	if slices.Compare(version, []int{major, minor}) < 0 {
		return fmt.Errorf("%s needs Linux %d.%d, and this is %s", feature, major, minor, release)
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
