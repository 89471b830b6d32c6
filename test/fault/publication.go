package fault

import (
	"bufio"
	"context"
	"crypto/sha256"
	"fmt"
	"net"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/gang-cluster/gang/api/gangpb"
)

// These agree with testdata/script.sh.
const (
	phaseStepCount       = 40
	productDirectoryName = "products"
)

// The sources of a Product.
const (
	SourceDirectory = "directory"
	SourceMessage   = "message"
	SourceEnd       = "end"
)

// Product is what a reader outside the cluster saw of one phase of a job script. A missing file gives an empty digest.
type Product struct {
	Job    int    `json:"job"`
	Phase  int    `json:"phase"`
	Source string `json:"source"`
	// Announced is the digest in the message or marker, and Actual that of the data, which was read afterward.
	Announced string `json:"announced"`
	Actual    string `json:"actual"`
}

func (w *Workload) getProductPath(number int, prefix string, phase int) string {
	return filepath.Join(w.getJobDirectory(number), productDirectoryName, fmt.Sprintf("%s-%d", prefix, phase))
}

func (w *Workload) readMarker(number, phase int) string {
	contents, _ := os.ReadFile(w.getProductPath(number, "done", phase))
	return strings.TrimSpace(string(contents))
}

func (w *Workload) recordProduct(product Product) {
	if data, err := os.ReadFile(w.getProductPath(product.Job, "data", product.Phase)); err == nil {
		product.Actual = fmt.Sprintf("%x", sha256.Sum256(data))
	}
	w.History.Append(Record{Product: &product})
}

// watchProducts records each change of a job's markers until stop is called, and then all of them.
func (w *Workload) watchProducts(ctx context.Context, number int, shape Shape) (stop func()) {
	markers := make([]string, shape.countPhases())
	stopping, stopped := make(chan struct{}), make(chan struct{})
	go func() {
		defer close(stopped)
		for len(markers) > 0 && sleepUnlessStopped(ctx, stopping, samplePeriod) {
			for phase, previous := range markers {
				if markers[phase] = w.readMarker(number, phase); markers[phase] != previous {
					w.recordProduct(Product{Job: number, Phase: phase, Source: SourceDirectory, Announced: markers[phase]})
				}
			}
		}
	}()
	return func() {
		close(stopping)
		<-stopped
		for phase := range markers {
			w.recordProduct(Product{Job: number, Phase: phase, Source: SourceEnd, Announced: w.readMarker(number, phase)})
		}
	}
}

// ServeMessages reads the product that each message announces, until listener is closed.
func (w *Workload) ServeMessages(listener net.Listener) {
	for {
		connection, err := listener.Accept()
		if err != nil {
			return
		}
		go func() {
			defer connection.Close()
			_ = connection.SetDeadline(time.Now().Add(10 * time.Minute))
			product := Product{Source: SourceMessage}
			if line, err := bufio.NewReader(connection).ReadString('\n'); err == nil {
				// The checker reports a message that lacks a field.
				_, _ = fmt.Sscan(line, &product.Job, &product.Phase, &product.Announced)
				w.recordProduct(product)
				fmt.Fprintln(connection, "ok")
			}
		}()
	}
}

// hasBeenCanceled reports whether a cancellation had ended the incarnation that ran last before now. Until then, only checkpoints publish.
func (c *checker) hasBeenCanceled(job *jobHistory, now time.Duration) bool {
	deadline := c.getDeadline(now, switchoverPeriod)
	return slices.ContainsFunc(job.statuses, func(record Record) bool {
		// The client may miss the canceled state, but not the incarnation after it.
		isCanceled := record.Status.State == gangpb.JobState_JOB_STATE_CANCELED.String() || record.Status.Incarnation > job.getStatus(now).Incarnation
		return isCanceled && record.Time <= deadline && record.Status.Incarnation >= job.getStatus(now).Incarnation
	})
}

// checkProducts requires that data precedes its marker and its message, that neither ever changes, and that
// every odd phase is announced. A resume may undo a product that only the output of a canceled batch job had.
func (c *checker) checkProducts(job *jobHistory) {
	digests, isAnnounced, mayBeUndone := map[int]string{}, map[int]bool{}, map[int]bool{}
	for _, record := range job.products {
		product := record.Product
		if product.Source == SourceEnd && (job.exit == nil || job.exit.Code != 0) {
			continue
		}
		c.ProductCounts[product.Source]++
		if mayBeUndone[product.Phase] && !isAnnounced[product.Phase] && product.Announced != digests[product.Phase] {
			delete(digests, product.Phase)
			if product.Announced == "" && product.Source == SourceDirectory {
				continue
			}
		}
		if _, isKnown := digests[product.Phase]; !isKnown {
			digests[product.Phase] = product.Announced
			mayBeUndone[product.Phase] = job.shape.isBatch() && c.hasBeenCanceled(job, record.Time) && slices.ContainsFunc(c.faults, func(fault Record) bool {
				return fault.Fault.CanceledJob == job.number && fault.Time <= record.Time && record.Time <= fault.Fault.EndTime
			})
		}
		if product.Announced == "" || product.Actual != product.Announced || product.Announced != digests[product.Phase] {
			c.addViolation(PromisePublication, "job %d has the product %+v at %v, expected the digest %q", job.number, *product, record.Time, digests[product.Phase])
		}
		isAnnounced[product.Phase] = isAnnounced[product.Phase] || product.Source == SourceMessage
		if product.Source == SourceEnd && product.Phase%2 == 1 && !isAnnounced[product.Phase] {
			c.addViolation(PromisePublication, "job %d succeeded without a message for phase %d", job.number, product.Phase)
		}
	}
}
