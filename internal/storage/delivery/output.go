package delivery

import (
	"context"
	"fmt"
	"io"
	"os"
	"os/user"
	"strconv"
	"strings"
	"syscall"

	"golang.org/x/sys/unix"
	"google.golang.org/protobuf/proto"

	"github.com/gang-cluster/gang/api/gangpb"
	"github.com/gang-cluster/gang/internal/storage/jobfs/transfer"
)

// WriteOutput applies the stream of jobfs.ExportChanges, which export writes, to the job's output
// directory, with the rights of the job's owner. It writes nothing unless the directory is the one that
// the submitter marked.
func WriteOutput(ctx context.Context, job *gangpb.Job, export func(w io.Writer, restoredInputs [][]byte) error) (*gangpb.DeliverOutputResponse, error) {
	argument, err := encodeArgument(&gangpb.Job{
		Id: job.GetId(), State: job.GetState(), SubmitTime: job.GetSubmitTime(), IsResumable: job.GetIsResumable(), FollowsUnconfirmedOutput: job.GetFollowsUnconfirmedOutput(),
		Spec: &gangpb.JobSpec{OutputDirectory: job.GetSpec().GetOutputDirectory(), OutputIdentities: job.GetSpec().GetOutputIdentities()},
	})
	if err != nil {
		return nil, err
	}
	credential := buildCredential(job.GetOwner())
	record, err := runChild(ctx, []string{recordReaderName, argument}, credential, func(io.Writer) error { return nil })
	if err != nil {
		return nil, err
	}
	output, err := runChild(ctx, []string{outputWriterName, argument}, credential, func(w io.Writer) error { return export(w, decodePaths(record)) })
	if err != nil {
		return nil, err
	}
	response := &gangpb.DeliverOutputResponse{}
	return response, proto.Unmarshal(output, response)
}

// buildCredential gives the owner the groups that this host's user database lists. It returns nil if
// this process is the owner's, as in a user namespace, where it could not set groups.
func buildCredential(owner *gangpb.Owner) *syscall.Credential {
	if int(owner.GetUid()) == os.Geteuid() && int(owner.GetGid()) == os.Getegid() {
		return nil
	}
	credential := &syscall.Credential{Uid: owner.GetUid(), Gid: owner.GetGid()}
	if account, err := user.LookupId(fmt.Sprint(owner.GetUid())); err == nil {
		groups, _ := account.GroupIds() // Without them, the owner only has fewer rights.
		for _, group := range groups {
			if id, err := strconv.ParseUint(group, 10, 32); err == nil {
				credential.Groups = append(credential.Groups, uint32(id))
			}
		}
	}
	return credential
}

// loadCheckedRecord decodes the job in argument, checks its output directory, and returns the record there.
func loadCheckedRecord(argument string) (*DisplacedInputs, error) {
	job := &gangpb.Job{}
	if err := decodeArgument(argument, job); err != nil {
		return nil, err
	}
	directory, identities := job.GetSpec().GetOutputDirectory(), job.GetSpec().GetOutputIdentities()
	if err := checkIdentity(directory, identities[:min(len(identities), 1)]); err != nil {
		return nil, err
	}
	if err := checkRootOwnership(directory); err != nil {
		return nil, err
	}
	return LoadDisplacedInputs(job, directory)
}

func runRecordReader(arguments []string) error {
	displaced, err := loadCheckedRecord(arguments[0])
	if err == nil {
		_, err = os.Stdout.Write(encodePaths(displaced.Paths))
	}
	return err
}

func runOutputWriter(arguments []string) error {
	displaced, err := loadCheckedRecord(arguments[0])
	if err != nil {
		return err
	}
	directory, identities := displaced.directory, displaced.job.GetSpec().GetOutputIdentities()
	checkLink := func(link string) error {
		if !isSameFileSystem(link, directory) {
			if err := checkIdentity(link, identities); err != nil {
				return err
			}
		}
		return checkRootOwnership(link)
	}
	options := transfer.ApplyOptions{CheckLink: checkLink, KeepsOtherOutput: displaced.job.GetFollowsUnconfirmedOutput()}
	summary, err := transfer.ApplyChangesWithOptions(context.Background(), os.Stdin, directory, options)
	summary.Warnings = append(summary.Warnings, displaced.Update(summary.DisplacedInputs, err == nil)...)
	if err != nil {
		return err
	}
	response := &gangpb.DeliverOutputResponse{FileCount: uint64(summary.WrittenFileCount), SizeBytes: summary.WrittenBytes, IsPartial: summary.IsPartial}
	for _, warning := range summary.Warnings {
		response.Warnings = append(response.Warnings, strings.ToValidUTF8(warning, "?"))
	}
	encoded, err := proto.Marshal(response)
	if err == nil {
		_, err = os.Stdout.Write(encoded)
	}
	return err
}

// checkRootOwnership keeps a job with user ID 0 out of other users' directories. Someone who submits
// with an administrator's credentials would otherwise get files that only root can change.
func checkRootOwnership(directory string) error {
	var status unix.Stat_t
	if err := unix.Stat(directory, &status); err != nil {
		return fmt.Errorf("directory %s: %w", directory, err)
	}
	if os.Geteuid() == 0 && status.Uid != 0 {
		return fmt.Errorf("the job has user ID 0, but %s belongs to user ID %d", directory, status.Uid)
	}
	return nil
}
