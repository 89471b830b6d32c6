package guestenv

import (
	"slices"
	"sync"
	"time"

	"github.com/gang-cluster/gang/api/gangpb"
	"github.com/gang-cluster/gang/internal/base/pathname"
	"github.com/gang-cluster/gang/internal/runtime/vm/sandbox"
	"github.com/gang-cluster/gang/internal/storage/jobfs/livebase"
)

// NewBaseReader returns the reader of the job's live bases, which hides what its sandboxes do.
func NewBaseReader(job *gangpb.Job, hiddenPaths []string) *livebase.Reader {
	uid, spec := job.GetOwner().GetUid(), job.GetSpec()
	// It is first called on a thread with the owner's credentials. Other goroutines have the agent's.
	getHiddenSet := sync.OnceValue(func() *sandbox.HiddenSet {
		config, sets := sandbox.Config{HiddenPaths: hiddenPaths, MountedPaths: spec.GetMounts()}, make(chan *sandbox.HiddenSet)
		go func() {
			config.SecretPaths = slices.Concat(spec.GetSecretPaths(), listHomeSecrets(spec.FindHomeDirectory(), findNameEntry("passwd", uid)))
			sets <- sandbox.NewHiddenSet(config)
		}()
		set := <-sets
		set.AddConfig(config)
		return set
	})
	var mu sync.Mutex
	var listTime time.Time
	isHidden := func(truePath string) bool {
		set := getHiddenSet()
		mu.Lock()
		if time.Since(listTime) > nodePathsLifetime {
			var listing sync.WaitGroup
			listing.Go(func() { set.AddPaths(listNodePaths(time.Now().Add(-nodePathsLifetime))) })
			listing.Wait()
			listTime = time.Now()
		}
		mu.Unlock()
		return set.Contains(truePath)
	}
	config := BuildOwnerConfig(uid, job.GetOwner().GetGid())
	config.IsHidden = isHidden
	config.IsForeignPipe = func(truePath string) bool {
		isWithin := func(directory string) bool { return directory != "" && pathname.IsWithin(truePath, directory) }
		return isWithin(spec.FindHomeDirectory()) && !isWithin(spec.GetWorkingDirectory()) && !slices.ContainsFunc(spec.GetWrittenPaths(), isWithin)
	}
	return livebase.NewReader(config)
}

// BuildOwnerConfig returns the credentials with which a user's jobs read this host.
func BuildOwnerConfig(uid, gid uint32) livebase.Config {
	return livebase.Config{UID: uid, GID: gid, ListGroups: func() []uint32 { return listSupplementaryGroups(uid) }}
}
