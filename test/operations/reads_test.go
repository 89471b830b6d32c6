package operations

import (
	"flag"
	"fmt"
	"io"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/durationpb"
	"google.golang.org/protobuf/types/known/timestamppb"

	"github.com/gang-cluster/gang/api/gangpb"
	"github.com/gang-cluster/gang/internal/base/pki/pkitest"
	"github.com/gang-cluster/gang/internal/control/backup"
	"github.com/gang-cluster/gang/internal/control/leader"
	"github.com/gang-cluster/gang/internal/control/state/statepb"
	"github.com/gang-cluster/gang/internal/testsupport/testcluster"
)

const historyHostCount, historyJobCount = 1200, 1000

var historyEventCount = flag.Int("events", 100_000, "events in the history of BenchmarkReadCommands")

// buildHistory returns records at the limits of retention. Its hosts have no agents.
func buildHistory() *statepb.Snapshot {
	records, now := &statepb.Snapshot{ClusterId: "history"}, time.Now()
	for index := range historyHostCount {
		description := &gangpb.HostDescription{Name: fmt.Sprint("host-", index), Rack: fmt.Sprint("rack-", index/40), ReservedCpuCount: 48, ReservedMemoryBytes: 192 << 30}
		for cpu := range int32(64) {
			description.Cpus = append(description.Cpus, cpu)
		}
		for mechanism := range 9 {
			description.Isolation = append(description.Isolation, &gangpb.Isolation{Name: fmt.Sprint("mechanism-", mechanism), InForce: true, Detail: "reserved CPUs 0-47, commodity CPUs 48-63"})
		}
		records.Hosts = append(records.Hosts, &statepb.HostRecord{Description: description, Down: true})
	}
	for index := range historyJobCount {
		records.Jobs = append(records.Jobs, &statepb.JobRecord{Sequence: uint64(index + 1), StateTime: timestamppb.Now(), Job: &gangpb.Job{
			Id: fmt.Sprintf("j%010x", index), State: gangpb.JobState_JOB_STATE_SUCCEEDED, Owner: &gangpb.Owner{Name: "ada"},
			SubmitTime: timestamppb.Now(), StartTime: timestamppb.Now(), EndTime: timestamppb.Now(),
			Spec: &gangpb.JobSpec{
				Name: fmt.Sprint("ocean-", index), CheckpointInterval: durationpb.New(10 * time.Minute), WorkingDirectory: "/home/ada/ocean",
				Programs: []*gangpb.Program{{RankCount: 256, Path: "./ocean", Arguments: []string{"ocean", "--steps", "720000"}}},
			},
		}})
	}
	for index := range *historyEventCount {
		records.Events = append(records.Events, &gangpb.Event{
			Sequence: uint64(index + 1), Time: timestamppb.New(now.Add(time.Duration(index-*historyEventCount) * time.Second)),
			Type: gangpb.EventCheckpointCommitted, Job: fmt.Sprintf("j%010x", index%historyJobCount), Message: fmt.Sprintf("checkpoint %d saved 812 GiB of new data", index),
			Numbers: map[string]float64{"checkpoint": float64(index), "incarnation": 1, "stored_bytes": 812 << 30, "pause_seconds": 0.7182, "duration_seconds": 41.4213},
		})
	}
	return records
}

// BenchmarkReadCommands times whole commands against a manager that restored a full history.
func BenchmarkReadCommands(b *testing.B) {
	timeCommands(b, buildHistory(),
		"hosts", "hosts --json", "jobs", "jobs --json", "top", "status ocean-7", "doctor",
		"events --job ocean-7", "events --since 1h", "events", "events --json")
}

// BenchmarkSlurmCommands times whole commands against a manager with the most jobs that can wait. Each has 4 KiB of variables.
func BenchmarkSlurmCommands(b *testing.B) {
	records := buildHistory()
	template := records.Jobs[0]
	template.Job.State, template.Job.StartTime, template.Job.EndTime = gangpb.JobState_JOB_STATE_SUSPENDED, nil, nil
	template.Job.Spec.Slurm, template.Job.Spec.Environment = &gangpb.SlurmJob{Command: "/home/ada/ocean/forecast.sh"}, slices.Repeat([]string{"NAME=" + strings.Repeat("x", 59)}, 64)
	records.Jobs, records.Events = nil, nil
	for index := range uint64(leader.MaxActiveJobs) {
		record := proto.CloneOf(template)
		record.Sequence, record.Job.Number, record.Job.Id = index+1, index+1, fmt.Sprintf("j%010x", index)
		records.Jobs = append(records.Jobs, record)
	}
	timeCommands(b, records, "squeue", "squeue -j 7", "sacct -a", "jobs")
}

// timeCommands runs one benchmark for each command line, against a manager that restored records.
func timeCommands(b *testing.B, records *statepb.Snapshot, lines ...string) {
	directory, path := b.TempDir(), filepath.Join(b.TempDir(), "history.backup")
	contents := &statepb.Backup{FormatVersion: backup.FormatVersion, Time: timestamppb.Now(), Records: records}
	contents.AuthorityCertificate, contents.AuthorityKey = pkitest.NewAuthority(b).GetPEM()
	testcluster.MustSucceed(b, backup.WriteFile(path, contents))
	c := &testcluster.Cluster{Options: testcluster.Options{Binary: testcluster.GetTestBinary(b), Directory: directory}}
	testcluster.Must(c.Run(b.Context(), "restore", path, "--data-dir", directory))(b)
	startDaemon(b, c, "manager", "manager", directory, "--listen", pickLoopbackHost()+":7400")
	testcluster.MustSucceed(b, testcluster.WaitUntil(b.Context(), "the manager leads", func() (bool, error) {
		_, err := c.Run(b.Context(), "jobs")
		return err == nil, nil
	}))
	for _, line := range lines {
		b.Run(line, func(b *testing.B) {
			for b.Loop() {
				command := c.NewCommand(b.Context(), strings.Fields(line)...)
				command.Stdout = io.Discard // It receives the output through a pipe.
				// doctor exits with 1, because no host is up.
				if err := command.Run(); err != nil && line != "doctor" {
					b.Fatal(err)
				}
			}
		})
	}
}
