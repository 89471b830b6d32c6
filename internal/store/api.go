// Package store keeps images on the local disk and replicates them to other hosts.
package store

import (
	"context"
	"errors"
	"log/slog"
	"net"

	"github.com/gang-cluster/gang/internal/sparse"
)

var (
	// ErrLost reports that every source answered and none has an intact copy of a block.
	ErrLost = errors.New("no intact copy exists")
	// ErrUnavailable reports that a host which may have an intact copy did not answer.
	ErrUnavailable = errors.New("store is unavailable")
	// ErrStale reports a generation below the job's floor.
	ErrStale = errors.New("generation is stale")
	// ErrDiskFull reports that the disk has no space left.
	ErrDiskFull = errors.New("disk is full")
)

// Reference names an image.
type Reference []byte

// Generation orders the pins of one job.
type Generation struct{ Incarnation, Operation uint64 }

// Config configures a Store.
type Config struct {
	Directory       string
	Dial            func(ctx context.Context, address string) (net.Conn, error)
	Logger          *slog.Logger
	OnDamage        func(jobID string, reference Reference)
	RunInBackground func(func())
}

// WriterOptions configures a Writer.
type WriterOptions struct{ StreamTo string }

type (
	Store  struct{}
	Writer struct{}
	Image  struct{}
)

var errNotImplemented = errors.ErrUnsupported

func Open(Config) (*Store, error)                      { return nil, errNotImplemented }
func (*Store) Close() error                            { return nil }
func (*Store) GetID() string                           { return "" }
func (*Store) Serve(net.Listener) error                { return errNotImplemented }
func (*Store) GetUsage() (usedBytes, freeBytes uint64) { return 0, 0 }
func (*Store) ListJobs() []string                      { return nil }
func (*Store) NewWriter(context.Context, string, *Image, WriterOptions) (*Writer, error) {
	return nil, errNotImplemented
}
func (*Store) OpenImage(context.Context, string, Reference, []string) (*Image, error) {
	return nil, errNotImplemented
}
func (*Store) Release(string, Generation) error               { return errNotImplemented }
func (*Store) RemoveJob(string) error                         { return errNotImplemented }
func (*Writer) WriteAt(context.Context, []byte, uint64) error { return errNotImplemented }
func (*Writer) Clear(context.Context, sparse.Extent) error    { return errNotImplemented }
func (*Writer) Finish(context.Context) (*Image, error)        { return nil, errNotImplemented }
func (*Writer) Abort()                                        {}
func (*Writer) GetStoredBytes() uint64                        { return 0 }
func (*Image) ReadAt(context.Context, []byte, uint64) error   { return errNotImplemented }
func (*Image) ListExtents(context.Context, sparse.Extent) ([]sparse.Extent, error) {
	return nil, errNotImplemented
}
func (*Image) Fetch(context.Context) error { return errNotImplemented }
func (*Image) GetReference() Reference     { return nil }
func (*Image) GetSizeBytes() uint64        { return 0 }
func (*Image) ListChanges(context.Context, *Image) ([]sparse.Extent, error) {
	return nil, errNotImplemented
}
func (*Image) Close()                                {}
func (*Image) Pin(context.Context, Generation) error { return errNotImplemented }
func (*Image) Replicate(context.Context, string, Generation) (string, error) {
	return "", errNotImplemented
}
