package worker

import (
	"context"
	"errors"
	"path/filepath"
	"sync/atomic"

	"github.com/gang-cluster/gang/api/gangpb"
	"github.com/gang-cluster/gang/internal/host/guestenv"
	"github.com/gang-cluster/gang/internal/protocol/pmipb"
	"github.com/gang-cluster/gang/internal/protocol/stepfailure"
	"github.com/gang-cluster/gang/internal/protocol/workerpb"
	"github.com/gang-cluster/gang/internal/runtime/gateway"
	"github.com/gang-cluster/gang/internal/runtime/pmi"
	"github.com/gang-cluster/gang/internal/storage/diskspace"
	"github.com/gang-cluster/gang/internal/storage/jobfs"
	"github.com/gang-cluster/gang/internal/storage/joblog"
	"github.com/gang-cluster/gang/internal/storage/pacing"
	"github.com/gang-cluster/gang/internal/storage/sparse"
	"github.com/gang-cluster/gang/internal/storage/store"
)

// The PMI state follows the log's regions in the logs image.
const pmiFormatVersion = 1

var pmiRegion = sparse.GetRegion(joblog.RegionCount)

// sharedState is what all ranks of an incarnation share. It is on the coordinator's host.
type sharedState struct {
	files    *jobfs.Server
	inputs   SharedInputs
	log      *joblog.Log
	admitLog diskspace.AdmitFunc
	exchange *pmi.Exchange
	gateway  *gateway.Gateway
	clock    clockFeed
	calls    callDelays
	// placedJob has the current hosts of the ranks.
	placedJob atomic.Pointer[gangpb.Job]

	directoryImages *imageSeries
	logImages       *imageSeries
	hostFiles       *archiver
	// restoredLog is the image that log continues from, or nil.
	restoredLog *store.Image
	// batchInput is the input of a batch job that has started from it, until its first cut.
	batchInput *store.Image
}

func (j *job) openShared(current *operation, description *gangpb.Job) error {
	shared := &sharedState{directoryImages: j.newImageSeries(), logImages: j.newImageSeries(), admitLog: j.newDiskGuard(description.Spec)}
	shared.gateway = j.openGateway(shared, description)
	shared.hostFiles = &archiver{job: j, images: j.newImageSeries(), restored: description}
	err := DescribeRestoreError(description, gangpb.ImageDirectory, j.openDirectory(current.ctx, shared, description))
	if err == nil {
		err = DescribeRestoreError(description, gangpb.ImageLogs, j.openLog(current.ctx, shared, description))
	}
	if err != nil {
		shared.close()
		return err
	}
	j.mu.Lock()
	defer j.mu.Unlock()
	j.shared = shared
	j.applyPublicationLocked(description)
	// A drain or a repair may move the inputs away from the holders in description. A read reports any error.
	j.actions.Go(func() { _ = shared.inputs.Fetch(pacing.WithClass(j.ctx, pacing.Repair)) })
	return nil
}

func (j *job) openDirectory(ctx context.Context, shared *sharedState, description *gangpb.Job) error {
	image, err := OpenSavedImage(ctx, j.config.Store, description, description.Checkpoint.GetDirectory())
	if err != nil {
		return err
	}
	shared.directoryImages.setBase(image)
	if description.Spec.IsBatch() && description.Checkpoint.GetLogs() == nil {
		if shared.batchInput, err = OpenSavedImage(ctx, j.config.Store, description, description.Checkpoint.GetDirectory()); err != nil {
			return err
		}
	}
	shared.inputs = NewSharedInputs(j.config.Store, description)
	shared.files, err = jobfs.NewServer(ctx, jobfs.ServerConfig{
		SharedInputs:       shared.inputs.ListReaders(),
		Image:              image,
		Base:               guestenv.NewBaseReader(description, j.config.HiddenPaths),
		ReadLaterOutput:    GetLaterOutputReader(ctx, j.config.Store, description),
		EarlierPublication: getEarlierPublication(description),
		UnlistedPaths:      ListUnlistedPaths(description.Spec),
		ScratchDirectory:   filepath.Join(j.directory, "files"),
		Disk:               j.config.Store.GetDisk(),
		AdmitWrite:         j.newDiskGuard(description.Spec),
		Logger:             j.logger,
		OnFailure:          func(err error) { j.recordDirectoryFailure(description, err) },
		OnFatal:            j.recordFatalFailure,
		PublishedPaths:     GetPublishedPaths(description.Spec),
		Arbiter:            j.newArbiter(),
		IsRestarted:        description.Incarnation > 1,
		TracksCloses:       description.MayPublish(),
	})
	image.WaitForSources()
	if errors.Is(err, jobfs.ErrBaseChanged) {
		return stepfailure.New(workerpb.Fatal, err)
	}
	return err
}

func (j *job) openLog(ctx context.Context, shared *sharedState, description *gangpb.Job) (err error) {
	var image sparse.Reader
	var exchangeState *pmipb.ExchangeState
	if saved := description.Checkpoint.GetLogs(); saved != nil {
		if shared.restoredLog, err = OpenSavedImage(ctx, j.config.Store, description, saved); err != nil {
			return err
		}
		base, err := OpenSavedImage(ctx, j.config.Store, description, saved)
		if err != nil {
			return err
		}
		shared.logImages.setBase(base)
		image, exchangeState = shared.restoredLog, &pmipb.ExchangeState{}
		if err := sparse.ReadMessage(ctx, image, pmiRegion, pmiFormatVersion, exchangeState); err != nil {
			return err
		}
	}
	shared.exchange = pmi.NewExchange(len(description.ListRankPlacements()), exchangeState)
	shared.log, err = joblog.Open(ctx, j.config.Store.GetDisk(), filepath.Join(j.directory, "log"), image)
	if err == nil {
		shared.log.SetDamageHandler(j.recordFailure)
		shared.log.CopyToFiles(shared.files, description.Spec.GetLogFiles())
	}
	if err == nil && image == nil && description.Spec.IsBatch() {
		// It may end without a checkpoint.
		err = j.config.UnsavedLogs.Add(j.id, shared.log)
	}
	if err != nil || image != nil || !description.Spec.HasStdin() {
		return err
	}
	return j.loadUploadedStdin(ctx, shared.log, description)
}

// loadUploadedStdin fills a new log with the standard input that came with the job's input, if any.
func (j *job) loadUploadedStdin(ctx context.Context, log *joblog.Log, description *gangpb.Job) error {
	input, err := OpenSavedImage(ctx, j.config.Store, description, description.Checkpoint.GetDirectory())
	if err != nil {
		return err
	}
	defer input.Close()
	hasStdin := false
	err = jobfs.ReadStdin(ctx, input, func(data []byte, offset uint64, isLast bool) error {
		hasStdin = true
		_, err := log.WriteStdin(&gangpb.WriteStdinRequest{Offset: offset, Data: data, EndOfFile: isLast})
		return err
	})
	if err == nil && !hasStdin && description.Spec.IsBatch() {
		_, err = log.WriteStdin(&gangpb.WriteStdinRequest{EndOfFile: true})
	}
	return err
}

// takeSnapshots captures the shared state. All ranks are frozen or have exited.
func (s *sharedState) takeSnapshots() error {
	files, err := s.files.Snapshot()
	if jobfs.IsPermanent(err) {
		return stepfailure.New(workerpb.Fatal, err)
	} else if err != nil {
		return err
	}
	s.directoryImages.snapshot = files
	s.logImages.snapshot = &logSnapshot{log: s.log.Snapshot(), exchange: s.exchange.Snapshot()}
	return nil
}

func (s *sharedState) discard() {
	s.directoryImages.discard()
	s.logImages.discard()
	s.hostFiles.images.discard()
}

func (s *sharedState) close() {
	s.gateway.Close()
	s.discard()
	if s.files != nil {
		s.files.Close()
	}
	s.inputs.Close()
	if s.log != nil {
		// Its files are scratch files of an incarnation that is over.
		_ = s.log.Close()
	}
	if s.restoredLog != nil {
		s.restoredLog.Close()
	}
	s.closeBatchInput()
	s.directoryImages.close()
	s.logImages.close()
	s.hostFiles.images.close()
}

// logSnapshot is the contents of the logs image.
type logSnapshot struct {
	log      *joblog.Snapshot
	exchange *pmipb.ExchangeState
}

func (s *logSnapshot) WriteTo(ctx context.Context, writer sparse.Writer) error {
	if err := s.log.WriteTo(ctx, writer); err != nil {
		return err
	}
	return sparse.WriteMessage(ctx, writer, pmiRegion, pmiFormatVersion, s.exchange)
}

func (s *logSnapshot) Accept(sparse.Reader) { s.log.Accept() }

func (s *logSnapshot) Discard() {}
