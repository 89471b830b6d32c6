package worker

import (
	"context"
	"time"

	"github.com/gang-cluster/gang/internal/base/cadence"
	"github.com/gang-cluster/gang/internal/storage/pacing"
	"github.com/gang-cluster/gang/internal/storage/store"
)

const (
	volumePresaveInterval = 500 * time.Millisecond
	// minVolumePresaveBytes is about what the end of a job saves in a tenth of a second.
	minVolumePresaveBytes = 16 << 20
	// volumePresaveTimeout ends a transfer to a replica that has failed. The next cut finds that out for itself.
	volumePresaveTimeout = time.Minute
)

// presaveTarget is where the latest cut has saved the volume.
type presaveTarget struct {
	generation              store.Generation
	replica, replicaAddress string
}

// presaveVolume saves new output between cuts, so that the next cut or the job's end has little of it left. It commits nothing: the images
// are pinned with the latest cut, and the next one's inherits their blocks (journal/job-directory-speed.md).
func (j *job) presaveVolume(files *volume) {
	for {
		select {
		case <-j.ctx.Done():
			return
		case <-cadence.After(volumePresaveInterval):
		}
		files.mu.Lock()
		target := files.presaveTarget
		files.mu.Unlock()
		if target == nil || j.config.Store.GetDisk().IsAvoided() || j.hasOpenOperation() || !files.HasNewOutput(minVolumePresaveBytes) {
			continue
		}
		if err := j.writePresave(files, *target); err != nil {
			j.logger.Debug("presave of the volume failed", "error", err)
			files.mu.Lock()
			if files.presaveTarget == target {
				files.presaveTarget = nil
			}
			files.mu.Unlock()
		}
	}
}

func (j *job) hasOpenOperation() bool {
	j.mu.Lock()
	defer j.mu.Unlock()
	return len(j.operations) > 0
}

func (j *job) writePresave(files *volume, target presaveTarget) error {
	snapshot, err := files.Snapshot()
	if snapshot == nil {
		return err
	}
	ctx := pacing.WithClass(j.ctx, pacing.Save)
	image, _, err := writeVolume(ctx, j.newImageSeries(), snapshot, files.recordImage)
	if err != nil {
		return err
	}
	defer image.Close()
	ctx, cancel := context.WithTimeout(ctx, volumePresaveTimeout)
	defer cancel()
	_, err = j.config.pinOnTwoHosts(ctx, image, pinRequest{generation: target.generation, replica: replicaHost{target.replica, target.replicaAddress}})
	return err
}
