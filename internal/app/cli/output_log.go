package cli

import (
	"cmp"
	"context"
	"crypto/sha256"
	"fmt"
	"os"
	"path/filepath"
	"slices"

	"github.com/gang-cluster/gang/api/client"
	"github.com/gang-cluster/gang/api/gangpb"
	"github.com/gang-cluster/gang/internal/base/atomicfile"
	"github.com/gang-cluster/gang/internal/base/config"
	"github.com/gang-cluster/gang/internal/storage/delivery"
)

// outputLog implements client.OutputLog with marker files.
type outputLog struct {
	// awaitedIDs are the jobs whose outputs this command has yet to write.
	awaitedIDs []string
	// results has the outcome of each output that this command has written, by formatOutputKey.
	results map[string]error
	// hasConflict means that the command has reported a conflict in a live base.
	hasConflict bool
}

func (l *outputLog) addAwaitedJobs(jobs []*gangpb.Job) {
	for _, job := range jobs {
		l.awaitedIDs = append(l.awaitedIDs, job.GetId())
	}
}

// writeOutputOnce writes a finished job's output to its recorded directory. Doing so twice would
// overwrite later edits, and doing so for another user's job would let that user choose the path.
func (a *application) writeOutputOnce(ctx context.Context, cluster *client.Client, job *gangpb.Job) error {
	a.outputs.awaitedIDs = slices.DeleteFunc(a.outputs.awaitedIDs, func(id string) bool { return id == job.GetId() })
	if job.GetSpec().GetOutputDirectory() == "" || job.GetCheckpoint().GetId() == 0 || job.GetOwner().GetName() != cluster.GetUserName() {
		return nil
	}
	if a.outputs.results == nil {
		a.outputs.results = map[string]error{}
	}
	key := formatOutputKey(job)
	if _, isDone := a.outputs.results[key]; !isDone {
		a.outputs.results[key] = a.writeOutputInOrder(ctx, cluster, job)
	}
	return a.outputs.results[key]
}

// writeOutputInOrder first writes the outputs that the job's output must replace.
func (a *application) writeOutputInOrder(ctx context.Context, cluster *client.Client, job *gangpb.Job) error {
	job, err := cluster.WaitForDelivery(ctx, job)
	if err != nil || !job.GetState().IsFinal() || a.outputs.IsWritten(job) {
		return err
	}
	earlierJobs, err := cluster.ListEarlierOutputs(ctx, job, a.outputs.awaitedIDs)
	if err != nil {
		return err
	}
	for _, earlier := range earlierJobs {
		if err := a.writeOutputOnce(ctx, cluster, earlier); err != nil && ctx.Err() == nil {
			a.printMessage("warning: the output of the earlier job %s is incomplete: %s", earlier.GetId(), formatError(err))
		}
	}
	if job.IsDelivered() {
		a.printWarnings(job.GetOutputDelivery().GetWarnings())
		a.outputs.RecordWritten(job)
		return ctx.Err()
	}
	_, err = a.runDownload(job.GetSpec().GetOutputDirectory(), func(onProgress func(int64)) (client.OutputSummary, error) {
		return cluster.WriteOutputOnce(ctx, job, &a.outputs, onProgress)
	})
	return err
}

// formatOutputKey identifies an output. The submit time tells apart equal IDs of different clusters, and the
// checkpoint the outputs of a job that failed and was resumed. Its ID can repeat after a restore, but not its incarnation.
func formatOutputKey(job *gangpb.Job) string {
	return fmt.Sprint(formatLegacyOutputKey(job), " ", job.GetCheckpoint().GetGeneration().GetIncarnation())
}

func formatLegacyOutputKey(job *gangpb.Job) string {
	return fmt.Sprint(job.GetId(), " ", job.GetSubmitTime().AsTime().UnixNano(), " ", job.GetCheckpoint().GetId())
}

func getMarkerPath(key string) string {
	directory, err := config.GetStateDirectory()
	if err != nil {
		directory = cmp.Or(os.Getenv("XDG_RUNTIME_DIR"), filepath.Join(os.TempDir(), fmt.Sprint("gang-", os.Getuid())))
	}
	digest := sha256.Sum256([]byte(key))
	return filepath.Join(directory, "written", fmt.Sprintf("%x", digest[:12]))
}

// listMarkerPaths returns the files that say that the job's output was written on this machine, and to this directory.
// Machines that share the markers may or may not share the output directory.
func listMarkerPaths(job *gangpb.Job) []string {
	hostname, _ := os.Hostname()
	machineID, _ := os.ReadFile("/etc/machine-id")
	paths := []string{getMarkerPath(fmt.Sprintf("%s on %s %s", formatOutputKey(job), hostname, machineID))}
	if identity := delivery.IdentifyDirectory(job.GetSpec().GetOutputDirectory()); identity != "" {
		paths = append(paths, getMarkerPath(formatOutputKey(job)+" in "+identity))
	}
	return paths
}

// IsWritten also accepts the marker of earlier releases, which names only the output.
func (*outputLog) IsWritten(job *gangpb.Job) bool {
	paths := listMarkerPaths(job)
	// A restore raises the incarnation to its Unix time.
	if !job.GetHasUnfetchedOutput() || int64(job.GetCheckpoint().GetGeneration().GetIncarnation()) < job.GetSubmitTime().GetSeconds() {
		paths = append(paths, getMarkerPath(formatLegacyOutputKey(job)))
	}
	return slices.ContainsFunc(paths, func(path string) bool {
		_, err := os.Stat(path)
		return err == nil
	})
}

// RecordWritten ignores errors: without a marker, `gang wait` only repeats the download.
func (*outputLog) RecordWritten(job *gangpb.Job) {
	for _, path := range listMarkerPaths(job) {
		_ = atomicfile.Write(path, nil)
	}
}
