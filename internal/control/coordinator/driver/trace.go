package driver

import (
	"fmt"
	"os"
	"path/filepath"

	"google.golang.org/protobuf/encoding/protodelim"

	"github.com/gang-cluster/gang/internal/control/coordinator"
	"github.com/gang-cluster/gang/internal/protocol/stragglerpb"
)

// traceDirectoryVariable names a directory for the inputs of each job's straggler detector, from
// which a detector can be evaluated offline (journal/straggler-detector.md). It is unset by default,
// because a trace grows by about 1 KB a second for each rank.
const traceDirectoryVariable = "GANG_TRACE_DIRECTORY"

// startTrace records a trace if that is configured, until stop is called or a write fails.
func (d *Driver) startTrace(core *coordinator.Coordinator) (stop func()) {
	directory := os.Getenv(traceDirectoryVariable)
	if directory == "" {
		return func() {}
	}
	file, err := os.Create(filepath.Join(directory, fmt.Sprintf("%s-%d.trace", d.config.Job.Id, d.config.Job.Incarnation)))
	if err != nil {
		d.config.Logger.Warn("cannot record the straggler trace", "error", err)
		return func() {}
	}
	core.TraceStragglers(func(record *stragglerpb.TraceRecord) {
		if _, err := protodelim.MarshalTo(file, record); err != nil {
			d.config.Logger.Warn("cannot record the straggler trace", "error", err)
			core.TraceStragglers(nil)
		}
	})
	return func() { _ = file.Close() } // Every write was checked.
}
