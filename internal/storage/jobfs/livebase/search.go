package livebase

import (
	"context"
	"encoding/binary"
	"path"
	"slices"
	"sync"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"

	"github.com/gang-cluster/gang/internal/base/pathname"
	"github.com/gang-cluster/gang/internal/storage/jobfs/jobfspb"
)

const (
	// maxSearchedEntryCount bounds the directory entries among which FindPaths searches, and the size of its cache.
	maxSearchedEntryCount = 1_000_000
	// maxEntryCountForMove is that bound for Search.IsMoved, because a file has more often been removed than renamed.
	maxEntryCountForMove = 100_000
	// listingLifetimeFactor is how many times longer the cache lasts than it took to fill.
	listingLifetimeFactor = 10
)

// listing is a directory's entries, without a call of stat for each.
type listing struct {
	device         uint64
	namesByInode   map[uint64][]string
	subdirectories []string
	entryCount     int
}

// listingCache keeps a job that overwrites many files with hard links from listing the same directories for each.
type listingCache struct {
	mu                sync.Mutex
	byPath            map[string]*listing
	entryCount        int
	startTime, expiry time.Time
}

// Search describes a regular file or a directory with LinkCount paths. TruePath is or was one of them.
type Search struct {
	TruePath  string
	Inode     uint64
	LinkCount int
	// IsMoved means that TruePath no longer leads to it. Such a search uses no earlier listing, unless AllowsCache is set.
	IsMoved, AllowsCache bool
	// BirthTime, if not 0, excludes a later file that has got the inode number.
	BirthTime int64
}

// NewMoveSearch returns the search for the new path of what reference has identified.
func NewMoveSearch(reference *jobfspb.BaseReference) Search {
	return Search{TruePath: string(reference.Path), Inode: reference.Inode, BirthTime: reference.BirthTime, LinkCount: 1, IsMoved: true}
}

func (r *Reader) hasBirthTime(truePath string, birthTime int64) bool {
	status, _ := r.statPath(truePath) // A path that cannot be examined is of no use.
	return status != nil && status.BirthTime == birthTime
}

// FindPaths returns those paths of a file that are below tops. It searches outward from search.TruePath, and skips other file systems and what the owner cannot list.
func (r *Reader) FindPaths(ctx context.Context, search Search, tops []string) ([]string, error) {
	truePath, maxEntryCount := search.TruePath, maxSearchedEntryCount
	if search.IsMoved {
		maxEntryCount = maxEntryCountForMove
	}
	var starts []string
	requestTime := time.Now()
	for directory := path.Dir(truePath); directory != "/"; directory = path.Dir(directory) {
		if slices.ContainsFunc(tops, func(top string) bool { return pathname.IsWithin(directory, top) }) {
			starts = append(starts, directory)
		}
	}
	return runAsOwner(ctx, r.threads, func() (truePaths []string, err error) {
		cache := &r.listings
		cache.mu.Lock()
		defer cache.mu.Unlock()
		if now := time.Now(); search.IsMoved && !search.AllowsCache && cache.startTime.Before(requestTime) || now.After(cache.expiry) || cache.entryCount >= 2*maxSearchedEntryCount {
			cache.byPath, cache.entryCount, cache.startTime, cache.expiry = map[string]*listing{}, 0, now, now
		}
		device, entryCount, isVisited := r.getListing(path.Dir(truePath)).device, 0, map[string]bool{}
		for _, start := range slices.Concat(starts, tops) {
			for pending := []string{start}; len(pending) > 0 && len(truePaths) < search.LinkCount && entryCount < maxEntryCount && ctx.Err() == nil; pending = pending[1:] {
				directory := pending[0]
				if isVisited[directory] {
					continue
				}
				isVisited[directory] = true
				if listed := r.getListing(directory); listed.device == device || device == 0 {
					entryCount += listed.entryCount
					pending = append(pending, listed.subdirectories...)
					for _, name := range listed.namesByInode[search.Inode] {
						if found := path.Join(directory, name); search.BirthTime == 0 || r.hasBirthTime(found, search.BirthTime) {
							truePaths = append(truePaths, found)
						}
					}
				}
			}
		}
		return truePaths, ctx.Err()
	}, nil)
}

// getListing returns an empty listing for a directory that cannot be read. The caller holds the lock of the cache.
func (r *Reader) getListing(directory string) *listing {
	cache := &r.listings
	if cache.byPath[directory] == nil {
		start, listed := time.Now(), r.readListing(directory)
		cache.byPath[directory], cache.entryCount = listed, cache.entryCount+listed.entryCount
		cache.expiry = cache.expiry.Add(listingLifetimeFactor * time.Since(start))
	}
	return cache.byPath[directory]
}

func (r *Reader) readListing(directory string) *listing {
	listed := &listing{namesByInode: map[uint64][]string{}}
	descriptor, err := r.openPath(directory, unix.O_RDONLY|unix.O_DIRECTORY)
	if err != nil {
		return listed
	}
	defer unix.Close(descriptor)
	var status unix.Stat_t
	if unix.Fstat(descriptor, &status) != nil {
		return listed
	}
	listed.device = status.Dev
	const lengthOffset, typeOffset, nameOffset = unsafe.Offsetof(unix.Dirent{}.Reclen), unsafe.Offsetof(unix.Dirent{}.Type), unsafe.Offsetof(unix.Dirent{}.Name)
	for buffer := make([]byte, 32<<10); listed.entryCount < maxSearchedEntryCount; {
		length, _ := unix.Getdents(descriptor, buffer)
		if length <= 0 {
			break
		}
		for records := buffer[:length]; len(records) > 0; records = records[binary.NativeEndian.Uint16(records[lengthOffset:]):] {
			inode, kind, name := binary.NativeEndian.Uint64(records), records[typeOffset], unix.ByteSliceToString(records[nameOffset:])
			if name == "." || name == ".." {
				continue
			}
			if listed.entryCount++; kind == unix.DT_DIR || kind == unix.DT_UNKNOWN {
				listed.subdirectories = append(listed.subdirectories, path.Join(directory, name))
			}
			listed.namesByInode[inode] = append(listed.namesByInode[inode], name)
		}
	}
	return listed
}
