package worker

import (
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"
	"google.golang.org/grpc"

	"github.com/gang-cluster/gang/api/gangpb"
	"github.com/gang-cluster/gang/internal/base/transport"
	"github.com/gang-cluster/gang/internal/protocol/stepfailure"
	"github.com/gang-cluster/gang/internal/protocol/workerpb"
	"github.com/gang-cluster/gang/internal/storage/hostfile"
	"github.com/gang-cluster/gang/internal/storage/sparse"
)

// retainHostFiles closes the host files that no rank's snapshot of the current cut refers to.
func (j *job) retainHostFiles(current *operation) {
	var used []*hostfile.File
	for _, series := range current.series {
		if user, found := series.images.snapshot.(HostFileUser); found {
			used = append(used, user.ListHostFiles()...)
		}
	}
	j.hostFiles.Retain(used)
}

// ListHostFiles implements workerpb.WorkerServer.
func (h *Host) ListHostFiles(ctx context.Context, target *gangpb.JobIncarnation) (*workerpb.HostFileList, error) {
	j, err := h.getJob(ctx, target)
	if err != nil {
		return nil, err
	}
	digests, err := j.hostFiles.ListRequiredCopies(ctx)
	if err != nil {
		return nil, err
	}
	list := &workerpb.HostFileList{}
	for _, digest := range digests {
		list.Digests = append(list.Digests, digest[:])
	}
	sizes, err := j.hostFiles.ListDataSets(ctx)
	for digest, size := range sizes {
		list.DataSets = append(list.DataSets, &workerpb.HostFileList_DataSet{Digest: digest[:], Size: size})
	}
	return list, err
}

// ReadHostFile implements workerpb.WorkerServer.
func (h *Host) ReadHostFile(request *workerpb.ReadHostFileRequest, stream grpc.ServerStreamingServer[gangpb.Chunk]) error {
	j, jobError := h.getJob(stream.Context(), request.Job)
	digest, digestError := hostfile.ParseDigest(request.Digest)
	if err := errors.Join(jobError, digestError); err != nil {
		return err
	}
	return j.hostFiles.ReadFile(stream.Context(), digest, transport.ChunkWriter{Stream: stream})
}

func (j *job) getIncarnation() *gangpb.JobIncarnation {
	return &gangpb.JobIncarnation{JobId: j.id, Incarnation: j.incarnation}
}

// newPeerSource returns a source of the host files that the job's ranks use on the host at address.
func (j *job) newPeerSource(address string) hostfile.Source {
	return func(ctx context.Context, digest hostfile.Digest, destination io.Writer) error {
		ctx, cancel := context.WithCancel(ctx)
		defer cancel()
		client, err := j.config.ConnectWorker(address)
		if err != nil {
			return err
		}
		stream, err := client.ReadHostFile(ctx, &workerpb.ReadHostFileRequest{Job: j.getIncarnation(), Digest: digest[:]})
		for err == nil {
			var chunk *gangpb.Chunk
			if chunk, err = stream.Recv(); err == nil {
				_, err = destination.Write(chunk.Data)
			}
		}
		if errors.Is(err, io.EOF) {
			return nil
		}
		return fmt.Errorf("read a host file from %s: %w", address, err)
	}
}

// newCheckpointSource returns a source of the host files in the checkpoint of description.
func (j *job) newCheckpointSource(description *gangpb.Job) hostfile.Source {
	return func(ctx context.Context, digest hostfile.Digest, destination io.Writer) error {
		image, err := OpenSavedImage(ctx, j.config.Store, description, description.Checkpoint.GetHostFiles())
		if err != nil {
			return err
		}
		defer image.Close()
		archive, err := hostfile.ReadArchive(ctx, image)
		if err != nil {
			return err
		}
		return archive.ReadFile(ctx, image, digest, destination)
	}
}

// archiver writes the image of the job's host files, on the coordinator's host.
type archiver struct {
	job    *job
	images *imageSeries
	// archive describes images.base.
	archive hostfile.Archive
	// restored describes the checkpoint from which the incarnation started, until the first save.
	restored *gangpb.Job
}

// inheritArchive makes the restored checkpoint's image the base. That waits for the first save, so
// that a restart reads the image only if it needs a file. Without it, the hosts send their files again.
func (a *archiver) inheritArchive(ctx context.Context) error {
	saved := a.restored.GetCheckpoint().GetHostFiles()
	if saved == nil {
		return nil
	}
	image, err := OpenSavedImage(ctx, a.job.config.Store, a.restored, saved)
	if err == nil {
		a.images.base = image // Not setBase, which would discard the snapshot that is being written.
		if err = a.images.fetchBase(ctx); err == nil {
			a.archive, err = hostfile.ReadArchive(ctx, image)
		}
		if err != nil {
			image.Close()
			a.images.base, a.images.baseIsLocal = nil, false
		}
	}
	if ctx.Err() != nil && err != nil {
		return ctx.Err()
	}
	if a.restored = nil; err != nil {
		a.job.logger.Warn("the host files are saved again", "error", err)
	}
	return nil
}

// listSources asks each host which files its ranks' snapshots require or, for a suspension, offer.
func (a *archiver) listSources(ctx context.Context, save *workerpb.Save) (map[hostfile.Digest]hostfile.Source, error) {
	var mu sync.Mutex
	available, sources := map[hostfile.Digest]hostfile.Source{}, map[hostfile.Digest]hostfile.Source{}
	var selected []hostfile.Digest
	dataSetSizes := map[hostfile.Digest]int64{}
	tasks, ctx := errgroup.WithContext(ctx)
	for host, address := range save.HostAddresses {
		tasks.Go(func() error {
			digests, sizes, err := a.listPeerFiles(ctx, address)
			if err != nil {
				return stepfailure.NewForHost(workerpb.Transient, host, fmt.Errorf("list the host files: %w", err))
			}
			mu.Lock()
			defer mu.Unlock()
			selected = append(selected, digests...)
			maps.Copy(dataSetSizes, sizes)
			for _, digest := range slices.AppendSeq(digests, maps.Keys(sizes)) {
				if available[digest] == nil || host == a.job.config.Name {
					available[digest] = a.job.newPeerSource(address)
				}
			}
			return nil
		})
	}
	if err := tasks.Wait(); err != nil {
		return nil, err
	}
	if save.KeepsDataSets {
		selected = append(selected, hostfile.SelectDataSets(dataSetSizes)...)
	}
	for _, digest := range selected {
		sources[digest] = available[digest]
	}
	return sources, nil
}

func (a *archiver) listPeerFiles(ctx context.Context, address string) (required []hostfile.Digest, dataSetSizes map[hostfile.Digest]int64, err error) {
	client, err := a.job.config.ConnectWorker(address)
	if err != nil {
		return nil, nil, err
	}
	list, err := client.ListHostFiles(ctx, a.job.getIncarnation())
	required, dataSetSizes = make([]hostfile.Digest, len(list.GetDigests())), map[hostfile.Digest]int64{}
	for index := 0; index < len(required) && err == nil; index++ {
		required[index], err = hostfile.ParseDigest(list.Digests[index])
	}
	for _, dataSet := range list.GetDataSets() {
		digest, parseError := hostfile.ParseDigest(dataSet.Digest)
		dataSetSizes[digest], err = dataSet.Size, errors.Join(err, parseError)
	}
	return required, dataSetSizes, err
}

// archiveSnapshot is the host files of a cut that every host in save.HostAddresses has captured.
type archiveSnapshot struct {
	archiver *archiver
	save     *workerpb.Save
	written  hostfile.Archive
}

func (s *archiveSnapshot) WriteTo(ctx context.Context, writer sparse.Writer) error {
	if err := s.archiver.inheritArchive(ctx); err != nil {
		return err
	}
	sources, err := s.archiver.listSources(ctx, s.save)
	if err == nil {
		s.written, err = s.archiver.archive.Update(ctx, writer, sources)
	}
	return err
}

func (s *archiveSnapshot) Accept(sparse.Reader) { s.archiver.archive = s.written }

func (s *archiveSnapshot) Discard() {}
