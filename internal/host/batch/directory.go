package batch

import (
	"bytes"
	"context"
	"errors"
	"net"
	"os"
	"path/filepath"

	"github.com/gang-cluster/gang/internal/host/guestenv"
	"github.com/gang-cluster/gang/internal/host/worker"
	"github.com/gang-cluster/gang/internal/storage/diskspace"
	"github.com/gang-cluster/gang/internal/storage/jobfs"
	"github.com/gang-cluster/gang/internal/storage/jobfs/transfer"
	"github.com/gang-cluster/gang/internal/storage/sparse"
	"github.com/gang-cluster/gang/internal/storage/store"
)

// jobDirectory is a batch job's copy of its input, with its server and its only mount on this host.
type jobDirectory struct {
	job          *job
	input        *store.Image
	sharedInputs worker.SharedInputs
	server       *jobfs.Server
	volume       *jobfs.Volume
	client       *jobfs.Client
	mount        *jobfs.Mount
	// scratchPath contains mountPath.
	scratchPath, mountPath string
}

// openDirectory mounts the job's input. Even after an error, the caller closes the result.
func (j *job) openDirectory() (d *jobDirectory, err error) {
	d = &jobDirectory{job: j, scratchPath: filepath.Join(j.config.ScratchDirectory, j.description.Id)}
	d.mountPath = filepath.Join(d.scratchPath, "job")
	if err := os.MkdirAll(d.mountPath, 0o700); err != nil {
		return d, err
	}
	if d.input, err = j.openInput(d.mountPath); err != nil {
		return d, err
	}
	d.sharedInputs = worker.NewSharedInputs(j.config.Store, j.description)
	if err := d.sharedInputs.Fetch(j.ctx); err != nil {
		return d, err
	}
	guard := diskspace.NewGuard(d.scratchPath, diskspace.Batch)
	// A refusal would stop the directory, and lose what the job has written so far.
	admitWrite := func(byteCount int, getUnsavedBytes func() uint64) error {
		j.admitIO(byteCount)
		if err := guard(byteCount, getUnsavedBytes); err != nil {
			j.kill(err)
		}
		return nil
	}
	base := guestenv.NewBaseReader(j.description, j.config.HiddenPaths)
	d.server, err = jobfs.NewServer(j.ctx, jobfs.ServerConfig{
		Image: d.input, SharedInputs: d.sharedInputs.ListReaders(),
		Base: base, ReadLaterOutput: worker.GetLaterOutputReader(j.ctx, j.config.Store, j.description), UnlistedPaths: worker.ListUnlistedPaths(j.description.Spec),
		ScratchDirectory: d.scratchPath, AdmitWrite: admitWrite, Logger: j.config.Logger, OnFailure: j.cancelDirectory, OnFatal: j.cancelDirectory,
	})
	if err != nil {
		return d, err
	}
	if j.log != nil {
		j.log.CopyToFiles(d.server, j.description.Spec.GetLogFiles())
	}
	d.volume = jobfs.NewVolume(jobfs.VolumeConfig{ScratchDirectory: d.scratchPath, AdmitWrite: admitWrite, OnFailure: j.cancelDirectory, OnFatal: j.cancelDirectory})
	d.client = jobfs.NewClient(jobfs.ClientConfig{
		Dial: d.dialServer, Volume: d.volume, CacheDirectory: d.scratchPath, Logger: j.config.Logger, OnFailure: j.cancelDirectory,
		Base: base, MountPoints: guestenv.ListMountPoints(j.description.Spec),
	})
	owner := j.description.Owner
	d.mount, err = d.client.Mount(j.ctx, jobfs.MountConfig{Path: d.mountPath, UID: owner.GetUid(), GID: owner.GetGid()})
	return d, err
}

// openInput returns the job's input, or an image of emptyDirectory if the job's record has none.
func (j *job) openInput(emptyDirectory string) (*store.Image, error) {
	if saved := j.description.Checkpoint.GetDirectory(); saved != nil {
		image, err := worker.OpenSavedImage(j.ctx, j.config.Store, j.description, saved)
		if err != nil {
			return nil, err
		}
		// The output is based on the input, and must not depend on other hosts when the job ends.
		return image, image.Fetch(j.ctx)
	}
	var stream bytes.Buffer
	if err := transfer.PackInput(j.ctx, emptyDirectory, &stream, transfer.PackOptions{}); err != nil {
		return nil, err
	}
	image, _, err := j.writeImage(nil, func(ctx context.Context, writer sparse.Writer) error {
		return jobfs.ImportInput(ctx, &stream, writer, 0)
	})
	return image, err
}

func (d *jobDirectory) dialServer(context.Context) (net.Conn, error) {
	client, server := net.Pipe()
	go d.server.ServeConn(pacedConn{server, d.job})
	return client, nil
}

// release frees the mount and the changes that are not in the store. It may be repeated.
func (d *jobDirectory) release() error {
	var err error
	if d.mount != nil {
		d.mount.Disconnect()
		err = d.mount.Unmount()
	}
	if d.client != nil {
		d.client.Close()
		d.volume.Close()
	}
	if d.server != nil {
		d.server.Close()
	}
	d.mount, d.client, d.server = nil, nil, nil
	if err != nil {
		// Removing files through its own mount could hang the agent.
		d.scratchPath = ""
		return err
	}
	return os.RemoveAll(d.scratchPath)
}

func (d *jobDirectory) close() error {
	err := d.release()
	d.sharedInputs.Close()
	if d.input != nil {
		d.input.Close()
	}
	return err
}

var errDifferent = errors.New("the streams differ")

// hasChanges reports whether writing back output would change anything.
func hasChanges(ctx context.Context, input, output sparse.Reader) bool {
	var unchanged bytes.Buffer
	return jobfs.ExportChanges(ctx, input, &unchanged) != nil || jobfs.ExportChanges(ctx, output, comparingWriter{&unchanged}) != nil
}

// comparingWriter fails at the first write that differs from the next bytes of expected.
type comparingWriter struct{ expected *bytes.Buffer }

func (w comparingWriter) Write(data []byte) (int, error) {
	if !bytes.Equal(data, w.expected.Next(len(data))) {
		return 0, errDifferent
	}
	return len(data), nil
}
