package testcluster

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"
)

const (
	evidenceTimeout = 20 * time.Second
	// packageTimeoutMargin is the time before the end of `go test -timeout` at which a cluster reports its state.
	packageTimeoutMargin = 30 * time.Second
	// These bound what a failed test prints. Its evidence directory has everything.
	maxReportedJobCount, maxReportedLogLineCount = 3, 8
)

// reportBeforePackageTimeout covers the waits that have no deadline of their own. The panic at the timeout runs no cleanup.
func (c *Cluster) reportBeforePackageTimeout(t testing.TB) (stop func()) {
	test, isTest := t.(*testing.T)
	if !isTest {
		return func() {}
	}
	deadline, hasDeadline := test.Deadline()
	if !hasDeadline || time.Until(deadline) < packageTimeoutMargin {
		return func() {}
	}
	reported := make(chan struct{})
	timer := time.AfterFunc(time.Until(deadline)-packageTimeoutMargin, func() {
		defer close(reported)
		t.Logf("the package's timeout is in %v", packageTimeoutMargin)
		c.keepEvidence(t)
	})
	return func() {
		if !timer.Stop() {
			<-reported
		}
	}
}

// keepEvidence saves the jobs' states, the events and the nodes' logs, and prints the end of each.
func (c *Cluster) keepEvidence(t testing.TB) {
	directory, err := os.MkdirTemp("", "gang-failed-"+strings.ReplaceAll(t.Name(), "/", "-")+"-")
	if err != nil {
		t.Error(err)
		return
	}
	ctx, cancel := context.WithTimeout(context.Background(), evidenceTimeout)
	defer cancel()
	events, eventsErr := c.Run(ctx, "events")
	jobs := c.describeUnfinishedJobs(ctx)
	if hasWaitTimedOut.Load() {
		c.dumpGoroutines(ctx)
	}
	err = errors.Join(eventsErr, c.SaveLogs(directory),
		os.WriteFile(filepath.Join(directory, "events.txt"), []byte(events), 0o644), os.WriteFile(filepath.Join(directory, "jobs.txt"), []byte(jobs), 0o644))
	t.Logf("events and node logs are in %s (error: %v)\n%sthe last events:\n%s\n%s", directory, err, jobs, getLastLines(events, maxQuotedLineCount), c.quoteLogs())
}

func (c *Cluster) describeUnfinishedJobs(ctx context.Context) string {
	jobs, _ := c.ListJobs(ctx) // The events have the same error.
	jobs = slices.DeleteFunc(jobs, Status.HasEnded)
	var text strings.Builder
	for _, job := range jobs[:min(len(jobs), maxReportedJobCount)] {
		status, _ := c.Run(ctx, "status", job.ID)
		fmt.Fprintf(&text, "unfinished job:\n%s\n", getLastLines(status, maxQuotedLineCount))
	}
	return text.String()
}

func (c *Cluster) listLogPaths() []string {
	paths, _ := filepath.Glob(filepath.Join(c.Directory, "*", "node.log")) // The pattern is valid.
	return paths
}

func getLogNode(logPath string) string { return filepath.Base(filepath.Dir(logPath)) }

// dumpGoroutines ends each node with SIGQUIT, at which it writes its stacks to its log.
func (c *Cluster) dumpGoroutines(ctx context.Context) {
	for _, path := range c.listLogPaths() {
		_ = c.endNode(ctx, getLogNode(path), syscall.SIGQUIT) // It may be down or paused.
	}
}

// quoteLogs returns the last records of each node's log, without stacks.
func (c *Cluster) quoteLogs() string {
	var text strings.Builder
	for _, path := range c.listLogPaths() {
		contents, _ := os.ReadFile(path) // SaveLogs has the same error.
		records, _, _ := strings.Cut(string(contents), "SIGQUIT: quit")
		fmt.Fprintf(&text, "the log of %s:\n%s\n", getLogNode(path), getLastLines(records, maxReportedLogLineCount))
	}
	return text.String()
}
