package pacing_test

import (
	"context"
	"crypto/rand"
	"encoding/json"
	"fmt"
	"log/slog"
	"net"
	"os"
	"os/exec"
	"slices"
	"strings"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/gang-cluster/gang/internal/base/pki"
	"github.com/gang-cluster/gang/internal/base/pki/pkitest"
	"github.com/gang-cluster/gang/internal/base/transport"
	"github.com/gang-cluster/gang/internal/storage/pacing"
	"github.com/gang-cluster/gang/internal/storage/store"
	"github.com/gang-cluster/gang/internal/storage/store/vfs/vfstest"
)

const (
	namespaceVariable = "GANG_TEST_LIMITED_LINK"
	// The link sends 25 MB/s, and its queue holds 5 MB.
	linkSetup    = "ip link set lo up mtu 1500 && tc qdisc add dev lo root tbf rate 200mbit burst 64kb latency 200ms"
	imageBytes   = 16 << 20
	senderCount  = 8
	queueBytes   = 5e6
	samplePeriod = 50 * time.Millisecond
)

func checkNoError(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// failingWriter turns a store's warnings into errors of the test.
type failingWriter struct{ t *testing.T }

func (w failingWriter) Write(line []byte) (int, error) {
	w.t.Errorf("unexpected log line: %s", line)
	return len(line), nil
}

// startHost connects a store and a pacer as an agent does.
func startHost(t *testing.T, credentials *pki.Credentials) (blocks *store.Store, address string) {
	mux, err := transport.Listen("127.0.0.1:0", credentials)
	checkNoError(t, err)
	newDialer := func(protocol string, adapt func(net.Conn) net.Conn) func(context.Context, string) (net.Conn, error) {
		return func(ctx context.Context, address string) (net.Conn, error) {
			conn, err := transport.Dial(ctx, credentials, address, protocol)
			if err != nil {
				return nil, err
			}
			return adapt(conn), nil
		}
	}
	pacer := pacing.NewPacer(pacing.Config{Dial: newDialer("probe", transport.NewTimestampedConn)})
	blocks, err = store.Open(store.Config{Directory: "/store", FS: vfstest.New(), Dial: newDialer("store", transport.NewBulkConn),
		Pacer: pacer, Address: mux.Addr().String(), Logger: slog.New(slog.NewTextHandler(failingWriter{t}, nil))})
	checkNoError(t, err)
	probes, requests := mux.GetListener("probe"), mux.GetListener("store")
	go func() { _ = pacer.Serve(transport.AdaptListener(probes, transport.NewTimestampedConn)) }()
	go func() { _ = blocks.Serve(transport.AdaptListener(requests, transport.NewBulkConn)) }()
	t.Cleanup(func() {
		_, _ = blocks.Close(), mux.Close()
		pacer.Close()
	})
	return blocks, mux.Addr().String()
}

func saveImage(ctx context.Context, blocks *store.Store, jobID, replica string) error {
	writer, err := blocks.NewWriter(ctx, jobID, nil, store.WriterOptions{StreamTo: replica})
	if err != nil {
		return err
	}
	defer writer.Abort()
	data := make([]byte, imageBytes)
	rand.Read(data)
	if err := writer.WriteAt(ctx, data, 0); err != nil {
		return err
	}
	image, err := writer.Finish(ctx)
	if err != nil {
		return err
	}
	defer image.Close()
	_, err = image.Replicate(ctx, replica, store.Generation{Incarnation: 1, Operation: 1})
	return err
}

type queueStatistics struct{ Bytes, Drops, Backlog int }

func readQueue(t *testing.T) queueStatistics {
	output, err := exec.Command("tc", "-s", "-j", "qdisc", "show", "dev", "lo").Output()
	checkNoError(t, err)
	var queues []queueStatistics
	checkNoError(t, json.Unmarshal(output, &queues))
	return queues[0]
}

// TestSavesKeepTheQueueOfALimitedLinkShort observes the kernel's queue, which a loaded machine only shortens.
func TestSavesKeepTheQueueOfALimitedLinkShort(t *testing.T) {
	if os.Getenv(namespaceVariable) == "" {
		command := exec.CommandContext(t.Context(), "unshare", "--map-root-user", "--net", "sh", "-c", linkSetup+` && exec "$@"`, "sh",
			os.Args[0], "-test.run", t.Name(), "-test.v", "-test.timeout", "3m")
		command.Env = append(os.Environ(), namespaceVariable+"=1", "PATH="+os.Getenv("PATH")+":/usr/sbin:/sbin")
		output, err := command.CombinedOutput()
		if t.Log(string(output)); err != nil || !strings.Contains(string(output), "--- PASS") {
			t.Fatalf("the test failed in its network namespace: %v", err)
		}
		return
	}
	authority, err := pki.CreateAuthority(t.TempDir())
	checkNoError(t, err)
	credentials := pkitest.IssueCredentials(t, authority, pki.RoleAgent, "host")
	_, replica := startHost(t, credentials)
	saves, ctx := errgroup.WithContext(t.Context())
	start := time.Now()
	for index := range senderCount {
		blocks, _ := startHost(t, credentials)
		saves.Go(func() error { return saveImage(ctx, blocks, fmt.Sprint("job-", index), replica) })
	}
	go func() { _ = saves.Wait() }()
	var backlogs []int
	for ; ctx.Err() == nil; time.Sleep(samplePeriod) {
		backlogs = append(backlogs, readQueue(t).Backlog)
	}
	checkNoError(t, saves.Wait())
	slices.Sort(backlogs)
	median, total := backlogs[len(backlogs)/2], readQueue(t)
	t.Logf("%d bytes in %v, %d drops, median backlog %d bytes", total.Bytes, time.Since(start), total.Drops, median)
	if median > queueBytes/10 {
		t.Errorf("the median backlog is %d bytes, expected at most a tenth of the queue", median)
	}
	if total.Bytes > senderCount*imageBytes*5/4 {
		t.Errorf("%d bytes were sent for %d, so a transfer started over", total.Bytes, senderCount*imageBytes)
	}
}
