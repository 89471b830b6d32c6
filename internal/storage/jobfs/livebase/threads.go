package livebase

import (
	"context"
	"fmt"
	"os"
	"sync"
	"time"

	"golang.org/x/sys/unix"

	"github.com/gang-cluster/gang/internal/base/idmap"
	"github.com/gang-cluster/gang/internal/base/osthread"
)

const (
	// maxThreadCount bounds the threads that a stalled file system blocks for one Reader.
	maxThreadCount    = 16
	threadIdleTimeout = 200 * time.Millisecond
)

// threadPool has threads with the file system credentials of a job's owner, and without capabilities.
type threadPool struct {
	uid, gid   uint32
	listGroups func() []uint32
	// tasks is received from by the idle threads. A task gets the error of assumeCredentials.
	tasks chan func(error)
	// slots has an element for each thread.
	slots chan struct{}
}

func newThreadPool(config Config) *threadPool {
	pool := &threadPool{uid: config.UID, gid: config.GID, listGroups: func() []uint32 { return nil }, tasks: make(chan func(error)), slots: make(chan struct{}, maxThreadCount)}
	if config.ListGroups != nil {
		pool.listGroups = sync.OnceValue(config.ListGroups)
	}
	return pool
}

// runAsOwner runs task on a thread of pool. discard, unless it is nil, releases a result that arrives after the end of ctx.
func runAsOwner[T any](ctx context.Context, pool *threadPool, task func() (T, error), discard func(T)) (value T, err error) {
	type outcome struct {
		value T
		err   error
	}
	outcomes := make(chan outcome)
	run := func(err error) {
		result := outcome{err: err}
		if err == nil {
			result.value, result.err = task()
		}
		select {
		case outcomes <- result:
		case <-ctx.Done():
			if result.err == nil && discard != nil {
				discard(result.value)
			}
		}
	}
	if err := pool.submitTask(ctx, run); err != nil {
		return value, err
	}
	select {
	case result := <-outcomes:
		return result.value, result.err
	case <-ctx.Done():
		return value, context.Cause(ctx)
	}
}

func (p *threadPool) submitTask(ctx context.Context, task func(error)) error {
	select {
	case p.tasks <- task:
		return nil
	default:
	}
	select {
	case p.tasks <- task:
	case p.slots <- struct{}{}:
		osthread.StartDisposableThread(func() { p.runTasks(task) })
	case <-ctx.Done():
		return context.Cause(ctx)
	}
	return nil
}

func (p *threadPool) runTasks(task func(error)) {
	defer func() { <-p.slots }()
	err := p.assumeCredentials()
	for timer := time.NewTimer(threadIdleTimeout); ; {
		task(err)
		timer.Reset(threadIdleTimeout)
		select {
		case task = <-p.tasks:
		case <-timer.C:
			return
		}
	}
}

var readGroupRanges = sync.OnceValues(idmap.ReadGroupRanges)

// HasOneIdentity reports whether every job has this process's credentials, as in a user namespace with one ID.
func HasOneIdentity() bool {
	ranges, _ := readGroupRanges() // assumeCredentials reports the error.
	return len(ranges) == 1 && ranges[0].Count == 1 || os.Geteuid() != 0
}

// assumeCredentials changes the calling thread alone.
func (p *threadPool) assumeCredentials() error {
	ranges, err := readGroupRanges()
	if err != nil {
		return err
	}
	if !HasOneIdentity() {
		var groups []int
		for _, group := range p.listGroups() {
			if ranges.Contains(group) {
				groups = append(groups, int(group))
			}
		}
		if err := unix.Setgroups(groups); err != nil {
			return fmt.Errorf("set the groups %v: %w", groups, err)
		}
		// Neither call reports a failure, but each returns the previous ID.
		_, _ = unix.Setfsgid(int(p.gid)), unix.Setfsuid(int(p.uid))
		gid, _ := unix.SetfsgidRetGid(int(p.gid))
		uid, _ := unix.SetfsuidRetUid(int(p.uid))
		if uint32(uid) != p.uid || uint32(gid) != p.gid {
			return fmt.Errorf("the thread has the file system IDs %d:%d, expected %d:%d", uid, gid, p.uid, p.gid)
		}
	}
	var none [2]unix.CapUserData
	return unix.Capset(&unix.CapUserHeader{Version: unix.LINUX_CAPABILITY_VERSION_3}, &none[0])
}
