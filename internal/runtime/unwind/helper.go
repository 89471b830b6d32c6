package unwind

import (
	"bytes"
	"context"
	"encoding/gob"
	"fmt"
	"os"
	"os/exec"
	"syscall"

	"github.com/gang-cluster/gang/internal/runtime/vm/procfs"
)

// A separate process reads the files. They may be on a FUSE mount that the caller serves, which can deadlock
// it, and the parsers of the standard library are not hardened against a user's files.
const (
	// helperName is argument 0 of that process.
	helperName = "gang-symbols"
	nobodyID   = 65534
)

// Query asks for the names of Addresses in the file of Mapping, which process PID has.
type Query struct {
	PID       int
	Mapping   procfs.Mapping
	Addresses []uint64
}

// init turns the process into the helper, if it was started as one, and then never returns.
func init() {
	if len(os.Args) != 1 || os.Args[0] != helperName {
		return
	}
	var queries []Query
	if gob.NewDecoder(os.Stdin).Decode(&queries) != nil {
		syscall.Exit(1)
	}
	files := make([]*os.File, len(queries))
	for index, query := range queries {
		files[index], _ = openMappedFile(query.PID, query.Mapping) // Its addresses stay without names.
	}
	_ = syscall.Setuid(nobodyID) // It fails only if the process has no privilege to drop.
	answers := make([]map[uint64]Name, len(queries))
	for index, file := range files {
		if file != nil {
			answers[index] = findNamesInFile(file, queries[index].Addresses)
		}
	}
	if gob.NewEncoder(os.Stdout).Encode(answers) != nil {
		syscall.Exit(1)
	}
	syscall.Exit(0)
}

// FindNames returns, for each of queries, the names by address.
func FindNames(ctx context.Context, queries []Query) (answers []map[uint64]Name, err error) {
	var input bytes.Buffer
	if err := gob.NewEncoder(&input).Encode(queries); err != nil {
		return nil, err
	}
	command := exec.CommandContext(ctx, "/proc/self/exe")
	command.Args, command.Env, command.Dir, command.Stdin = []string{helperName}, []string{"GOMAXPROCS=1"}, "/", &input
	output, err := command.Output()
	if err == nil {
		err = gob.NewDecoder(bytes.NewReader(output)).Decode(&answers)
	}
	if err != nil || len(answers) != len(queries) {
		return nil, fmt.Errorf("%s answered %d of %d queries: %w", helperName, len(answers), len(queries), err)
	}
	return answers, nil
}
