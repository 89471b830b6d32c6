package pki

import (
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"os"
	"slices"
	"sync"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/gang-cluster/gang/api/gangpb"
	"github.com/gang-cluster/gang/internal/base/atomicfile"
)

// revocationTable holds the revocations that a node knows of. It only grows.
type revocationTable struct {
	mu sync.Mutex
	// byHolder has the newest revocation of each holder, by CertificateHolder.Format.
	byHolder map[string]*gangpb.Revocation
	watchers map[*revocationWatcher]bool
}

type revocationWatcher struct {
	peer         Identity
	onRevocation func()
}

func (t *revocationTable) checkLocked(peer Identity) error {
	if len(t.byHolder) == 0 || peer.Role == RoleManager {
		return nil
	}
	holder := (&gangpb.CertificateHolder{IsHost: peer.Role == RoleAgent, Name: peer.Name}).Format()
	revocation := t.byHolder[holder]
	if revocation == nil || peer.IssueTimeNanoseconds > revocation.GetTime().AsTime().UnixNano() {
		return nil
	}
	return fmt.Errorf("the credentials of %s were revoked at %s", holder, revocation.GetTime().AsTime().Format(time.RFC3339))
}

// CheckRevocation returns an error if the certificate of peer is revoked.
func (c *Credentials) CheckRevocation(peer Identity) error {
	c.revocations.mu.Lock()
	defer c.revocations.mu.Unlock()
	return c.revocations.checkLocked(peer)
}

// WatchRevocation is CheckRevocation. If that succeeds, a later revocation of peer calls onRevocation
// in its own goroutine, unless stop was called before.
func (c *Credentials) WatchRevocation(peer Identity, onRevocation func()) (stop func(), err error) {
	t := &c.revocations
	t.mu.Lock()
	defer t.mu.Unlock()
	if err := t.checkLocked(peer); err != nil {
		return nil, err
	}
	if t.watchers == nil {
		t.watchers = map[*revocationWatcher]bool{}
	}
	watcher := &revocationWatcher{peer, onRevocation}
	t.watchers[watcher] = true
	return func() {
		t.mu.Lock()
		defer t.mu.Unlock()
		delete(t.watchers, watcher)
	}, nil
}

// Revoke adds to the known revocations, and reports whether any was new.
func (c *Credentials) Revoke(revocations ...*gangpb.Revocation) (isChanged bool) {
	t := &c.revocations
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.byHolder == nil {
		t.byHolder = map[string]*gangpb.Revocation{}
	}
	for _, revocation := range revocations {
		if holder := revocation.GetHolder().Format(); revocation.GetTime().AsTime().After(t.byHolder[holder].GetTime().AsTime()) {
			t.byHolder[holder], isChanged = revocation, true
		}
	}
	if !isChanged {
		return false
	}
	for watcher := range t.watchers {
		if t.checkLocked(watcher.peer) != nil {
			delete(t.watchers, watcher)
			go watcher.onRevocation()
		}
	}
	return true
}

// SaveRevocations writes the known revocations to path.
func (c *Credentials) SaveRevocations(path string) error {
	c.revocations.mu.Lock()
	list := &gangpb.RevocationList{Revocations: slices.Collect(maps.Values(c.revocations.byHolder))}
	c.revocations.mu.Unlock()
	contents, err := proto.Marshal(list)
	if err != nil {
		return fmt.Errorf("encode revocations: %w", err)
	}
	return atomicfile.Write(path, contents)
}

// LoadRevocations adds the revocations that SaveRevocations wrote, if path exists.
func (c *Credentials) LoadRevocations(path string) error {
	contents, err := os.ReadFile(path)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	list := &gangpb.RevocationList{}
	if err := proto.Unmarshal(contents, list); err != nil {
		return fmt.Errorf("decode revocations in %s: %w", path, err)
	}
	c.Revoke(list.GetRevocations()...)
	return nil
}
