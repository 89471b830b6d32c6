package guestenv

import (
	"context"
	"fmt"
	"os/exec"
	"strings"
	"sync"
	"time"
)

const (
	nameLookupTimeout = 2 * time.Second
	nameCacheLifetime = 10 * time.Minute
)

type nameKey struct {
	database string
	id       uint32
}

type nameEntry struct {
	line       string
	lookupTime time.Time
}

// nameCache keeps a slow directory service from delaying every start and restore.
var nameCache = struct {
	sync.Mutex
	entries map[nameKey]nameEntry
}{entries: map[nameKey]nameEntry{}}

// findNameEntry returns the line of id in the host's database "passwd" or "group", or "". A guest
// cannot reach LDAP or SSSD, and this program has no C library, so getent does the lookup.
func findNameEntry(database string, id uint32) string {
	nameCache.Lock()
	defer nameCache.Unlock()
	key := nameKey{database, id}
	entry := nameCache.entries[key]
	if time.Since(entry.lookupTime) < nameCacheLifetime {
		return entry.line
	}
	ctx, cancel := context.WithTimeout(context.Background(), nameLookupTimeout)
	defer cancel()
	// After a failure, the previous line stays valid.
	output, err := exec.CommandContext(ctx, "getent", database, fmt.Sprint(id)).Output()
	line, _, _ := strings.Cut(string(output), "\n")
	if fields := strings.Split(line, ":"); err == nil && len(fields) > 3 {
		fields[1] = "x" // NIS returns the password's hash.
		entry.line = strings.Join(fields, ":")
	}
	entry.lookupTime = time.Now()
	nameCache.entries[key] = entry
	return entry.line
}
