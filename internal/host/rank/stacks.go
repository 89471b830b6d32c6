package rank

import (
	"context"
	"slices"

	"github.com/gang-cluster/gang/api/gangpb"
	"github.com/gang-cluster/gang/internal/host/worker"
	"github.com/gang-cluster/gang/internal/runtime/unwind"
	"github.com/gang-cluster/gang/internal/runtime/vm"
)

var _ worker.StackReader = (*Rank)(nil)

// ReadStacks implements worker.StackReader.
func (r *Rank) ReadStacks(ctx context.Context) (results []*gangpb.RankStacks) {
	var stacks []vm.ThreadStack
	err := vm.ErrExited
	if r.IsRunning() {
		stacks, err = r.getMachine().ReadStacks(ctx)
		stacks = slices.DeleteFunc(stacks, r.isOwnProcess)
	}
	for _, m := range r.members {
		result := &gangpb.RankStacks{Rank: uint32(m.rank)}
		if results = append(results, result); err != nil {
			result.Error = err.Error()
		}
	}
	memberIndexes, names := r.mapProcessesToMembers(), r.findNames(ctx, stacks)
	for _, stack := range stacks {
		thread := &gangpb.ThreadStack{Program: stack.Program, IsMainThread: stack.IsMainThread}
		for _, frame := range stack.Frames {
			name := names[identifyFile(frame)][frame.Address]
			thread.Frames = append(thread.Frames, &gangpb.StackFrame{Function: name.Function, SourceLocation: name.SourceLocation, Path: frame.Mapping.Path, Address: frame.Address})
		}
		result := results[memberIndexes[stack.PID]]
		result.Threads = append(result.Threads, thread)
	}
	return results
}

// isOwnProcess reports whether stack is that of the placeholder of a shared VM, or of a slot's server or launcher.
func (r *Rank) isOwnProcess(stack vm.ThreadStack) bool {
	return r.isShared() && stack.PID == r.getMachine().GetPID() || r.getSpec().RunsOnce && stack.Program == "gang"
}

type mappedFile struct{ device, inode uint64 }

func identifyFile(frame unwind.Frame) mappedFile {
	return mappedFile{frame.Mapping.Device, frame.Mapping.Inode}
}

// findNames reads each file once. After a failure, frames have only their files and addresses.
func (r *Rank) findNames(ctx context.Context, stacks []vm.ThreadStack) map[mappedFile]map[uint64]unwind.Name {
	var queries []unwind.Query
	queryIndexes := map[mappedFile]int{}
	for _, stack := range stacks {
		for _, frame := range stack.Frames {
			index, isKnown := queryIndexes[identifyFile(frame)]
			if !isKnown {
				index, queryIndexes[identifyFile(frame)] = len(queries), len(queries)
				queries = append(queries, unwind.Query{PID: stack.PID, Mapping: frame.Mapping})
			}
			if !slices.Contains(queries[index].Addresses, frame.Address) {
				queries[index].Addresses = append(queries[index].Addresses, frame.Address)
			}
		}
	}
	answers, err := unwind.FindNames(ctx, queries)
	if err != nil {
		r.group.logger.Warn("cannot name the frames of a rank's stacks", "error", err)
		return nil
	}
	names := map[mappedFile]map[uint64]unwind.Name{}
	for file, index := range queryIndexes {
		names[file] = answers[index]
	}
	return names
}
