package health

import (
	"context"
	"errors"
	"io/fs"
	"maps"
	"os"
	"slices"
	"sync"
	"time"
)

const pathLookupInterval = time.Second

// PathWatcher looks up the mounts that the leader asks for. Each has its own goroutine, because a lookup may hang.
type PathWatcher struct {
	// OnChange is called when the result of GetPresence has a new value.
	OnChange func()

	mu       sync.Mutex
	cancels  map[string]context.CancelFunc
	presence map[string]bool
}

// Watch replaces the watched paths. Their lookups end with ctx.
func (w *PathWatcher) Watch(ctx context.Context, paths []string) {
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.cancels == nil {
		w.cancels, w.presence = map[string]context.CancelFunc{}, map[string]bool{}
	}
	for path, cancel := range w.cancels {
		if !slices.Contains(paths, path) {
			cancel()
			delete(w.cancels, path)
			delete(w.presence, path)
		}
	}
	for _, path := range paths {
		if w.cancels[path] == nil {
			pathCtx, cancel := context.WithCancel(ctx)
			w.cancels[path] = cancel
			go w.lookUpRepeatedly(pathCtx, path)
		}
	}
}

// GetPresence returns the value of gangpb.HostHealth.PathPresence.
func (w *PathWatcher) GetPresence() map[string]bool {
	w.mu.Lock()
	defer w.mu.Unlock()
	return maps.Clone(w.presence)
}

func (w *PathWatcher) lookUpRepeatedly(ctx context.Context, path string) {
	for ctx.Err() == nil {
		_, err := os.Stat(path)
		// Root may lack access to a directory of a network file system, which is then there.
		if w.record(ctx, path, err == nil || errors.Is(err, fs.ErrPermission)) {
			w.OnChange()
		}
		select {
		case <-ctx.Done():
		case <-time.After(pathLookupInterval):
		}
	}
}

func (w *PathWatcher) record(ctx context.Context, path string, isPresent bool) (hasChanged bool) {
	w.mu.Lock()
	defer w.mu.Unlock()
	if wasPresent, isKnown := w.presence[path]; ctx.Err() != nil || isKnown && wasPresent == isPresent {
		return false
	}
	w.presence[path] = isPresent
	return true
}
