package client

import (
	"context"
	"io"
	"sync"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/semaphore"
	"google.golang.org/protobuf/proto"

	"github.com/gang-cluster/gang/api/gangpb"
	"github.com/gang-cluster/gang/internal/storage/jobfs/transfer"
)

// sharedUploadCount is the number of shared inputs that are looked up or uploaded at a time.
const sharedUploadCount = 4

// uploadSharedInputs uploads those of inputs that the cluster does not have for this user. A job that
// names them must exist. onProgress receives the bytes of each part, from several goroutines.
func (c *Client) uploadSharedInputs(ctx context.Context, inputs []transfer.SharedInput, onProgress func(byteCount int)) error {
	uploads, ctx := errgroup.WithContext(ctx)
	uploads.SetLimit(sharedUploadCount)
	for _, input := range inputs {
		uploads.Go(func() error { return c.uploadSharedInput(ctx, input, onProgress) })
	}
	return uploads.Wait()
}

func (c *Client) uploadSharedInput(ctx context.Context, input transfer.SharedInput, onProgress func(byteCount int)) error {
	// Concurrent submissions with the same file take turns, and all but the first find it uploaded.
	permit := c.sharedUploads.getPermit(string(input.Digest))
	if err := permit.Acquire(ctx, 1); err != nil {
		return err
	}
	defer permit.Release(1)
	request := &gangpb.CreateJobRequest{Spec: &gangpb.JobSpec{Kind: gangpb.JobKind_JOB_KIND_SHARED_INPUT, SharedInputs: [][]byte{input.Digest}}}
	return repeatTransfer(ctx, func() error {
		response, err := c.CreateJob(ctx, request)
		if err != nil {
			return err
		}
		return c.uploadToAnyHost(ctx, response, func(w io.Writer) error { return input.Pack(ctx, w, onProgress) })
	})
}

// sharedUploads is what a client's submissions know about shared inputs. The zero value is ready.
type sharedUploads struct {
	transfer.SharedInputFinder

	mu      sync.Mutex
	permits map[string]*semaphore.Weighted
}

func (s *sharedUploads) getPermit(digest string) *semaphore.Weighted {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.permits == nil {
		s.permits = map[string]*semaphore.Weighted{}
	}
	if s.permits[digest] == nil {
		s.permits[digest] = semaphore.NewWeighted(1)
	}
	return s.permits[digest]
}

// addSharedInputs returns a copy of spec that names the large files of directory, and adds them to options.
func (c *Client) addSharedInputs(ctx context.Context, spec *gangpb.JobSpec, directory string, options *transfer.PackOptions) (_ *gangpb.JobSpec, err error) {
	if options.SharedInputs, err = c.sharedUploads.FindSharedInputs(ctx, directory, *options); err != nil {
		return nil, err
	}
	spec = proto.CloneOf(spec)
	spec.SharedInputs = nil
	for _, input := range options.SharedInputs {
		spec.SharedInputs = append(spec.SharedInputs, input.Digest)
	}
	return spec, nil
}

// uploadAllInputs uploads the shared inputs, and then calls uploadDirectory with options whose progress continues theirs.
func (c *Client) uploadAllInputs(ctx context.Context, options transfer.PackOptions, uploadDirectory func(transfer.PackOptions) error) error {
	var mu sync.Mutex
	var sharedBytes int64
	onProgress := options.OnProgress
	if onProgress == nil {
		onProgress = func(int64) {}
	}
	err := c.uploadSharedInputs(ctx, options.SharedInputs, func(byteCount int) {
		mu.Lock()
		defer mu.Unlock()
		sharedBytes += int64(byteCount)
		onProgress(sharedBytes)
	})
	if err != nil {
		return err
	}
	options.OnProgress = func(byteCount int64) { onProgress(sharedBytes + byteCount) }
	return uploadDirectory(options)
}
