package vnet

import (
	"context"
	"errors"
	"os"
	"slices"

	"github.com/gang-cluster/gang/internal/runtime/pmi"
	"github.com/gang-cluster/gang/internal/runtime/vm"
	"github.com/gang-cluster/gang/internal/storage/sparse/sparsetest"
)

// tryMigrate moves one rank into a new VM on another host. It only freezes and resumes the job if
// that rank has exited or cannot be saved at this time. It returns false once all ranks have exited.
func (j *mpiJob) tryMigrate(rank, hostIndex int) (isRunning bool) {
	j.t.Helper()
	states := j.capture(Scope{MovingRanks: []int{rank}})
	if states == nil {
		return false
	}
	source := j.ranks[rank]
	image := source.saveImage(j)
	if image == nil {
		checkNoError(j.t, j.runForEachRank(func(_ context.Context, rank int) error { return j.ranks[rank].resume() }))
		return true
	}
	restoration := must(vm.PrepareRestore(j.t.Context(), j.buildVMConfig(rank)))
	checkNoError(j.t, restoration.Load(j.t.Context(), image, nil))
	moved := &mpiRank{endpoint: must(j.jobs[hostIndex].RestoreEndpoint(rank, states[rank]))}
	moved.endpoint.Serve(restoration.GetListener())
	moved.endpoint.SetGuestPID(restoration.GetPID())
	inheritedFiles := j.moveInheritedFiles(rank, moved)

	hostIndexes := slices.Clone(j.hostIndexes)
	hostIndexes[rank], j.ranks[rank] = hostIndex, moved
	j.commitPlacement(hostIndexes)
	checkNoError(j.t, j.runForEachRank(func(ctx context.Context, rank int) error {
		if r := j.ranks[rank]; r != moved {
			return errors.Join(r.reconnect(ctx, j.operation), r.resume())
		}
		err := moved.endpoint.ReconnectAndInstall(ctx, j.operation, func(files map[uint64]*os.File) (err error) {
			for fileID, file := range inheritedFiles {
				files[fileID] = file
			}
			moved.vm, moved.frozen, err = restoration.Finish(ctx, files)
			moved.endpoint.SetFileReplacer(moved.vm)
			return err
		})
		return errors.Join(err, moved.resume())
	}))
	j.t.Cleanup(moved.vm.Kill)
	source.vm.Kill()
	source.endpoint.Close()
	return true
}

// saveImage returns nil if the rank has exited or cannot be saved at this time.
func (r *mpiRank) saveImage(j *mpiJob) *sparsetest.Image {
	if r.frozen == nil {
		return nil
	}
	writer := sparsetest.NewWriter(nil)
	snapshot, err := r.frozen.Snapshot(j.t.Context(), writer)
	if unsupported, isUnsupported := errors.AsType[*vm.UnsupportedError](err); isUnsupported && unsupported.Transient {
		return nil
	}
	checkNoError(j.t, err)
	checkNoError(j.t, snapshot.WriteTo(j.t.Context(), writer))
	snapshot.Accept()
	return writer.Finish()
}

// moveInheritedFiles gives moved the rank's PMI session, and returns new files for it and for stdout.
func (j *mpiJob) moveInheritedFiles(rank int, moved *mpiRank) map[uint64]*os.File {
	source, files := j.ranks[rank], map[uint64]*os.File{}
	var guestEnd *os.File
	var pmiFileID uint64
	for _, file := range source.files {
		if !file.IsSocket {
			files[file.ID] = os.NewFile(uintptr(must(duplicateDescriptor(j.stdout))), "stdout")
		} else if file.ID == source.pmiFileID {
			guestEnd, pmiFileID = os.NewFile(uintptr(must(ExternalFile(file).fetch())), "pmi"), file.ID
			defer guestEnd.Close()
		}
	}
	state := must(source.session.Freeze(guestEnd))
	source.session.Close()
	session, pmiSocket, err := j.pmiServer.OpenSession(pmi.SessionConfig{Rank: rank, State: state})
	checkNoError(j.t, err)
	moved.session, moved.pmiFileID, files[pmiFileID] = session, must(getFileID(int(pmiSocket.Fd()))), pmiSocket
	return files
}
