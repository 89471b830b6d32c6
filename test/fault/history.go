// Package fault records what a cluster's clients and ranks do while faults occur, and checks the
// record against the promises of docs/guarantees.md.
//
// The recorder and the checker inject no fault, so they also serve a cluster on separate machines
// (see the recorder command). The tests of this package inject faults on one machine.
package fault

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"slices"
	"time"

	"github.com/gang-cluster/gang/api/gangpb"
)

// Record is one entry of a history. It has exactly one field beside Time.
type Record struct {
	// Time is on a clock that all recorders of the history share.
	Time      time.Duration `json:"time"`
	Submit    *Submit       `json:"submit,omitempty"`
	Status    *Status       `json:"status,omitempty"`
	Exit      *Exit         `json:"exit,omitempty"`
	Operation *Operation    `json:"operation,omitempty"`
	Step      *Step         `json:"step,omitempty"`
	Usage     *Usage        `json:"usage,omitempty"`
	Fault     *Fault        `json:"fault,omitempty"`
	Product   *Product      `json:"product,omitempty"`
	Account   *Account      `json:"account,omitempty"`
	// Gap is a period in which an observer took no sample, because it was not scheduled or was blocked.
	Gap *Period `json:"gap,omitempty"`
	// IsRecovered marks a time at which all nodes serve and all jobs advance. Until then, the hosts of earlier faults count as unavailable.
	IsRecovered bool `json:"is_recovered,omitempty"`
	// QuarantinedHost is a host whose quarantine the leader has just logged.
	QuarantinedHost string `json:"quarantined_host,omitempty"`
}

// Submit is the start of an attached `gang run`. Jobs are identified by the recorder's own numbers.
type Submit struct {
	Job   int   `json:"job"`
	Shape Shape `json:"shape"`
}

// Status is a state of a job that the cluster sent to a client.
type Status struct {
	Job    int    `json:"job"`
	State  string `json:"state"`
	Reason string `json:"reason,omitempty"`
	// Cause is why the previous incarnation or the job ended.
	Cause       gangpb.CauseKind `json:"cause,omitempty"`
	Incarnation uint64           `json:"incarnation"`
	// Hosts run the job's ranks or its coordinator.
	Hosts []string `json:"hosts,omitempty"`
	// VMHosts has the host of each VM.
	VMHosts []string `json:"vm_hosts,omitempty"`
	// IsEnding is set once the job has been told to stop, or has ended.
	IsEnding bool `json:"is_ending,omitempty"`
	// Destination is that of the job's migration, if it has one.
	Destination string `json:"destination,omitempty"`
	Checkpoint  uint64 `json:"checkpoint"`
	// Holders has the hosts of each image of the checkpoint. It is omitted while neither changes.
	Holders [][]string `json:"holders,omitempty"`
	// LostHolders accompanies Holders. It has the hosts that had a copy at the commit or later, and lost it.
	LostHolders [][]string `json:"lost_holders,omitempty"`
}

// Exit is the end of an attached `gang run`.
type Exit struct {
	Job      int    `json:"job"`
	Code     int    `json:"code"`
	Stderr   string `json:"stderr,omitempty"`
	Actual   Output `json:"actual"`
	Expected Output `json:"expected"`
}

// Output maps each rank's standard output, and each file of the job directory, to its digest.
type Output map[string]string

// The names of operations.
const (
	OperationCheckpoint = "checkpoint"
	OperationMigrate    = "migrate"
	OperationRestart    = "restart"
	OperationCancel     = "cancel"
)

// Operation is a client's request. The record's time is that of the reply.
type Operation struct {
	Job  int    `json:"job"`
	Name string `json:"name"`
	// Rank and Destination apply to a migration. An empty destination is the scheduler's choice.
	Rank        int           `json:"rank,omitempty"`
	Destination string        `json:"destination,omitempty"`
	StartTime   time.Duration `json:"start_time"`
	// Incarnation is the one that saved a requested checkpoint.
	Incarnation uint64 `json:"incarnation,omitempty"`
	Error       string `json:"error,omitempty"`
}

// Step is a change of the step count of a rank's process, as read from /proc.
type Step struct {
	Job      int    `json:"job"`
	Rank     int    `json:"rank"`
	Host     string `json:"host"`
	PID      int    `json:"pid"`
	Previous int    `json:"previous"`
	Current  int    `json:"current"`
	// RunningTime is for how long the observer saw the process not stopped since it showed Previous.
	RunningTime time.Duration `json:"running_time,omitempty"`
	// UnobservedTime is set in the first step of a process: how long it may have run before the sample
	// that showed Previous.
	UnobservedTime time.Duration `json:"unobserved_time,omitempty"`
	// IdleTime is set in the first step of a process: how long ago that sample was.
	IdleTime time.Duration `json:"idle_time,omitempty"`
}

// Usage is what a host really uses.
type Usage struct {
	Host       string `json:"host"`
	VMCount    int    `json:"vm_count"`
	SlotCount  int    `json:"slot_count"`
	StoreBytes int64  `json:"store_bytes"`
	// MaxStoreBytes is what the host needs for the load. The default is that of CampaignShapes.
	MaxStoreBytes int64 `json:"max_store_bytes,omitempty"`
}

// Fault is an injected fault. The record's time is its start.
type Fault struct {
	Kind   string `json:"kind"`
	Detail string `json:"detail,omitempty"`
	// Hosts are the hosts whose jobs the fault may restart.
	Hosts []string `json:"hosts,omitempty"`
	// MinWait is how long the fault must last before it may restart a job, which has at least that much work at risk.
	MinWait time.Duration `json:"min_wait,omitempty"`
	// DestroysCopies marks a fault that removes or damages what Hosts have synced.
	DestroysCopies bool `json:"destroys_copies,omitempty"`
	// IsLossless marks a planned operation, which may restart jobs but must undo no step.
	IsLossless bool `json:"is_lossless,omitempty"`
	// CanceledJob is the job that was canceled and resumed, or 0.
	CanceledJob int `json:"canceled_job,omitempty"`
	// IsLatent marks damage to stored blocks, which stays until something reads them.
	IsLatent bool `json:"is_latent,omitempty"`
	// IsMissed marks an attempt that did not reach the step of its fault. Hosts has those that it disturbed on the way.
	IsMissed bool `json:"is_missed,omitempty"`
	// StalledJobs neither recovered while the fault lasted, nor reported that they waited for a host.
	StalledJobs []int `json:"stalled_jobs,omitempty"`
	// Silence, if it is set, is a period in which no host could reach any other node.
	Silence *Period `json:"silence,omitempty"`
	// EndTime is when the fault was removed.
	EndTime time.Duration `json:"end_time"`
}

// History appends records to a file, one JSON object a line. It is safe for concurrent use.
type History struct {
	// GetTime reads the history's clock.
	GetTime func() time.Duration

	writer queuedWriter
}

// OpenHistory opens the file at path for appending.
func OpenHistory(path string, getTime func() time.Duration) (*History, error) {
	file, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o644)
	return &History{GetTime: getTime, writer: queuedWriter{file: file}}, err
}

// Append queues record, with the current time unless it has one. It never waits for the file.
func (h *History) Append(record Record) {
	record.Time = cmp.Or(record.Time, h.GetTime())
	if err := json.NewEncoder(&h.writer).Encode(record); err != nil {
		panic(fmt.Sprintf("encode the record %+v: %v", record, err))
	}
}

// Flush returns once the file has all appended records, with the first error of a write.
func (h *History) Flush() error { return h.writer.Flush() }

// Close flushes and closes the file.
func (h *History) Close() error { return h.writer.Close() }

// ReadHistories merges the files at paths in the order of time.
func ReadHistories(paths ...string) ([]Record, error) {
	var records []Record
	for _, path := range paths {
		file, err := os.Open(path)
		if err != nil {
			return nil, err
		}
		for decoder := json.NewDecoder(file); err == nil; {
			var record Record
			if err = decoder.Decode(&record); err == nil {
				records = append(records, record)
			}
		}
		file.Close()
		if !errors.Is(err, io.EOF) {
			return nil, fmt.Errorf("read history %s: %w", path, err)
		}
	}
	slices.SortStableFunc(records, func(a, b Record) int { return cmp.Compare(a.Time, b.Time) })
	return records, nil
}
