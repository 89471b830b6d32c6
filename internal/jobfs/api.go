// Package jobfs implements the shared job directory.
package jobfs

import (
	"context"
	"errors"
	"io"
	"log/slog"
	"net"
	"strconv"

	"github.com/gang-cluster/gang/internal/sparse"
)

var errNotImplemented = errors.New("not implemented")

// ErrInputTooLarge reports an input directory that exceeds a limit.
var ErrInputTooLarge = errors.New("input directory is too large")

type PackOptions struct {
	Exclude    []string
	OnProgress func(bytes int64)
}

type Summary struct {
	WrittenFileCount int
	WrittenBytes     uint64
	RemovedCount     int
	Warnings         []string
}

func PackInput(ctx context.Context, directory string, w io.Writer, options PackOptions) error {
	return errNotImplemented
}
func ImportInput(ctx context.Context, r io.Reader, w sparse.Writer) error { return errNotImplemented }
func ExportChanges(ctx context.Context, image sparse.Reader, w io.Writer) error {
	return errNotImplemented
}
func ApplyChanges(ctx context.Context, r io.Reader, outputDirectory string) (Summary, error) {
	return Summary{}, errNotImplemented
}

type ServerConfig struct {
	Image            sparse.Reader
	ScratchDirectory string
	Logger           *slog.Logger
	OnFailure        func(error)
	OnFatal          func(error)
}
type Server struct{}
type Snapshot struct{}

func NewServer(ctx context.Context, config ServerConfig) (*Server, error) {
	return nil, errNotImplemented
}
func (s *Server) ServeConn(conn net.Conn)                                   {}
func (s *Server) Close()                                                    {}
func (s *Server) Snapshot() (*Snapshot, error)                              { return nil, errNotImplemented }
func (s *Snapshot) WriteTo(ctx context.Context, writer sparse.Writer) error { return errNotImplemented }
func (s *Snapshot) Accept(newImage sparse.Reader)                           {}
func (s *Snapshot) Discard()                                                {}

type ClientConfig struct {
	Dial           func(ctx context.Context) (net.Conn, error)
	CacheDirectory string
	Logger         *slog.Logger
	OnFailure      func(error)
}
type Client struct{}
type MountConfig struct {
	Rank     int
	Path     string
	UID, GID uint32
}
type Mount struct{}

func NewClient(config ClientConfig) *Client                { return &Client{} }
func (c *Client) Close()                                   {}
func (c *Client) Mount(config MountConfig) (*Mount, error) { return nil, errNotImplemented }
func (m *Mount) Flush(ctx context.Context) error           { return errNotImplemented }
func (m *Mount) Abandon()                                  {}
func (m *Mount) Unmount() error                            { return errNotImplemented }
func GetReopenPath(inode uint64) string                    { return ".gang-inode-" + strconv.FormatUint(inode, 10) }
