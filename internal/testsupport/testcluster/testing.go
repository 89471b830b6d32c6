package testcluster

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"os/signal"
	"sync"
	"testing"
	"time"

	"golang.org/x/sys/unix"
)

// A killed agent is found at once, whatever the timeout. Only a test that pauses one needs a shorter one.
const testFailureTimeout = time.Minute

// binaryDirectory holds the binary that the tests of one package share. RunTests sets it.
var binaryDirectory string

var getTestBinary = sync.OnceValues(func() (string, error) {
	if path := os.Getenv("GANG_TEST_BINARY"); path != "" {
		return path, nil
	}
	if binaryDirectory == "" {
		return "", errors.New("TestMain must call testcluster.RunTests")
	}
	return BuildBinary(context.Background(), binaryDirectory)
})

// RunTests is the body of TestMain for a package that calls New: os.Exit(testcluster.RunTests(m)).
func RunTests(m *testing.M) int {
	var err error
	if binaryDirectory, err = os.MkdirTemp("", "gang-binary-"); err != nil {
		fmt.Fprintln(os.Stderr, err)
		return 1
	}
	defer os.RemoveAll(binaryDirectory)
	// Commands inherit the signals that nohup or a shell's & ignores, but not a handler.
	for _, number := range []os.Signal{unix.SIGHUP, unix.SIGINT} {
		if signal.Ignored(number) {
			signal.Notify(make(chan os.Signal, 1), number)
		}
	}
	exitCode := m.Run()
	if exitCode == 0 && hasWaitTimedOut.Load() {
		fmt.Fprintf(os.Stderr, "FAIL: a wait has taken more than %v, although its test has passed\n", getWaitTimeout())
		return 1
	}
	return exitCode
}

// GetTestBinary returns the executable that New uses by default.
func GetTestBinary(t testing.TB) string { return Must(getTestBinary())(t) }

// GetSharedDirectory returns a temporary directory that lasts until RunTests returns.
func GetSharedDirectory() string { return binaryDirectory }

// New starts a cluster that stops when the test ends, or skips the test under -short or if the
// user lacks privileges. The binary is $GANG_TEST_BINARY, or else built once. A failed test keeps
// the events and node logs, and prints their ends. No host may fail unless the test signals a node.
func New(t testing.TB, options Options) *Cluster {
	t.Helper()
	if testing.Short() {
		t.Skip("-short skips tests that start a cluster")
	}
	if err := unix.Access("/dev/fuse", unix.R_OK|unix.W_OK); err != nil && os.Geteuid() != 0 {
		t.Skipf("a cluster needs root, or access to /dev/fuse: %v", err)
	}
	if options.Binary == "" {
		options.Binary, options.FailureTimeout = Must(getTestBinary())(t), cmp.Or(options.FailureTimeout, testFailureTimeout)
		options.EvictionTimeout = cmp.Or(options.EvictionTimeout, options.FailureTimeout)
	}
	options.Directory = cmp.Or(options.Directory, t.TempDir())
	c, err := Up(t.Context(), options)
	if err != nil {
		(&Cluster{Options: options}).keepEvidence(t)
		t.Fatal(err)
	}
	c.forbidsHostFailures.Store(options.FailureTimeout == testFailureTimeout)
	stopReport := c.reportBeforePackageTimeout(t)
	t.Cleanup(func() {
		if stopReport(); t.Failed() {
			c.keepEvidence(t)
		}
		if err := c.Down(); err != nil {
			t.Error(err)
		}
	})
	return c
}

// Must fails the test if err is set, and otherwise returns value: Must(c.ListHosts(ctx))(t).
func Must[T any](value T, err error) func(testing.TB) T {
	return func(t testing.TB) T {
		t.Helper()
		MustSucceed(t, err)
		return value
	}
}

// MustSucceed fails the test if err is set.
func MustSucceed(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}
