package client_test

import (
	"context"
	"log"
	"os"

	"github.com/gang-cluster/gang/api/client"
	"github.com/gang-cluster/gang/api/gangpb"
)

func Example() {
	ctx := context.Background()
	cluster, err := client.Open("")
	if err != nil {
		log.Fatal(err)
	}
	defer cluster.Close()

	job, err := cluster.SubmitJob(ctx, &gangpb.JobSpec{
		Programs:           []*gangpb.Program{{RankCount: 8, Path: "./model", Arguments: []string{"model", "--steps", "100"}}},
		CpusPerRank:        1,
		MemoryBytesPerRank: 1 << 30,
		WorkingDirectory:   "/home/ada/run",
	}, client.SubmitOptions{})
	if err != nil {
		log.Fatal(err)
	}
	if job, err = cluster.FollowLogs(ctx, job.Id, client.LogOptions{Stdout: os.Stdout, Stderr: os.Stderr}); err != nil {
		log.Fatal(err)
	}
	if _, err := cluster.DownloadOutput(ctx, job.Id, "results", nil); err != nil {
		log.Fatal(err)
	}
	log.Printf("job %s ended with exit code %d", job.Id, job.ExitCode)
}
